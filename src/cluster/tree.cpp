#include "cluster/tree.hpp"

#include <algorithm>

#include "cluster/costs.hpp"

namespace halo {
namespace {

void merge(wire::StepSum& sum, const wire::StepSum& part) {
  sum.set_agents(sum.agents() + part.agents());
  sum.set_births(sum.births() + part.births());
  sum.set_deaths(sum.deaths() + part.deaths());
  sum.set_letters_sent(sum.letters_sent() + part.letters_sent());
  sum.set_letters_dropped(sum.letters_dropped() + part.letters_dropped());
  sum.set_ghosts(sum.ghosts() + part.ghosts());
  sum.set_halo_bytes(sum.halo_bytes() + part.halo_bytes());
  sum.set_hand_over_bytes(sum.hand_over_bytes() + part.hand_over_bytes());
  sum.set_memory_bytes(sum.memory_bytes() + part.memory_bytes());
  add_split(*sum.mutable_seconds(), part.seconds());
  sum.set_fullest(std::max(sum.fullest(), part.fullest()));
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

StepMerger::StepMerger(const World& world, uint64_t first_step, std::vector<NodeIndex> sources)
    : world_(world),
      sources_(std::move(sources)),
      next_steps_(sources_.size(), first_step),
      first_step_(first_step) {}

void StepMerger::add(NodeIndex source, StepTotal step) {
  const size_t place = std::ranges::find(sources_, source) - sources_.begin();
  if (place == sources_.size()) throw Corrupt("a report came from the wrong node");
  if (step.sum.step() != next_steps_[place]) throw Corrupt("a report was lost on its way");
  const size_t index = next_steps_[place]++ - first_step_;
  if (index == steps_.size()) return steps_.push_back(std::move(step));
  merge(steps_[index].sum, step.sum);
  steps_[index].observations.merge(step.observations);
}

void StepMerger::add(const wire::Report& report) {
  for (const wire::StepSum& sum : report.steps()) {
    Reader in(view_of(sum.observations()));
    add(report.sender(), {sum, Observations::read(world_, in)});
  }
}

size_t StepMerger::complete_steps() const { return std::ranges::min(next_steps_) - first_step_; }

std::vector<StepTotal> StepMerger::take_complete() {
  const auto end = steps_.begin() + static_cast<ptrdiff_t>(complete_steps());
  std::vector<StepTotal> complete(std::make_move_iterator(steps_.begin()), std::make_move_iterator(end));
  steps_.erase(steps_.begin(), end);
  first_step_ += complete.size();
  return complete;
}

}  // namespace halo
