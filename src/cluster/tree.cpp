#include "cluster/tree.hpp"

#include <algorithm>

#include "cluster/costs.hpp"

namespace halo {
namespace {

void merge(wire::StepSum& sum, const wire::StepSum& part) {
  sum.set_agents(sum.agents() + part.agents());
  sum.set_births(sum.births() + part.births());
  sum.set_deaths(sum.deaths() + part.deaths());
  sum.set_agent_messages_sent(sum.agent_messages_sent() + part.agent_messages_sent());
  sum.set_agent_messages_dropped(sum.agent_messages_dropped() + part.agent_messages_dropped());
  sum.set_ghosts(sum.ghosts() + part.ghosts());
  sum.set_halo_bytes(sum.halo_bytes() + part.halo_bytes());
  sum.set_hand_over_bytes(sum.hand_over_bytes() + part.hand_over_bytes());
  sum.set_memory_bytes(sum.memory_bytes() + part.memory_bytes());
  sum.set_sampled_memory_bytes(sum.sampled_memory_bytes() + part.sampled_memory_bytes());
  sum.set_sampled_save_bytes(sum.sampled_save_bytes() + part.sampled_save_bytes());
  sum.set_sampled_seconds(sum.sampled_seconds() + part.sampled_seconds());
  add_split(*sum.mutable_seconds(), part.seconds());
  sum.set_fullest(std::max(sum.fullest(), part.fullest()));
  sum.set_logs_are_half_full(sum.logs_are_half_full() || part.logs_are_half_full());
  sum.set_row_bytes(std::max(sum.row_bytes(), part.row_bytes()));
  if (!part.globals().empty()) sum.set_globals(part.globals());
  sum.set_window_compute(sum.window_compute() + part.window_compute());
  sum.set_window_slowest(std::max(sum.window_slowest(), part.window_slowest()));
}

}  // namespace

std::optional<NodeIndex> parent_of(NodeIndex node) {
  if (node < fan_out) return std::nullopt;
  return node / fan_out - 1;
}

std::vector<NodeIndex> children_of(std::optional<NodeIndex> node, uint32_t nodes) {
  const uint64_t first = node ? (uint64_t{*node} + 1) * fan_out : 0;
  std::vector<NodeIndex> children;
  for (uint64_t child = first; child < std::min<uint64_t>(first + fan_out, nodes); ++child) {
    children.push_back(static_cast<NodeIndex>(child));
  }
  return children;
}

StepTotal unpack(const World& world, const wire::StepSum& sum) {
  Reader in(view_of(sum.observations()));
  return {sum, Observations::read(world, in), sum.ByteSizeLong()};
}

StepMerger::StepMerger(const World& world, uint64_t first_step, const std::vector<NodeIndex>& sources)
    : world_(world), first_step_(first_step) {
  change_sources(first_step, sources);
}

void StepMerger::change_sources(uint64_t step, const std::vector<NodeIndex>& sources) {
  std::erase_if(sources_, [](const auto& entry) { return entry.second.next_step >= entry.second.end_step; });
  for (auto& [node, source] : sources_) source.end_step = step;
  for (const NodeIndex node : sources)
    sources_.try_emplace(node, Source{step}).first->second.end_step = UINT64_MAX;
}

void StepMerger::add(NodeIndex source, StepTotal step) {
  const uint64_t number = step.sum.step();
  const auto found = sources_.find(source);
  if (found == sources_.end() || number >= found->second.end_step)
    throw Corrupt("a report came from the wrong node");
  if (number != found->second.next_step) throw Corrupt("a report was lost on its way");
  ++found->second.next_step;
  if (const auto total = steps_.find(number); total != steps_.end()) {
    merge(total->second.sum, step.sum);
    total->second.observations.merge(step.observations);
    total->second.packed_bytes = std::max(total->second.packed_bytes, step.packed_bytes);
  } else {
    steps_.emplace(number, std::move(step));
  }
}

void StepMerger::add(const wire::Report& report) {
  for (const wire::StepSum& sum : report.steps()) add(report.sender(), unpack(world_, sum));
}

size_t StepMerger::complete_steps() const {
  uint64_t end = first_step_ + steps_.size();
  for (const auto& [node, source] : sources_) {
    if (source.next_step < source.end_step) end = std::min(end, source.next_step);
  }
  return end - first_step_;
}

std::vector<StepTotal> StepMerger::take_complete() {
  std::vector<StepTotal> complete;
  for (size_t left = complete_steps(); left > 0; --left, ++first_step_)
    complete.push_back(std::move(steps_.extract(steps_.begin()).mapped()));
  return complete;
}

}  // namespace halo
