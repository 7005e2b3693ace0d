#include "cluster/node/report_sender.hpp"

#include "cluster/costs.hpp"
#include "cluster/metadata.hpp"
#include "cluster/timing.hpp"
#include "cluster/wire.hpp"

namespace halo {
namespace {

/// The weight of the latest step in a node's recent times.
constexpr double recent_weight = 0.1;
/// Past this the oldest sums are dropped. All must fit in one message.
constexpr size_t most_kept_bytes = size_t{16} << 20;

size_t bytes_to_keep(const wire::StepSum& sum) {
  return sizeof(sum) + sizeof(StepSplit) + sum.observations().size();
}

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

void ReportSender::add_step(StepReport report) {
  // A node that joins begins with the state before the first that it reports.
  if (report.step < next_step_) return;
  StepTotal total{sum_of(report), std::move(report.observations)};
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
  if (is_held_) return;
  merger_->add(id_, std::move(total));
  send_soon();
}

void ReportSender::keep(const StepTotal& total) {
  write_observations(total.observations, kept_sums_.emplace_back(total.sum));
  kept_bytes_ += bytes_to_keep(kept_sums_.back());
  while (kept_bytes_ > most_kept_bytes) forget_before(kept_sums_.front().step() + 1);
}

void ReportSender::forget_before(uint64_t step) {
  for (; !kept_sums_.empty() && kept_sums_.front().step() < step; kept_sums_.pop_front())
    kept_bytes_ -= bytes_to_keep(kept_sums_.front());
}

void ReportSender::keep_globals(uint64_t step, const std::string& globals) {
  const auto sum = std::ranges::lower_bound(kept_sums_, step, {}, &wire::StepSum::step);
  if (sum != kept_sums_.end() && sum->step() == step) sum->set_globals(globals);
}

std::optional<uint64_t> ReportSender::first_kept_step() const {
  return kept_sums_.empty() ? std::nullopt : std::optional(kept_sums_.front().step());
}

void ReportSender::restart(uint64_t epoch, TopologyPtr topology, Address coordinator) {
  next_step_ = topology->first_step();
  merger_.emplace(world_, next_step_, sources_in(*topology));
  place_.epoch = epoch;
  place_.topology = std::move(topology);
  place_.coordinator = std::move(coordinator);
  earlier_.reset();
  early_reports_.clear();
  batch_.Clear();
  is_held_ = false;

  wire::Report own;
  own.set_sender(id_);
  for (const wire::StepSum& sum : kept_sums_) {
    if (sum.step() >= next_step_) *own.add_steps() = sum;
  }
  merger_->add(own);
  if (last_part_ && last_part_->first > next_step_) *batch_.add_parts() = last_part_->second;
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

void ReportSender::describe(NodeStatus& status) const { status.MergeFrom(own_); }

void ReportSender::send_soon() {
  const uint64_t steps = merger_->complete_steps();
  if (steps == 0 && batch_.load_reports().empty() && batch_.parts().empty()) return;
  const bool past_half_way = steps > 0 && next_step_ + 2 * steps > through_step_;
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
