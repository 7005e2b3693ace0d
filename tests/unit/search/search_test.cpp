// Every kind of answer, step after step and with every instruction set, against a loop over all agents.
#include <gtest/gtest.h>

#include "toy_world.hpp"

namespace halo {
namespace {

using Agent = ToyWorld::Agent;
using detail::Order;

struct Case {
  const char* name;
  Vec3 size;
  Wall walls;
  int fixed_point_bits;
  std::array<int, 3> blocks;
  size_t agents = 1200;
  double restless_share = 0.05;
  double filled = 1;  ///< the share of each side in which agents begin
};

const std::array cases{
    Case{"fixed_point", {9, 8, 7}, Wall::periodic, 16, {3, 2, 2}},
    Case{"binary64", {9, 8, 7}, Wall::periodic, 0, {2, 2, 2}},
    Case{"closed", {9, 8, 7}, Wall::closed, 0, {2, 1, 2}},
    Case{"all_32_bits", {7.9, 7.9, 7.9}, Wall::closed, 29, {1, 2, 1}},
    Case{"nearly_all_32_bits", {12, 12, 5}, Wall::periodic, 28, {2, 2, 1}},
    Case{"coarse_lattice", {8, 8, 6}, Wall::periodic, 2, {2, 2, 2}},
    Case{"one_periodic_block", {12, 7, 6}, Wall::periodic, 20, {1, 1, 1}},
    Case{"thinner_than_two_radii", {30, 1.5, 4}, Wall::periodic, 12, {4, 1, 1}, 600},
    Case{"blocks_thinner_than_a_radius", {6, 6, 6}, Wall::periodic, 0, {9, 1, 2}, 600},
    Case{"flat", {20, 20, 0}, Wall::periodic, 16, {2, 3, 1}},
    Case{"all_move", {9, 8, 7}, Wall::periodic, 20, {2, 2, 2}, 800, 1},
    Case{"at_one_point", {9, 9, 9}, Wall::closed, 0, {2, 1, 1}, 120, 0.05, 0},
    Case{"vast", {1e9, 1e9, 1e9}, Wall::periodic, 0, {2, 2, 2}, 800, 0.05, 6e-9},
};

class Searches : public testing::TestWithParam<std::tuple<Case, Simd>> {
 protected:
  double uniform(double low = 0, double high = 1) {
    return std::uniform_real_distribution(low, high)(random);
  }
  Vec3 jitter(double most) { return most * Vec3{uniform(-1), uniform(-1), uniform(-1)}; }

  void add_agent(Vec3 position) {
    const ToyFields fields{static_cast<float>(uniform(0.1, 0.5)), uniform() < 0.1 ? 1U : 0U};
    world.agents.push_back({uniform() < 0.75 ? 0U : 1U, {random(), random()}, position, fields});
  }

  /// Most creep, each along its own line, so that they use up their skins at different times.
  void change(Agent& agent) {
    std::minstd_rand habits(agent.id.high % 1000003 * 2039 + 1);
    const auto habit = [&] { return std::uniform_real_distribution(-1.0, 1.0)(habits); };
    const Vec3 heading{habit(), habit(), habit()};
    agent.position += 0.006 * habit() * unit(heading);
    if (std::abs(habit()) < given.restless_share) agent.position += jitter(0.3);
    const double fate = uniform();
    if (fate < 0.003) agent.position[random() % 3] += 0.25;  // 256 ticks, in fixed point
    if (0.003 <= fate && fate < 0.009) agent.fields.extent = static_cast<float>(uniform(0, 1.2));
    if (0.01 <= fate && fate < 0.03) agent.fields.is_special ^= 1;
    agent.is_dead = fate > 0.997;
  }

  std::vector<const Agent*> neighbours_of(const Agent& self, uint32_t kind, double range) const {
    std::vector<const Agent*> near;
    for (const Agent& other : world.agents) {
      const Vec3 offset = model.domain.offset(self.position, other.position);
      if (other.kind == kind && &other != &self && dot(offset, offset) < range * range)
        near.push_back(&other);
    }
    std::ranges::sort(near, std::less(), &Agent::id);
    return near;
  }

