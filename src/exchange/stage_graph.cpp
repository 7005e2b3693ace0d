#include "exchange/stage_graph.hpp"

#include <numeric>

namespace halo {
namespace {

uint32_t tasks_of(const Transition& transition, TaskType type) {
  switch (type) {
    case TaskType::step:
    case TaskType::retire:
      return transition.from->size();
    case TaskType::merge_arrivals:
    case TaskType::release:
      return transition.to->size();
    case TaskType::send:
    case TaskType::receive:
      return static_cast<uint32_t>(transition.peers.size());
    default:
      return 1;
  }
}

}  // namespace

void StageGraph::link_blocks(const Transition& transition, const auto& link) const {
  for (uint32_t index = 0; index < transition.from->size(); ++index) {
    const StageTask step{TaskType::step, index};
    for (const uint32_t peer : transition.sources[index].peers) link(step, {TaskType::send, peer});
    for (const uint32_t target : transition.sources[index].feeds)
      link(step, {TaskType::merge_arrivals, target});
    for (const uint32_t near : (*transition.from)[index].near) {
      if (transition.successors[near] == BlockSet::none) link(step, {TaskType::retire, near});
    }
    link(step, {TaskType::all_stepped});
  }
  for (uint32_t index = 0; index < transition.to->size(); ++index) {
    const StageTask merge{TaskType::merge_arrivals, index};
    link({TaskType::gate}, merge);
    for (const uint32_t ancestor : transition.targets[index].ancestors)
      link(merge, {TaskType::retire, ancestor});
    for (const uint32_t near : (*transition.to)[index].near) {
      if (near == index || shape_.shows_late || transition.targets[index].is_renewed)
        link(merge, {TaskType::release, near});
    }
    link(merge, {TaskType::all_merged});
    link({TaskType::next_prepared}, {TaskType::release, index});
  }
}

StageGraph::StageGraph(const Transition& transition, Shape shape) : shape_(shape) {
  for (size_t type = 0; type + 1 < firsts_.size(); ++type)
    firsts_[type + 1] = firsts_[type] + tasks_of(transition, static_cast<TaskType>(type));
  waits_.assign(firsts_.back(), 0);
  first_waiters_.assign(firsts_.back() + 2, 0);
  Edges edges;
  const auto link = [&](StageTask task, StageTask waiter) {
    edges.emplace_back(number_of(task), waiter);
    ++first_waiters_[number_of(task) + 2];
    ++waits_[number_of(waiter)];
  };
  const auto expect_signals = [&](StageTask task, uint32_t signals) { waits_[number_of(task)] += signals; };

  link_blocks(transition, link);
  for (uint32_t index = 0; index < transition.from->size(); ++index)
    expect_signals({TaskType::step, index}, 1);
  for (uint32_t peer = 0; peer < transition.peers.size(); ++peer) {
    const StageTask send{TaskType::send, peer}, receive{TaskType::receive, peer};
    link({TaskType::begin}, send);
    link(send, receive);
    expect_signals(receive, 2);
    for (const uint32_t target : transition.peers[peer].receivers)
      link(receive, {TaskType::merge_arrivals, target});
    if (shape.has_far_moves && shape.has_messages) link(receive, {TaskType::close_far});
    link(receive, {TaskType::done});
  }
  if (shape.has_far_moves) {
    link({TaskType::begin}, {TaskType::close_far});
    expect_signals({TaskType::close_far}, transition.from->size());
  }
  for (uint32_t index = 0; index < transition.from->size(); ++index) {
    if (transition.successors[index] == BlockSet::none) link({TaskType::retire, index}, {TaskType::done});
  }
  for (const TaskType milestone : {TaskType::all_stepped, TaskType::gate, TaskType::all_merged}) {
    link({TaskType::begin}, {milestone});
    link({milestone}, {TaskType::done});
  }
  expect_signals({TaskType::gate}, uint32_t{shape.solves} + uint32_t{shape.has_far_moves});
  expect_signals({TaskType::begin}, 1);
  expect_signals({TaskType::next_prepared}, 1);

  // A counting sort, which leaves in each task's place where its waiters begin.
  std::inclusive_scan(first_waiters_.begin(), first_waiters_.end(), first_waiters_.begin());
  waiters_.resize(edges.size());
  for (const auto& [number, waiter] : edges) waiters_[first_waiters_[number + 1]++] = waiter;
}

StageProgress::StageProgress(const StageGraph& graph)
    : graph_(graph), waits_(graph.waits_.begin(), graph.waits_.end()) {}

}  // namespace halo
