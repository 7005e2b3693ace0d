#include "cluster/coordinator/epochs/balance_control.hpp"

#include <cmath>

#include "balance/first_layout.hpp"
#include "balance/summary.hpp"
#include "cluster/replay_script.hpp"
#include "cluster/wire.hpp"

namespace halo {
namespace {

double guessed_price(const Topology& topology, std::span<const Capacity> nodes) {
  return topology.is_on_one_machine()
             ? MovePrice::over_loopback
             : MovePrice::over_network_for(std::ranges::min(nodes, {}, &Capacity::threads).threads);
}

}  // namespace

BalanceControl::BalanceControl(const Domain& domain, TopologyPtr topology, std::vector<Capacity> nodes,
                               const RunDefinition& definition, Layout layout,
                               std::optional<MachineSpeeds> speeds)
    : domain_(domain),
      random_every_(definition.random_layout_every()),
      seed_(definition.seed()),
      topology_(std::move(topology)),
      nodes_(std::move(nodes)),
      settings_{domain.radius(), !definition.balance_off(), guessed_price(*topology_, nodes_)},
      balancer_(nodes_, settings_, std::move(speeds)),
      path_(topology_->first_step(), std::make_shared<const Layout>(std::move(layout))),
      noted_(path_.at(topology_->first_step())),
      load_report_step_(topology_->first_step()) {}

void BalanceControl::take_over(const wire::Agenda& agenda) {
  path_ = layouts_of(agenda);
  noted_ = path_.at(topology_->first_step());
  adopted_step_ = load_report_step_ = agenda.through_step();
  // A node that was leaving may not be any longer, and one that has just joined may still lack its share.
  const std::vector<Box> regions = path_.last().regions();
  const auto lacks_space = [&](NodeIndex node) { return regions.at(node).empty(); };
  if (agenda.is_resizing() || std::ranges::any_of(topology_->nodes(), lacks_space))
    resize_.emplace(std::vector<bool>(nodes_.size()));
}

void BalanceControl::change_nodes(TopologyPtr topology, std::vector<Capacity> nodes, MachineSpeeds speeds) {
  const bool grows = topology->indices() != topology_->indices();
  const bool spreads_out = topology_->is_on_one_machine() && !topology->is_on_one_machine();
  topology_ = std::move(topology);
  nodes_ = std::move(nodes);
  settings_.seconds_per_byte = spreads_out ? guessed_price(*topology_, nodes_) : balancer_.seconds_per_byte();
  balancer_ = Balancer(nodes_, settings_, std::move(speeds));
  load_reports_.clear();
  has_resized_ = true;
  std::erase_if(leaving_, [this](NodeIndex node) { return !topology_->has(node); });
  const bool goes_on = grows || (resize_ && !resize_->is_done());
  resize_.reset();
  if (goes_on) resize_.emplace(std::vector<bool>(nodes_.size()));
  if (!grows) return;
  Layout layout = path_.last();
  layout.nodes = topology_->indices();
  change({topology_->first_step(), 1, std::make_shared<const Layout>(std::move(layout))});
}

/// Every 8 steps, but fewer if they take over a second, and more if load reports would keep the coordinator
/// busy. Up to four times as often while the balancer is pressed.
uint64_t BalanceControl::steps_between_load_reports(double step_seconds) const {
  if (step_seconds <= 0) return 4;
  const double haste = is_pressed() ? 4 : 1;
  const double least_seconds = std::max(0.1 / haste, 2e-3 * topology_->size());
  return static_cast<uint64_t>(
      std::max(std::clamp(1 / step_seconds, 2.0, 8 / haste), std::min(least_seconds / step_seconds, 64.0)));
}

void BalanceControl::add_random_layouts(uint64_t from_step, uint64_t through_step) {
  for (uint64_t step = std::max(from_step, path_.last_step()) + 1; step <= through_step; ++step) {
    if (step % random_every_ != 0) continue;
    const bool jumps = step / random_every_ % 3 != 2;
    Layout next = jumps ? topology_->by_index(random_layout(domain_, topology_->size(), seed_ + step))
                        : randomly_shifted(path_.last(), seed_ + step);
    change({step, jumps ? 1 : random_every_, std::make_shared<const Layout>(std::move(next))});
  }
}

void BalanceControl::add_to(wire::Plan& plan, uint64_t from_step, uint64_t final_step, double step_seconds) {
  const uint64_t through_step = plan.through_step();
  plan.set_is_resizing(resize_ && !resize_->is_done());
  if (random_every_ != 0 && !frozen_ && !is_resizing()) add_random_layouts(from_step, through_step);
  for (const LayoutChange& change : std::exchange(unsent_, {})) wire::encode(change, *plan.mutable_layouts());
  while (random_every_ == 0 || is_resizing()) {
    const uint64_t step =
        std::max(load_report_step_ + steps_between_load_reports(step_seconds), from_step + 1);
    if (step > through_step || step >= final_step) break;
    load_reports_[step] = {{.step = step,
                            .steps = step - std::exchange(load_report_step_, step),
                            .summaries = std::vector<LoadSummary>(topology_->size())},
                           topology_->size()};
    plan.add_load_reports(step);
  }
}

void BalanceControl::change(LayoutChange change) {
  path_.add(change);
  unsent_.push_back(std::move(change));
}

void BalanceControl::take(const wire::Report::LoadReport& part, uint64_t last_step, uint64_t planned_step) {
  if (part.step() < topology_->first_step() || part.step() <= adopted_step_) return;
  const auto open = load_reports_.find(part.step());
  if (open == load_reports_.end() || !topology_->has(part.node()))
    throw Corrupt("a load report was not asked for");
  open->second.load_report.summaries[topology_->place_of(part.node())] =
      LoadSummary::parse(view_of(part.summary()));
  if (--open->second.missing_parts > 0) return;
  LoadReport load_report = std::move(load_reports_.extract(open).mapped().load_report);

  const uint64_t first_step = std::max(planned_step, path_.last_step()) + 1;
  load_report.run_ahead_steps = first_step - part.step();
  load_report.steps_left = last_step - std::min(last_step, first_step);
  review_resize(load_report);
  const bool was_incremental = resize_ && resize_->is_incremental();
  Advice advice = advise(load_report, planned_step);
  if (!was_incremental && resize_ && resize_->is_incremental()) first_leg_step_ = first_step;
  bytes_needed_ = advice.bytes_needed;
  if (!advice.move) return;
  const auto shared = [this](Layout& layout) {
    return std::make_shared<const Layout>(topology_->by_index(std::move(layout)));
  };
  Move& move = *advice.move;
  change({first_step, move.steps, shared(move.layout)});
  if (move.then) change({first_step + move.steps, 1, shared(*move.then)});
}

double BalanceControl::staying_room() const {
  double room = memory_of(nodes_);
  for (const NodeIndex node : leaving_)
    room -= static_cast<double>(nodes_[topology_->place_of(node)].memory_bytes);
  return room;
}

/// Begins a resize if other nodes are to leave than before, or ends it.
void BalanceControl::review_resize(const LoadReport& load_report) {
  double bytes = 0;
  std::vector<bool> leaving(nodes_.size());
  for (size_t place = 0; place < nodes_.size(); ++place) {
    leaving[place] = leaving_.contains(topology_->nodes()[place]);
    for (const LoadPatch& patch : load_report.summaries[place].patches) bytes += patch.bytes;
  }
  const bool has_begun = resize_ && resize_->leaving() == leaving;
  lacks_room_ = !leaving_.empty() && bytes > (has_begun ? 1 : comfortable_fill) * staying_room();
  if (lacks_room_) leaving.assign(leaving.size(), false);

  const bool some_leave = std::ranges::count(leaving, true) != 0;
  if (resize_ ? resize_->leaving() != leaving : some_leave) resize_.emplace(std::move(leaving));
  if (resize_ && hurried_) resize_->hurry();
  if (resize_ && resize_->is_done() && !some_leave &&
      load_report.step >= path_.last_step() + load_report.steps)
    resize_.reset();
}

Advice BalanceControl::advise(const LoadReport& load_report, uint64_t planned_step) {
  const Layout planned = topology_->by_place(path_.last());
  if (!resize_ && !frozen_ && random_every_ == 0) return balancer_.advise(planned, load_report);
  has_resized_ |= resize_.has_value();
  // A leg is planned only if the next load report would come too late for it to follow on from the last.
  const bool is_due = resize_ && !frozen_ && path_.last_step() < planned_step + load_report.steps;
  return balancer_.advise_resize(planned, load_report, is_due ? &*resize_ : nullptr);
}

uint64_t BalanceControl::note(uint64_t step, double seconds) {
  balancer_.note_step(step, seconds);
  const uint64_t before = path_.changes_begun();
  noted_ = path_.at(step);
  return path_.changes_begun() - before;
}

}  // namespace halo