  void add_plainly(const Agent& self, const Agent& other, const detail::PairTerm& term, int64_t sign,
                   detail::ExactSum& total) const {
    const Vec3 offset = model.domain.offset(self.position, other.position);
    const auto [x, y, z] = toy_term(term.takes_floats ? widen(narrow(offset)) : offset, term.in_contact,
                                    self.fields, other.fields, self.id);
    if (x == detail::no_term) return;
    total = {total.x + (x == detail::bad_term ? 0 : sign * x), total.y + sign * y, total.z + sign * z,
             total.terms + 1 + (x == detail::bad_term ? INT32_MIN : 0)};
  }

  void check_sum(const Agent& self, uint32_t index) {
    const detail::PairSumSpec& sum = model.world.pair_sums[index];
    detail::ExactSum total;
    for (const detail::PairTerm& term : sum.terms) {
      if (term.self_kind != self.kind && !(sum.antisymmetric && term.other_kind == self.kind)) continue;
      for (const Agent* other :
           neighbours_of(self, term.self_kind + term.other_kind - self.kind, term.range_or(1))) {
        const Vec3 offset = model.domain.offset(self.position, other->position);
        const bool points_back =
            std::tuple(offset.z, offset.y, offset.x, other->id) < std::tuple(0.0, 0.0, 0.0, self.id);
        const bool turned =
            sum.antisymmetric && (self.kind == other->kind ? points_back : self.kind != term.self_kind);
        turned ? add_plainly(*other, self, term, -1, total) : add_plainly(self, *other, term, 1, total);
      }
    }
    const detail::ExactSum& got = world.search.pair_sums(index)[self.slot % page_slots];
    EXPECT_EQ(std::tie(got.x, got.y, got.z, got.terms), std::tie(total.x, total.y, total.z, total.terms));
  }

  void check_questions(const Agent& self) {
    const bool special = uniform() < 0.3;
    const uint32_t kind = special ? 0 : random() % 2;
    const double range = uniform() < 0.5 ? uniform(0.05, 1) : 1;
    std::vector<uint32_t> expected;
    for (const Agent* other : neighbours_of(self, kind, range)) {
      if (!special || other->fields.is_special != 0) expected.push_back(other->slot);
      EXPECT_TRUE(uniform() < 0.7 || world.search.find(self.slot, kind, other->id) == other->slot);
    }
    const std::span listed = world.search.neighbours(
        self.slot, {kind, special ? 0 : detail::Sought::whole_kind}, range, Order::by_id);
    EXPECT_EQ(std::vector(listed.begin(), listed.end()), expected);
    for (const Agent& gone : dead)
      EXPECT_TRUE(uniform() < 0.9 || world.search.find(self.slot, gone.kind, gone.id) == detail::no_slot);
  }

