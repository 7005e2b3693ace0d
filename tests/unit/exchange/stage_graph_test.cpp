// Runs a stage's tasks in random orders, with no agents, and checks each against the geometry alone.
#include "exchange/stage_graph.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "balance/first_layout.hpp"
#include "support/medley_cases.hpp"

namespace halo {
namespace {

class StageOrder {
 public:
  StageOrder(const StepRules& rules, const Transition& transition, StageGraph::Shape shape)
      : rules_(rules), transition_(transition), graph_(transition, shape), progress_(graph_) {
    signals_ = {{TaskType::begin}, {TaskType::next_prepared}};
    for (uint32_t index = 0; index < transition.from->size(); ++index)
      signals_.push_back({TaskType::step, index});
    for (uint32_t peer = 0; peer < transition.peers.size(); ++peer)
      signals_.insert(signals_.end(), 2, {TaskType::receive, peer});
    if (shape.solves) signals_.push_back({TaskType::gate});
  }

  /// Runs all that can without the `withheld` task's signals, and returns what has ended.
  const std::set<StageTask>& run(uint64_t seed, std::optional<StageTask> withheld = {}) {
    std::mt19937_64 random(seed);
    std::erase(signals_, withheld);
    std::vector<StageTask> ready;
    const auto on_ready = [&](StageTask task) {
      check(task);
      ready.push_back(task);
    };
    while (!signals_.empty() || !ready.empty()) {
      const bool signals = ready.empty() || (!signals_.empty() && random() % 4 <= seed % 3);
      std::vector<StageTask>& from = signals ? signals_ : ready;
      std::swap(from[random() % from.size()], from.back());
      const StageTask task = from.back();
      from.pop_back();
      if (signals) {
        progress_.signal(task, on_ready);
      } else {
        EXPECT_TRUE(ended_.insert(task).second);
        progress_.finish(task, on_ready);
      }
    }
    return ended_;
  }

 private:
  void expect_ended(TaskType type, const BlockSet& blocks, const Box& box, double reach) const {
    for (uint32_t index = 0; index < blocks.size(); ++index)
      EXPECT_TRUE(ended_.contains({type, index}) ||
                  !rules_.model->domain.near(blocks[index].block->box, box, reach));
  }

  void check(StageTask task) const {
    const BlockSet &from = *transition_.from, &to = *transition_.to;
    const Domain& domain = rules_.model->domain;
    if (task.type == TaskType::merge_arrivals) {
      const Box& box = to[task.index].block->box;
      expect_ended(TaskType::step, from, box, rules_.reach);
      EXPECT_TRUE(ended_.contains({TaskType::gate}));
      for (uint32_t peer = 0; peer < transition_.peers.size(); ++peer) {
        EXPECT_TRUE(ended_.contains({TaskType::receive, peer}) ||
                    !domain.near(transition_.peers[peer].region_after, box, rules_.reach));
      }
    } else if (task.type == TaskType::release) {
      EXPECT_TRUE(ended_.contains({TaskType::merge_arrivals, task.index}));
      for (uint32_t other = 0; other < to.size(); ++other) {
        const Box& box = to[other].block->box;
        const bool is_late = graph_.shape().shows_late || from.with_box(box) == BlockSet::none ||
                             transition_.targets[other].is_renewed;
        EXPECT_TRUE(!is_late || ended_.contains({TaskType::merge_arrivals, other}) ||
                    !domain.near(box, to[task.index].block->box, domain.radius()));
      }
    } else if (task.type == TaskType::retire) {
      const Box& box = from[task.index].block->box;
      EXPECT_EQ(to.with_box(box), BlockSet::none);
      expect_ended(TaskType::step, from, box, domain.radius());
      expect_ended(TaskType::merge_arrivals, to, box, -2 * domain.slack());
    } else if (task.type == TaskType::send || task.type == TaskType::receive) {
      for (const auto& layout : {transition_.before, transition_.after})
        expect_ended(TaskType::step, from, layout->region(transition_.peers[task.index].node), rules_.reach);
    } else if (task.type == TaskType::done) {
      expect_ended(TaskType::step, from, domain.box(), 0);
      expect_ended(TaskType::merge_arrivals, to, domain.box(), 0);
    }
  }

