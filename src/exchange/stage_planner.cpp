#include "exchange/stage_planner.hpp"

#include <cmath>

namespace halo {
namespace {

/// The blocks round a new one list their pairs afresh, so this is a period at which many do that anyway.
constexpr uint64_t steps_between_plans = 32;

}  // namespace

std::shared_ptr<const BlockSet> StagePlanner::choose_blocks(const Stage& stage, const Transition& last) {
  const BlockSet& blocks = *last.to;
  const bool replans = !sorts_ || !expected_.empty() || stage.state % steps_between_plans == 0 ||
                       (blocks.is_overfull.exchange(false) && may_hasten_plan_);
  if (!replans && stage.layout == last.after) return last.to;
  const Box region = stage.layout->region(rules_.self), span = hull(last.region_after, region);
  const Box& room = blocks.voxels().box();
  const bool cramped = !rules_.grids.all().empty() && hull(room, span) != room;
  const auto is_needed = [&](const BlockSet::Entry& entry) { return overlap(entry.block->box, region); };
  if (!replans && !cramped && blocks.plan().covers(region) && std::ranges::all_of(blocks, is_needed))
    return last.to;

  census_.clear();
  for (const BlockSet::Entry& entry : blocks) {
    const std::scoped_lock lock(entry.block->mutex);
    census_.push_back(entry.block->census);
  }
  if (!expected_.empty()) census_ = std::exchange(expected_, {});
  BlockPlan plan =
      plan_blocks(rules_, region, census_, &blocks.plan(), replans ? Revision::all : Revision::faces);
  const bool changes = cramped || !blocks.follows(plan);
  if (replans) may_hasten_plan_ = changes;
  return changes ? std::make_shared<BlockSet>(rules_, std::move(plan), span, &blocks) : last.to;
}

std::vector<NodeIndex> StagePlanner::survivors_near(uint64_t state, double reach) const {
  return cast_ ? cast_->survivors_near(rules_.model->domain, rules_.self, state, reach)
               : std::vector<NodeIndex>();
}

void StagePlanner::estimate_new_blocks(const Transition& transition) const {
  for (uint32_t index = 0; index < transition.to->size(); ++index) {
    Block& block = *(*transition.to)[index].block;
    if (transition.targets[index].is_new) block.census = {block.box};
    for (const uint32_t ancestor : transition.targets[index].ancestors) {
      const Clump& before = census_[ancestor];
      block.census.agents += before.agents_in(block.box);
      block.census.seconds += before.seconds * before.share_in(block.box);
    }
  }
}

void StagePlanner::prepare(const StepJob& job) {
  Stage& stage = *job.stage;
  const Transition& last = *job.last;
  const bool is_filled = !expected_.empty();
  const std::shared_ptr<const BlockSet> blocks = choose_blocks(stage, last);
  const bool changes_blocks = blocks != last.to;
  if (last.changes_nothing() && !changes_blocks && stage.layout == last.after) {
    stage.transition = job.last;
  } else {
    stage.transition = std::make_shared<Transition>(rules_, last.to, blocks, last.after, stage.layout,
                                                    survivors_near(stage.state, rules_.reach));
    graphs_.clear();
  }
  const Transition& transition = *stage.transition;
  if (changes_blocks) estimate_new_blocks(transition);

  stage.solves = solver_.has_grids() && solver_.acts_in(stage.moment, *transition.before, *transition.after);
  if (const double move = rules_.far_move(stage.moment); move != 0) {
    stage.far.emplace().move = move;
    const Domain& domain = rules_.model->domain;
    const double reach = move + domain.radius() + 4 * domain.slack();
    if (std::isfinite(move))
      stage.far->nodes =
          transition.nodes_within(domain, rules_.self, reach, survivors_near(stage.state, reach));
  }

  if (!sorts_) sorts_.emplace(rules_, stage.state - 1);
  sorts_->learn(job.counted_state, job.counts);
  if (!job.counts.empty()) agents_ = 0;
  for (const SlotCounts& counts : job.counts) agents_ += counts.agents;
  const bool follows_burst = 2 * lost_in_bursts_.exchange(0) > agents_;
  if (transition.before != transition.after) sorts_->note_move(stage.state);
  stage.sorted = sorts_->choose(stage.moment, follows_burst || is_filled);
  StageGraph::Shape shape{false, stage.solves, stage.far.has_value(), !rules_.model->world.messages.empty()};
  for (size_t kind = 0; kind < stage.sorted.size(); ++kind)
    shape.shows_late |= stage.sorted[kind] && rules_.formats[kind].has_ghosts;
  const auto known = std::ranges::find(graphs_, shape, &StageGraph::shape);
  stage.graph =
      known != graphs_.end() ? *known : graphs_.emplace_back(std::make_shared<StageGraph>(transition, shape));
}

}  // namespace halo