  const Case& given = std::get<Case>(GetParam());
  std::mt19937_64 random{1};
  const Model model = toy_model(given.size, given.walls, given.fixed_point_bits);
  const SearchRules rules{model, std::get<Simd>(GetParam()), true};
  ToyWorld world{rules, given.blocks};
  std::vector<Agent> dead;
};

// The audit checks the pairs of all agents, and the loops check the audit on a sample.
TEST_P(Searches, GiveWhatALoopOverAllAgentsDoes) {
  while (world.agents.size() < given.agents) {
    const double filled = uniform() < 0.02 ? 1 : given.filled;
    add_agent(filled * Vec3{given.size.x * uniform(), given.size.y * uniform(), given.size.z * uniform()});
  }
  size_t steps_with_kept_pairs = 0;
  for (int step = 0; step < 34 && !HasFailure(); ++step) {
    if (step == 26) rules.renewal_periods[0] = 3, rules.renewal_periods[1] = 4;
    world.show({step % 13 == 0, step == 0 || uniform() < 0.15});
    for (ToyWorld::Block& block : world.blocks) {
      // A sum that is first read some steps after a sort is listed from agents that have left their anchors.
      const std::array reads{uniform() < 0.9, step % 13 >= 4 && uniform() < 0.6};
      world.step(block, [&](uint32_t kind, const PageSlots& page) {
        page.for_each([&](uint32_t i) {
          const Agent& self = world.in_slot(kind, page.first + i);
          if (uniform() < 0.03) check_questions(self);
          for (uint32_t sum = 0; sum < 2; ++sum) {
            if (reads[sum] && uniform() < 0.05) check_sum(self, sum);
          }
        });
      });
    }
    steps_with_kept_pairs += step >= 26 || world.blocks[0].kept.pairs.empty() ? 0 : 1;
    for (Agent& agent : world.agents) change(agent);
    dead.clear();
    std::ranges::copy_if(world.agents, std::back_inserter(dead), &Agent::is_dead);
    for (int birth = 0; birth < 3; ++birth) {
      const Vec3 parent = world.agents[random() % world.agents.size()].position;
      add_agent(parent + jitter(0.2 * birth));
    }
  }
  // Too many pairs are not kept, and a vast world has no anchors.
  const bool keeps_little = given.restless_share == 1 || given.filled < 1;
  EXPECT_TRUE(keeps_little ? steps_with_kept_pairs < 8 : steps_with_kept_pairs > 12) << steps_with_kept_pairs;
}

// One stands at a face. The other begins out of its block's sight, and uses most of its skin to come in
// range.
TEST(AnchoredAgents, ThatCreepIntoRangeAcrossAFaceArePaired) {
  const Model model = toy_model({8, 8, 8}, Wall::closed, 0);
  const SearchRules rules(model, Simd::avx512, true);
  const double skin = rules.kinds[1].skin;
  ToyWorld world(rules, {2, 1, 1});
  world.agents = {{1, {1, 1}, {4 - skin / 100, 4, 4}}, {1, {2, 2}, {5 + 0.8 * skin, 4, 4}}};
  for (int64_t pairs = 0; pairs < 2; ++pairs) {
    world.show({pairs == 0, pairs == 0});
    ASSERT_EQ(world.blocks[1].source.fast(1), 0);
    world.step(world.blocks[0], [&](uint32_t, const PageSlots& page) {
      EXPECT_EQ(world.search.pair_sums(0)->terms, pairs);
      EXPECT_EQ(world.search.neighbours(page.first, {1}, 1, Order::any).size(), pairs);
    });
    world.agents[1].position.x -= 0.85 * skin;
  }
}

// They begin just too far apart to be listed, so one must be fast by the time that they are in range.
TEST(AnchoredAgents, ThatCreepStraightAtEachOtherArePaired) {
  for (const int fixed_point_bits : {0, 20}) {
    const Model model = toy_model({8, 8, 8}, Wall::closed, fixed_point_bits);
    const SearchRules rules(model, Simd::avx512, true);
    const double skin = rules.kinds[1].skin;
    ToyWorld world(rules, {1, 1, 1});
    world.agents = {{1, {1, 1}, {4, 4, 4}}, {1, {2, 2}, {5 + 2.01 * skin, 4, 4}}};
    for (int step = 0; step <= 51; ++step) {
      world.show({step == 0, step == 0});
      world.step(world.blocks[0],
                 [&](uint32_t, const PageSlots&) { EXPECT_EQ(world.search.pair_sums(0)->terms, step / 51); });
      world.agents[0].position.x += skin / 50;
      world.agents[1].position.x -= skin / 50;
    }
  }
}

TEST(KeptPairs, AreSharedByTermsOfOneRangeUnlessOnlyOneIsInContact) {
  Model model = toy_model({8, 8, 8}, Wall::closed, 16);
  model.world.pair_sums = {{1, true, {make_toy_term(1, 1, 1, true, true)}},
                           {1, true, {make_toy_term(1, 1, 1, true, false)}},
                           {1, false, {make_toy_term(1, 1, std::nullopt, false, false)}}};
  const SearchRules rules(model, Simd::avx512, true);
  ToyWorld world(rules, {1, 1, 1});
  world.agents = {{1, {1, 1}, {4, 4, 4}}, {1, {2, 2}, {4.9, 4, 4}}};
  world.show({true, true});
  world.step(world.blocks[0], [&](uint32_t, const PageSlots&) {
    for (uint32_t sum = 0; sum < 3; ++sum) EXPECT_EQ(world.search.pair_sums(sum)->terms, sum == 0 ? 0 : 1);
  });
  EXPECT_EQ(world.blocks[0].kept.pairs.size(), 2);
}

// The terms reach 0.9 beyond the block, and so do the indices that they leave.
TEST(AnId, IsFoundBeyondTheReachOfTheIndicesWithoutWideningThem) {
  const Model model = toy_model({8, 8, 8}, Wall::closed, 16);
  const SearchRules rules(model, Simd::avx512, true);
  ToyWorld world(rules, {2, 1, 1});
  world.agents = {
      {0, {1, 1}, {3.999, 4, 4}}, {0, {2, 2}, {4.99, 4, 4}}, {0, {3, 3}, {1, 1, 1}}, {0, {4, 4}, {7, 7, 7}}};
  world.show({true, true});
  world.agents.push_back({0, {5, 5}, {4.99, 4.01, 4}});
  world.agents.push_back({0, {6, 6}, {2, 2, 2}});
  world.show({});
  world.show({});
  world.step(world.blocks[0], [&](uint32_t, const PageSlots&) {
    world.search.pair_sums(0);
    for (const Agent& other : {world.agents[1], world.agents[4]})
      EXPECT_EQ(world.search.find(world.agents[0].slot, 0, other.id), other.slot);
  });
  ASSERT_EQ(world.blocks[0].kept.kinds[0].indices.size(), 1);
  EXPECT_EQ(world.blocks[0].kept.kinds[0].indices.front().reach, 0.9);
}

TEST(Newborns, AreAnchoredByARenewalInTheSlotsThatTheyHave) {
  const Model model = toy_model({8, 8, 8}, Wall::closed, 16);
  const SearchRules rules(model, Simd::avx512, true);
  rules.plan_renewals(1, 0.01);
  ToyWorld world(rules, {1, 1, 1});
  for (uint64_t i = 1; i <= 6; ++i)
    world.agents.push_back({1, {i, i}, {1.25 * static_cast<double>(i), 4, 4}});
  world.show({true, true});
  world.agents.push_back({1, {7, 7}, {1.25, 4.5, 4}});
  world.show({});
  for (int state = 3; state <= 9; ++state) {
    world.show({});
    EXPECT_EQ(world.blocks[0].source.fast(1), state < 8 ? 1 : 0);
    world.step(world.blocks[0],
               [&](uint32_t, const PageSlots&) { EXPECT_EQ(world.search.pair_sums(0)[6].terms, 1); });
  }
}

TEST(Marks, HoldNoExtentThatIsNotANumberOrTooLargeAndTheLeastForANegativeOne) {
  const std::array<float, page_slots> extents{NAN, -NAN, INFINITY, 63, 62.5, 2, -1e30F, -INFINITY, -0.5};
  const std::array<uint32_t, 9> codes{0, 0, 0, 0, 63, 3, 1, 1, 1};
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    std::array<FixedPoint, page_slots> points{};
    search_kernels_for(simd).set_marks({.per_extent_tick = 1}, {0, {511}}, points.data(), nullptr,
                                       extents.data());
    for (size_t i = 0; i < codes.size(); ++i) EXPECT_EQ(points[i].marks >> mark::extent_shift, codes[i]) << i;
  }
}

INSTANTIATE_TEST_SUITE_P(In, Searches,
                         testing::Combine(testing::ValuesIn(cases),
                                          testing::Values(Simd::scalar, Simd::avx2, Simd::avx512)),
                         [](const auto& test) {
                           return std::get<Case>(test.param).name +
                                  ('_' + std::to_string(static_cast<int>(std::get<Simd>(test.param))));
                         });

}  // namespace
}  // namespace halo