  const StepRules& rules_;
  const Transition& transition_;
  StageGraph graph_;
  StageProgress progress_;
  std::vector<StageTask> signals_;
  std::set<StageTask> ended_;
};

/// A node's part of a long, thin world, in which a cut moves and the blocks are cut anew.
class Stages : public testing::Test {
 protected:
  std::shared_ptr<const Layout> layout(double speed) const {
    std::vector<Capacity> nodes(3);
    nodes[0].speed = speed;
    const Domain& domain = rules.model->domain;
    return std::make_shared<Layout>(first_layout(domain, {{}, domain.size()}, nodes));
  }
  std::shared_ptr<const BlockSet> blocks(const Layout& owners, double agents, const BlockSet* last) const {
    const Box region = owners.region(0);
    BlockPlan plan =
        plan_blocks(rules, region, {{region, agents}}, last != nullptr ? &last->plan() : nullptr);
    return std::make_shared<BlockSet>(rules, std::move(plan), rules.model->domain.box(), last);
  }
  static size_t count(const std::set<StageTask>& tasks, TaskType type) {
    return std::ranges::count(tasks, type, &StageTask::type);
  }

  StepRules rules{
      medley::Case{"", {{"x", "240"}, {"y", "8"}, {"z", "3"}, {"wall_x", "periodic"}, {"grids", "false"}}}
          .load(),
      Seed{1}, 0, 1, 100};
  std::shared_ptr<const Layout> before = layout(1), after = layout(1.2);
  std::shared_ptr<const BlockSet> coarse = blocks(*before, 1500, nullptr),
                                  fine = blocks(*after, 4000, coarse.get());
  Transition steady{rules, coarse, coarse, before, before};
};

TEST_F(Stages, NoTaskStartsBeforeAllThatItCouldDisturbOrMissHasEnded) {
  const Transition growing(rules, coarse, fine, before, after), shrinking(rules, fine, coarse, after, before);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    for (const Transition* transition : {&std::as_const(steady), &growing, &shrinking}) {
      StageOrder order(rules, *transition, {.shows_late = seed % 2 == 0, .solves = seed % 5 == 0});
      const std::set<StageTask>& ended = order.run(seed);
      ASSERT_TRUE(ended.contains({TaskType::done}));
      ASSERT_EQ(count(ended, TaskType::release), transition->to->size());
      ASSERT_EQ(count(ended, TaskType::retire), std::ranges::count(transition->successors, BlockSet::none));
      ASSERT_EQ(count(ended, TaskType::retire) == 0, transition == &steady);
    }
  }
}

TEST_F(Stages, ALateFrameHoldsUpOnlyTheBlocksNearItsSender) {
  StageOrder order(rules, steady, {});
  const std::set<StageTask>& ended = order.run(1, StageTask{TaskType::receive, 0});
  EXPECT_FALSE(ended.contains({TaskType::done}));
  EXPECT_EQ(count(ended, TaskType::send), steady.peers.size());
  EXPECT_EQ(count(ended, TaskType::release), coarse->size() - steady.peers[0].receivers.size());
  EXPECT_GT(count(ended, TaskType::release), coarse->size() / 2);
}

TEST_F(Stages, ABlockThatAMoveFillsHoldsUpOnlyThoseRoundIt) {
  const Transition growing(rules, coarse, blocks(*after, 1500 * 1.1, coarse.get()), before, after);
  const auto renewed = std::ranges::count_if(growing.targets, &Transition::Target::is_renewed);
  EXPECT_GT(renewed, 0);
  EXPECT_LT(renewed, growing.to->size() / 3);
}

}  // namespace
}  // namespace halo
