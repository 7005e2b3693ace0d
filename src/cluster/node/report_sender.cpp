#include "cluster/node/report_sender.hpp"

#include "cluster/costs.hpp"
#include "cluster/metadata.hpp"
#include "cluster/timing.hpp"
#include "cluster/wire.hpp"

namespace halo {
namespace {

/// The weight of the latest step in a node's recent times.
constexpr double recent_weight = 0.1;

void write_observations(const Observations& observations, wire::StepSum& sum) {
  Bytes bytes;
  observations.write(bytes);
  sum.set_observations(string_of(bytes));
}

StepSplit split_of(const StepTimes& times) {
  StepSplit split;
  split.set_compute(times.compute);
  split.set_codec(times.codec);
  split.set_waiting(times.waiting);
  split.set_hand_over(times.hand_over);
  split.set_capture(times.capture);
  split.set_interrupted(times.interrupted);
  split.set_total(times.total);
  return split;
}

}  // namespace

ReportSender::ReportSender(const Services& services, const World& world, Place place)
    : services_(services),
      world_(world),
      place_(std::move(place)),
      merger_(std::in_place, world, place_.topology->first_step(), sources_in(*place_.topology)),
      next_step_(place_.topology->first_step()),
      halo_bytes_counted_(services.network.sent_bytes(Lane::halo)) {
  own_.set_step(place_.first_step);
}

std::vector<StepperId> ReportSender::sources_in(const Topology& tree) const {
  if (!is_in(tree)) return {};
  std::vector<StepperId> sources = tree.steppers_below(place_.self);
  sources.push_back(id_);
  return sources;
}

void ReportSender::change_tree(TopologyPtr next) {
  if (next_step_ < place_.topology->first_step()) throw Corrupt("an epoch's nodes changed too soon");
  merger_->change_sources(next->first_step(), sources_in(*next));
  earlier_ = std::exchange(place_.topology, std::move(next));
  for (const wire::Report& report : std::exchange(early_reports_, {})) relay(report);
}

Address ReportSender::parent_in(const Topology& tree) const {
  const std::optional<NodeIndex> parent = tree.parent_of(place_.self);
  return parent ? tree.replica_of(*parent).address : place_.coordinator;
}

std::vector<Address> ReportSender::tree_peers() const {
  std::vector<Address> peers;
  const bool needs_earlier = next_step_ < place_.topology->first_step();
  for (const Topology* tree : {place_.topology.get(), needs_earlier ? earlier_.get() : nullptr}) {
    if (tree == nullptr || !is_in(*tree)) continue;
    peers.push_back(parent_in(*tree));
    for (const NodeIndex child : tree->children_of(place_.self))
      peers.push_back(tree->replica_of(child).address);
  }
  return peers;
}

void ReportSender::add_step(StepReport report, uint64_t row_bytes) {
  // A node that joins begins with the state before the first that it reports.
  if (report.step < next_step_) return;
  StepTotal total{sum_of(report), std::move(report.observations)};
  total.sum.set_row_bytes(row_bytes);
  if (report.step == place_.first_step) {
    total.observations = Observations(world_);
  } else {
    const double weight = std::max(recent_weight, 1.0 / static_cast<double>(report.step - place_.first_step));
    StepSplit recent;
    add_split(recent, own_.recent_step(), 1 - weight);
    add_split(recent, total.sum.seconds(), weight);
    *own_.mutable_recent_step() = recent;
  }
  own_.set_step(report.step);
  own_.set_agents(report.agents);
  own_.set_memory_bytes(report.memory_bytes);
  keep(total);
  if (report.step != unmerged_step_ || !may_merge(report.step)) return;
  ++unmerged_step_;
  merger_->add(id_, std::move(total));
  send_soon();
}

void ReportSender::keep(StepTotal& total) {
  write_observations(total.observations, total.sum);
  kept_sums_.push_back(total.sum.SerializeAsString());
}

bool ReportSender::may_merge(uint64_t step) const {
  return !is_held_ && !withholds_ && step <= reports_through_.value_or(step);
}

void ReportSender::merge_kept_steps() {
  const uint64_t first = unmerged_step_;
  for (; unmerged_step_ < first_kept_step_ + kept_sums_.size() && may_merge(unmerged_step_);
       ++unmerged_step_) {
    wire::StepSum sum;
    if (!sum.ParseFromString(kept_sums_[unmerged_step_ - first_kept_step_]))
      throw Corrupt("a kept report was damaged in memory");
    const auto globals = kept_globals_.find(unmerged_step_);
    if (globals != kept_globals_.end()) sum.set_globals(globals->second);
    merger_->add(id_, unpack(world_, sum));
  }
  if (unmerged_step_ != first) send_soon();
}

void ReportSender::follow(const wire::Plan& plan) {
  through_step_ = plan.through_step();
  reports_through_ = plan.has_reports_through() ? std::optional(plan.reports_through()) : std::nullopt;
  // While a saved step is being recomputed, the announced step lies ahead.
  for (; first_kept_step_ < std::min(plan.announced_step(), unmerged_step_); ++first_kept_step_)
    kept_sums_.pop_front();
  if (!plan.snapshots().empty()) {
    std::erase_if(kept_globals_, [&](const auto& saved) {
      return saved.first != plan.announced_step() && saved.first != plan.stored_step();
    });
  }
  merge_kept_steps();
}

void ReportSender::withhold(bool withholds) {
  withholds_ = withholds;
  merge_kept_steps();
}

void ReportSender::keep_globals(uint64_t step, const std::string& globals) { kept_globals_[step] = globals; }

std::optional<uint64_t> ReportSender::first_kept_step() const {
  return kept_sums_.empty() ? std::nullopt : std::optional(first_kept_step_);
}

void ReportSender::restart(uint64_t epoch, TopologyPtr topology, Address coordinator,
                           std::optional<uint64_t> saved_step) {
  if (topology->first_step() < first_kept_step_)
    throw Corrupt("an epoch opens before the steps that are kept");
  unmerged_step_ = next_step_ = topology->first_step();
  merger_.emplace(world_, next_step_, sources_in(*topology));
  place_.epoch = epoch;
  place_.topology = std::move(topology);
  place_.coordinator = std::move(coordinator);
  earlier_.reset();
  early_reports_.clear();
  batch_.Clear();
  is_held_ = false;

  // The epoch knows of no save but the last that was ordered.
  if (last_part_ && last_part_->first == saved_step && saved_step > next_step_)
    *batch_.add_parts() = last_part_->second;
  merge_kept_steps();
  send();
}

wire::StepSum ReportSender::sum_of(const StepReport& report) {
  wire::StepSum sum;
  sum.set_step(report.step);
  sum.set_agents(report.agents);
  sum.set_births(report.births);
  sum.set_deaths(report.deaths);
  sum.set_agent_messages_sent(report.agent_messages_sent);
  sum.set_agent_messages_dropped(report.agent_messages_dropped);
  sum.set_globals(string_of(report.globals));
  sum.set_ghosts(report.ghosts_sent);
  sum.set_hand_over_bytes(report.hand_over_bytes_sent);
  sum.set_memory_bytes(report.memory_bytes);
  sum.set_sampled_memory_bytes(report.save_sample.memory_bytes);
  sum.set_sampled_save_bytes(report.save_sample.save_bytes);
  sum.set_sampled_seconds(report.save_sample.seconds);
  sum.set_logs_are_half_full(report.logs_are_half_full);
  sum.set_fullest(static_cast<double>(report.memory_bytes) / static_cast<double>(place_.memory_budget));
  *sum.mutable_seconds() = split_of(report.times);

  // Halo bytes are counted at the sockets, where hand-overs pass too, and frames may still be queued.
  halo_bytes_counted_ += report.hand_over_bytes_sent;
  const uint64_t sent = std::max(services_.network.sent_bytes(Lane::halo), halo_bytes_counted_);
  sum.set_halo_bytes(sent - std::exchange(halo_bytes_counted_, sent));

  window_compute_ += report.compute_seconds;
  if (report.step % window_steps == 0) {
    sum.set_window_compute(window_compute_);
    sum.set_window_slowest(std::exchange(window_compute_, 0));
  }
  return sum;
}

void ReportSender::add_load_report(uint64_t step, ByteView summary) {
  wire::Report::LoadReport& load_report = *batch_.add_load_reports();
  load_report.set_node(place_.self);
  load_report.set_step(step);
  load_report.set_summary(string_of(summary));
  send();
}

void ReportSender::add_begun_step(uint64_t step) {
  batch_.add_begun_steps(step);
  send();
}

void ReportSender::add_save(uint64_t step, const SaveResult& state, uint64_t memory_bytes,
                            const std::optional<RecordedPart>& recorded) {
  wire::Report::SavePart& part = *batch_.add_parts();
  if (recorded) part.set_recorded(string_of(recorded->manifest.serialise()));
  part.set_holds_recorded(recorded && recorded->is_held);
  part.set_node(place_.self);
  part.set_manifest(string_of(state.part.serialise()));
  part.set_failure(fit_for_metadata(state.failure));
  part.set_memory_bytes(memory_bytes);
  last_part_ = {step, part};
  send();
}

void ReportSender::relay(const wire::Report& report) {
  if (report.topology_version() > place_.topology->version()) return early_reports_.push_back(report);
  merger_->add(report);
  batch_.mutable_load_reports()->MergeFrom(report.load_reports());
  batch_.mutable_parts()->MergeFrom(report.parts());
  batch_.mutable_begun_steps()->MergeFrom(report.begun_steps());
  report.begun_steps().empty() ? send_soon() : send();
}

void ReportSender::describe(NodeStatus& status) const {
  withholds_ ? status.set_step(place_.first_step) : status.MergeFrom(own_);
}

void ReportSender::send_soon() {
  const uint64_t steps = merger_->complete_steps();
  if (steps == 0 && batch_.load_reports().empty() && batch_.parts().empty()) return;
  const bool past_half_way = steps > 0 && (reports_through_ || next_step_ + 2 * steps > through_step_);
  const Duration wait = next_batch_ - services_.loop.now();
  if (past_half_way || wait <= Duration::zero()) return send();
  if (std::exchange(timer_set_, true)) return;
  services_.loop.after(wait, lifetime_.guard([this] {
    timer_set_ = false;
    send_soon();
  }));
}

void ReportSender::send() {
  if (is_held_) return;
  if (last_part_) reported_save_ = last_part_->first;
  const Topology& tree = *place_.topology;
  next_batch_ = services_.loop.now() + report_period(tree.size());
  wire::Report earlier_steps;
  for (StepTotal& step : merger_->take_complete()) {
    write_observations(step.observations, step.sum);
    *(next_step_++ < tree.first_step() ? earlier_steps : batch_).add_steps() = std::move(step.sum);
  }
  if (!earlier_steps.steps().empty()) send_up(*earlier_, std::move(earlier_steps));
  if (batch_.ByteSizeLong() != 0) send_up(is_in(tree) ? tree : *earlier_, std::exchange(batch_, {}));
}

void ReportSender::send_up(const Topology& tree, wire::Report report) {
  report.set_epoch(place_.epoch);
  report.set_sender(id_);
  report.set_topology_version(tree.version());
  report.set_is_for_parent(tree.parent_of(place_.self).has_value());
  wire::send(services_.network, parent_in(tree), std::move(report));
}

}  // namespace halo
