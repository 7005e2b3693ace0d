// What whole runs do not reach: ids that are not random, and an agent that holds many lists at once.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "toy_world.hpp"

namespace halo {
namespace {

using detail::Order;

class OneBlock : public testing::Test {
 protected:
  static constexpr size_t agents = 600;

  /// Fills the block with agents whose ids differ in the high word only in `high_bits`. A quarter are fast.
  void enter(uint64_t high_bits) {
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> inside(2, 5);
    while (world.agents.size() < agents)
      world.agents.push_back(
          {0, {random() & high_bits, random()}, {inside(random), inside(random), inside(random)}});
    world.show({true, true});
    for (size_t agent = 0; agent < agents; agent += 4) world.agents[agent].position.x = inside(random);
    world.show({false, false});
  }

  /// An agent's slot is its number.
  void for_each_agent(const auto& ask) {
    world.step(world.blocks[0], [&](uint32_t, const PageSlots& page) {
      page.for_each([&](uint32_t i) { ask(page.first + i); });
    });
  }
  std::span<const uint32_t> list_of(uint32_t agent, double range, Order order) {
    return world.search.neighbours(agent, {}, range, order);
  }

  void expect_right(std::span<const uint32_t> list, size_t agent, double range,
                    Order order = Order::by_id) const {
    std::vector<Id> expected, listed;
    for (size_t other = 0; other < agents; ++other) {
      const Vec3 offset = world.agents[other].position - world.agents[agent].position;
      if (other != agent && dot(offset, offset) < range * range) expected.push_back(world.agents[other].id);
    }
    std::ranges::sort(expected, std::less());
    for (const uint32_t slot : list) listed.push_back(world.agents.at(slot).id);
    if (order == Order::any) std::ranges::sort(listed, std::less());
    ASSERT_EQ(listed, expected) << "agent " << agent << ", range " << range;
  }

  const Model model = toy_model({18, 18, 18}, Wall::closed, 0);
  const SearchRules rules{model, Simd::avx512, false};
  ToyWorld world{rules, {1, 1, 1}};
};

TEST_F(OneBlock, ListsAreInOrderOfIdsThatAllBeginAlike) {
  enter(3);
  for_each_agent([&](uint32_t agent) { expect_right(list_of(agent, 1, Order::by_id), agent, 1); });
}

TEST_F(OneBlock, ListsAreInOrderOfIdsOfWhichSomeBeginAlike) {
  enter(0xfff0'0000'0000'0001);
  for_each_agent([&](uint32_t agent) { expect_right(list_of(agent, 0.4, Order::by_id), agent, 0.4); });
}

TEST_F(OneBlock, AgentsMayAskOftenOrSeldomAndForTheOrderOrNot) {
  enter(UINT64_MAX);
  std::mt19937_64 random(2);
  for_each_agent([&](uint32_t agent) {
    const size_t phase = agent / 100;
    if (phase == 4 && random() % 8 != 0) return;
    const std::span<const uint32_t> unsorted = list_of(agent, 0.7, Order::any);
    if (phase % 2 == 1 || random() % 5 == 0) expect_right(list_of(agent, 0.7, Order::by_id), agent, 0.7);
    expect_right(unsorted, agent, 0.7, Order::any);
  });
}

TEST_F(OneBlock, AgentsMayAskOutOfTurn) {
  enter(UINT64_MAX);
  for_each_agent([&](uint32_t agent) {
    const uint32_t asker = agent % 10 == 9 ? agent - agent % page_slots / 2 : agent;
    expect_right(list_of(asker, 0.7, Order::by_id), asker, 0.7);
  });
}

TEST_F(OneBlock, EveryListOfAnAgentLastsThroughItsTurn) {
  enter(UINT64_MAX);
  for_each_agent([&](uint32_t agent) {
    std::vector<std::pair<double, std::span<const uint32_t>>> held;
    for (size_t question = 0; question < 20; ++question) {
      const double own = question % 2 == 0 ? 0 : 1e-5 * static_cast<double>(agent);
      const double range = 1 - 0.03 * static_cast<double>(question) - own;
      held.emplace_back(range, list_of(agent, range, Order::by_id));
    }
    for (const auto& [range, list] : held) expect_right(list, agent, range);
  });
}

}  // namespace
}  // namespace halo
