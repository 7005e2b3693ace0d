#include "cluster/coordinator/epochs/epoch.hpp"

#include "cluster/history_size.hpp"

namespace halo {
namespace {

/// A map has about so many boxes for a node's worth of memory.
constexpr double grains_in_a_node = 64;
/// No layout is expected to bring the fullest node nearer to the mean than this many times.
constexpr double even_fullness = 1.1;

wire::Begin common_begin(const Services& services, const RunMetadata& run, uint64_t epoch) {
  wire::Begin begin;
  begin.set_run(run.id());
  begin.set_epoch(epoch);
  *begin.mutable_definition() = run.definition();
  begin.set_coordinator(services.network.address());
  const auto& announced = run.history().recent();
  begin.set_trace_calls(!announced.empty() && announced.rbegin()->has_recovery());
  return begin;
}

wire::Begin begin_message(wire::Begin begin, const Services& services, const Launch& launch) {
  if (launch.stored_plugin) *begin.mutable_stored_plugin() = *launch.stored_plugin;
  if (launch.send_plugin && !launch.stored_plugin) begin.set_plugin(*services.models.plugin_of(begin.run()));
  *begin.mutable_replicas() = wire::encode(*launch.replicas);
  begin.set_layout(string_of(launch.layout.serialise()));
  begin.set_copies(launch.redundancy.copies);
  begin.set_step(launch.opening.step);
  if (launch.single_steps) begin.set_single_steps_through(launch.single_steps->last_step);
  if (launch.source) begin.set_source(string_of(launch.source->serialise()));
  if (launch.only_maps) {
    const uint64_t smallest = std::ranges::min(launch.capacities, {}, &Capacity::memory_bytes).memory_bytes;
    begin.set_map_grain_bytes(whole_bytes(static_cast<double>(smallest) / grains_in_a_node + 1));
    begin.set_map_most_bytes(whole_bytes(memory_of(launch.capacities)));
    begin.set_maps_next_state(launch.maps_next_state);
  }
  return begin;
}

bool saves_first_state(const RunMetadata& run, const Launch& launch) {
  const uint64_t step = launch.opening.step;
  if (launch.only_maps || (launch.source && launch.source->id.epoch != 0)) return false;
  if (!run.saves().empty()) return step == launch.opening.announced_step;
  return step == run.definition().steps() || std::ranges::count(run.definition().keep_steps(), step) > 0;
}

}  // namespace

Epoch::Epoch(const Services& services, const RunMetadata& run, uint64_t number, Launch launch,
             std::function<void()> changed)
    : services_(services),
      run_(run.id()),
      number_(number),
      model_(services.models.model()),
      shares_machines_(launch.redundancy.share_machines),
      names_interval_(run.definition().has_save_every()),
      topology_(std::make_shared<const Topology>(launch.opening.step, launch.layout.nodes, launch.replicas,
                                                 launch.redundancy.copies)),
      replicas_(launch.replicas),
      begin_(common_begin(services, run, number)),
      changed_(std::move(changed)),
      merger_(model_->world, launch.opening.step, topology_->children_of(std::nullopt)),
      ledger_(launch.opening),
      run_ahead_window_(topology_->size(), FaultRate::of(run, launch.opening.pages.costs).faults != 0),
      save_cost_(launch.capacities, topology_->copies(), topology_->is_on_one_machine()),
      schedule_(run.definition(), launch.opening.announced_step,
                FaultRate::of(run, launch.opening.pages.costs), launch.share_of_forecast),
      last_shards_(std::move(launch.last_saved)),
      balance_control_(model_->domain, topology_, launch.capacities, run.definition(), launch.layout,
                       std::move(launch.speeds)),
      may_end_after_(launch.may_end_after),
      single_steps_(launch.single_steps),
      planned_step_(launch.opening.step),
      final_step_(std::min(run.definition().steps(), launch.pause_step.value_or(UINT64_MAX))),
      torn_off_step_(std::max(launch.opening.step, launch.opening.announced_step) -
                     launch.opening.pages.told.ledger_size()),
      first_step_(launch.opening.step),
      last_progress_(services.loop.now()),
      pause_step_(launch.pause_step.value_or(UINT64_MAX)),
      awaits_room_(launch.awaits_room),
      follows_failed_save_(launch.follows_failed_save) {
  if (launch.source) save_cost_.set_restored_bytes(launch.source->bytes());
  for (const Death& death : run.deaths()) {
    if (death.cause() == Death::CRASHED) crash_step_ = std::min(crash_step_, death.step());
  }
  if (launch.only_maps) unmapped_nodes_ = topology_->size();
  for (const Capacity& node : launch.capacities) memory_budget_ += static_cast<double>(node.memory_bytes);
  if (!launch.source || model_->world.readings.empty())
    feedback_.emplace(model_->world, first_step_, std::span<const GlobalValue>());
  if (launch.next_layout) balance_control_.change({first_step_ + 1, 1, launch.next_layout});
  vacate(launch.draining);
  if (launch.records_from) begin_.set_records_from(*launch.records_from);
  wire::Begin begin = begin_message(begin_, services, launch);
  wire::Plan first;
  if (saves_first_state(run, launch)) plan_save(first, first_step_);
  *begin.mutable_plan() = next_plan();
  begin.mutable_plan()->mutable_snapshots()->MergeFrom(first.snapshots());
  begin.mutable_plan()->mutable_last_resorts()->MergeFrom(first.last_resorts());
  begin.mutable_plan()->mutable_draining_nodes()->MergeFrom(first.draining_nodes());
  begin.mutable_plan()->set_serial(plans_++);
  const Bytes message = wire::seal(std::move(begin));
  for (const NodeIndex child : topology_->children_of(std::nullopt))
    services_.network.send(topology_->replica_of(child).address, Lane::control, message);
}

void Epoch::receive(const wire::Report& report) {
  if (fault_ || report.epoch() != number_) return;
  try {
    merger_.add(report);
    for (const StepTotal& step : merger_.take_complete()) enter(step);
    for (const auto& load_report : report.load_reports())
      unmapped_nodes_ ? add_to_map(load_report)
                      : balance_control_.take(load_report, schedule_.last_step(), planned_step_);
    for (const auto& part : report.parts()) add_part(part);
    for (const uint64_t step : report.begun_steps()) add_begun_step(step);
  } catch (const Corrupt& error) {
    give_up(wire::FaultReport::UNEXPLAINED, error.what());
  }
  extend();
}

void Epoch::enter(const StepTotal& step) {
  if (fault_) return;
  const wire::StepSum& sum = step.sum;
  const uint32_t nodes = (sum.step() < topology_->first_step() ? earlier_ : topology_)->size();
  ledger_.set_nodes(nodes);
  run_ahead_window_.set_nodes(nodes);
  if (const auto mistake = ledger_.enter(step)) return give_up(wire::FaultReport::FATAL, *mistake);
  last_progress_ = last_step_time_ = services_.loop.now();
  save_cost_.note(sum);
  schedule_.reached(last_progress_, save_cost_.forecast_seconds());
  reached_step_ = sum.step();
  memory_bytes_ = static_cast<double>(sum.memory_bytes());
  if (holds_at(sum.step())) hold();
  run_ahead_window_.note(sum, last_progress_, balance_control_.is_pressed());
  ledger_.costs().set_rebalances(ledger_.costs().rebalances() +
                                 balance_control_.note(sum.step(), sum.seconds().total() / nodes));
  check_memory(sum);
  if (balance_control_.begins_resize(sum.step()))
    services_.log("at step {} the cuts move incrementally for nodes that join or leave", sum.step());
  if (balance_control_.is_stuck() && !std::exchange(halting_, true))
    services_.log(
        "no incremental move of the cuts fits in memory, so the run is saved and restored to let nodes "
        "leave");
  feed_back(step);
  if (save_ && save_->step == sum.step()) {
    save_->state.ends_run = end_step_ == sum.step();
    save_->reached = last_progress_;
    save_->state.agents = ledger_.agents();
    save_->state.pages = save_->state.is_unannounced_checkpoint ? ledger_.pages() : ledger_.tear_off();
    save_->state.ownership.set_layout(
        string_of(save_->topology->by_place(balance_control_.layout()).serialise()));
  }
  if (sum.step() == topology_->first_step() || (save_ && save_->step == sum.step())) changed_();
}

void Epoch::hold() {
  is_holding_ = true;
  services_.loop.after(single_steps_->hold, lifetime_.guard([this] {
    is_holding_ = false;
    extend();
  }));
}

void Epoch::add_to_map(const wire::Report::LoadReport& part) {
  if (unmapped_nodes_ == 0U) throw Corrupt("a node reported a map that was not asked for");
  for (const Load& patch : LoadSummary::parse(view_of(part.summary())).patches) map_.push_back(patch);
  last_progress_ = services_.loop.now();
  if (--*unmapped_nodes_ == 0) changed_();
}

void Epoch::feed_back(const StepTotal& step) {
  const World& world = model_->world;
  if (world.readings.empty()) return;
  if (step.sum.step() != first_step_) {
    feedback_->observe(step.observations.numbers());
  } else if (!feedback_) {
    const Bytes chunk = bytes_of(step.sum.globals());
    feedback_.emplace(world, first_step_, chunk.empty() ? ChunkView().globals : unpack(world, chunk).globals);
  }
  if (save_ && save_->step == step.sum.step()) globals_ = pack_globals(world, feedback_->values());
}

/// Returns how far towards `step` the readings allow the nodes to go, and the model wants them to.
uint64_t Epoch::look_ahead(uint64_t step) {
  if (!feedback_) return planned_step_;
  step = std::min({step, feedback_->horizon(), final_step_});
  const uint64_t sent_step = std::max(planned_step_, withdrawal_ ? withdrawal_->planned_step : 0);
  while (sent_step + moments_.size() < step) {
    const Moment& moment = moments_.emplace_back(feedback_->next_moment());
    if (moment.step >= may_end_after_ && moment.ends_run(model_->world))
      end_step_ = final_step_ = step = moment.step + 1;
  }
  return step;
}

void Epoch::add_feedback(wire::Plan& plan) {
  for (; !moments_.empty() && moments_.front().step < planned_step_; moments_.pop_front()) {
    if (model_->world.readings.empty()) continue;
    const Moment& moment = moments_.front();
    wire::Plan::Moment& added = *plan.add_moments();
    added.set_step(moment.step);
    added.mutable_readings()->Add(moment.readings.begin(), moment.readings.end());
    added.mutable_met_in()->Add(moment.met_in.begin(), moment.met_in.end());
  }
  plan.set_globals(string_of(std::exchange(globals_, {})));
}

void Epoch::check_memory(const wire::StepSum& sum) {
  if (shortage_ || (balance_control_.bytes_needed() == 0 && sum.fullest() <= fullness_to_stop)) return;
  const double needed = balance_control_.bytes_needed() != 0
                            ? static_cast<double>(balance_control_.bytes_needed())
                            : sum.fullest() * memory_budget_;
  const double mean = static_cast<double>(sum.memory_bytes()) / memory_budget_;
  const bool is_full = mean > 1 || (mean > comfortable_fill && sum.fullest() <= even_fullness * mean);
  // A forecast is reason enough for another layout, but not for the end, since the growth may stop.
  if (is_full && sum.fullest() <= fullness_to_stop) return;
  using enum Shortage::Kind;
  shortage_ = {is_full                     ? full
               : sum.step() == first_step_ ? stuck
                                           : passed,
               fmt::format("the cluster is too small at step {}: {}", sum.step(),
                           memory_shortfall(needed, memory_budget_))};
  halting_ = true;
}

void Epoch::add_part(const wire::Report::SavePart& part) {
  const Manifest manifest = Manifest::parse(view_of(part.manifest()));
  if (!save_ || save_->missing_parts == 0 || !save_->topology->has(part.node()) ||
      manifest.id != save_->state.manifest.id) {
    throw Corrupt("a node reported a save that was not planned");
  }
  if (std::optional<Manifest>& segment = save_->state.recorded) {
    const Manifest recorded = Manifest::parse(view_of(part.recorded()));
    if (recorded.id != segment->id) throw Corrupt("a node has recorded other steps than were planned");
    segment->merge(recorded);
    if (!part.holds_recorded()) held_from_.reset();
  }
  save_->state.manifest.merge(manifest);
  save_->state.ownership.set_memory_bytes(static_cast<int>(save_->topology->place_of(part.node())),
                                          part.memory_bytes());
  last_progress_ = services_.loop.now();
  if (--save_->missing_parts == 0) changed_();
}

std::optional<StoredState> Epoch::take_stored() {
  if (fault_ || !save_ || save_->missing_parts > 0 || !save_->reached || save_->seconds) return std::nullopt;
  StoredState& state = save_->state;
  state.copies = count_copies(state.manifest.shards, *replicas());
  if (state.manifest.agents != state.agents) {
    give_up(wire::FaultReport::FATAL, fmt::format("step {} has {} agents, but {} were saved", save_->step,
                                                  state.agents, state.manifest.agents));
  } else if (!state.copies.meets(redundancy())) {
    give_up(wire::FaultReport::PASSING, fmt::format("step {} was stored with too few copies", save_->step));
  }
  if (fault_) return std::nullopt;
  save_->seconds = seconds_of(services_.loop.now() - *save_->reached);
  if (!state.is_unannounced_checkpoint) last_shards_ = state.manifest.shards;
  schedule_.ended(services_.loop.now(), save_cost_.end());
  CostSums& costs = state.pages.costs;
  costs.set_saves(costs.saves() + 1);
  costs.set_save_seconds(costs.save_seconds() + *save_->seconds);
  costs.set_save_bytes(costs.save_bytes() + state.manifest.bytes());
  return std::move(state);
}

void Epoch::release(const Membership& membership) {
  look_at_disks(membership);
  last_progress_ = services_.loop.now();
  if (save_) stored_step_ = save_->step;
  save_.reset();
  extend();
}

void Epoch::has_room(const Membership& membership) {
  look_at_disks(membership);
  awaits_room_ = false;
  last_progress_ = services_.loop.now();
  extend();
}

bool Epoch::forgets_failed_save(const Membership& membership) {
  if (!follows_failed_save_ || !names_interval_ || awaits_room_ || save_) return false;
  look_at_disks(membership);
  follows_failed_save_ = !has_ample_room();
  return !follows_failed_save_;
}

void Epoch::note_mistake(const wire::FaultReport& mistake) {
  if (!mistake_ || mistake.step() < mistake_->step()) mistake_ = mistake;
  extend();
}

void Epoch::halt() {
  halts_unannounced_ = false;
  if (!std::exchange(halting_, true)) extend();
}

void Epoch::halt_to_change_nodes() {
  if (halting_ || (names_interval_ && (follows_failed_save_ || !has_ample_room()))) return;
  halts_unannounced_ = names_interval_;
  halting_ = true;
  extend();
}

/// Every node of the tree must be stepping, and no planned save may lie among those steps.
bool Epoch::can_withdraw_steps() const {
  return !withdrawal_ && reached_step_ && planned_step_ > *reached_step_ + 1 && !earlier_ && !mistake_ &&
         (!save_ || save_->reached);
}

void Epoch::add_begun_step(uint64_t step) {
  if (!withdrawal_ || withdrawal_->missing_answers == 0 || step > planned_step_)
    throw Corrupt("a node answered a withdrawal of steps that was not made");
  withdrawal_->begun_step = std::max(withdrawal_->begun_step, step);
  if (--withdrawal_->missing_answers == 0) planned_step_ = withdrawal_->begun_step;
}

bool Epoch::set_last_step(uint64_t step) {
  if (step == schedule_.last_step()) return true;
  if (step <= planned_step_) return false;
  schedule_.set_last_step(step);
  final_step_ = std::min({step, end_step_.value_or(step), pause_step_});
  extend();
  return true;
}

/// A save that is planned now begins only then.
Duration Epoch::time_of_planned_step() const {
  const auto steps = static_cast<double>(planned_step_ - reached_step_.value_or(planned_step_));
  return services_.loop.now() +
         std::chrono::duration_cast<Duration>(steps * run_ahead_window_.time_between_steps());
}

uint64_t Epoch::step_to_plan() const {
  if (halting_) return final_step_;
  if (single_steps_ && reached_step_ < single_steps_->last_step)
    return reached_step_ && !is_holding_ ? *reached_step_ + 1 : planned_step_;
  return run_ahead_window_.through_step(reached_step_.value_or(first_step_), planned_step_);
}

void Epoch::plan_steps(wire::Plan& plan) {
  const uint64_t from_step = planned_step_;
  const bool ends_with_save = save_ && save_->step == from_step && !save_->state.is_unannounced_checkpoint;
  if (halting_) final_step_ = std::min(final_step_, from_step + (ends_with_save ? 0 : 1));
  const double seconds_left =
      static_cast<double>(final_step_ - from_step) *
      std::max(run_ahead_window_.step_seconds(), seconds_of(run_ahead_window_.time_between_steps()));
  const bool holds_next = holds_at(from_step + 1);
  const bool is_due = schedule_.is_due(time_of_planned_step(), seconds_left);
  const bool stores_now = halts_unannounced_ || needs_unannounced_checkpoint() ||
                          stored_step_ < vacated_step_ ||
                          (is_due && names_interval_ && !save_ && !follows_failed_save_ && has_ample_room());
  const bool save_now = (halting_ && !halts_unannounced_) || wants_save_ ||
                        ((holds_next || is_due || needs_unannounced_checkpoint()) && !names_interval_);
  const uint64_t wanted_step = look_ahead(step_to_plan());
  while (planned_step_ < wanted_step) {
    const uint64_t full_step =
        std::max(planned_step_ + 1, torn_off_step_ + most_steps_between_saves(model_->world));
    const uint64_t next_named = std::min(schedule_.next_after(planned_step_), full_step);
    const bool saves_next = holds_next || ((save_now || stores_now) && !save_);
    const uint64_t next_save = saves_next ? planned_step_ + 1 : next_named;
    const uint64_t step = std::min(next_save, wanted_step);
    const bool saves = step == next_save || step == final_step_;
    const bool risks_save = save_ && planned_step_ < crash_step_ && crash_step_ <= step;
    if (risks_save || (saves && (save_ || awaits_room_))) {
      planned_step_ = (risks_save ? crash_step_ : step) - 1;
      hurry_step_ = save_ ? save_->step : planned_step_;
      break;
    }
    if (saves) {
      plan_save(plan, step);
      save_->state.is_unannounced_checkpoint =
          !save_now && step != next_named && step != end_step_ && step != pause_step_;
      if (!save_->state.is_unannounced_checkpoint) torn_off_step_ = std::max(torn_off_step_, step);
    }
    planned_step_ = step;
  }
  if (planned_step_ == final_step_ || mistake_ || holds_at(planned_step_)) hurry_step_ = planned_step_;
}

wire::Plan Epoch::next_plan() {
  wire::Plan plan;
  const uint64_t from_step = planned_step_;
  if (halting_ && can_withdraw_steps()) withdrawal_ = {planned_step_, *reached_step_ + 1, topology_->size()};
  holds_nodes_ = withdrawal_ && withdrawal_->missing_answers != 0;
  if (!holds_nodes_) plan_steps(plan);
  plan.set_withdraws_steps(holds_nodes_);
  if (reached_step_) plan.set_reached_step(*reached_step_);
  plan.set_epoch(number_);
  plan.set_through_step(planned_step_);
  plan.set_hurry_step(hurry_step_);
  add_feedback(plan);
  // Someone waits for a join or a drain, so its load reports go by the clock, which counts the saves too.
  const double clock_seconds =
      balance_control_.is_resizing() ? seconds_of(run_ahead_window_.time_between_steps()) : 0;
  balance_control_.add_to(plan, from_step, final_step_,
                          std::max(run_ahead_window_.step_seconds(), clock_seconds));
  return plan;
}

void Epoch::plan_save(wire::Plan& plan, uint64_t step) {
  plan.add_snapshots(step);
  plan.mutable_places()->Assign(places_.begin(), places_.end());
  for (const uint32_t place : last_resorts_in(*replicas_)) plan.add_last_resorts(place);
  wire::encode(pairs_in(last_shards_, *replicas_), *plan.mutable_used_pairs());
  plan.set_save_seconds(schedule_.begin(time_of_planned_step(), step, run_ahead_window_.step_seconds()));
  const auto stays = [this](NodeIndex node) { return !balance_control_.leaving().contains(node); };
  plan.set_globals_node(*std::ranges::find_if(topology_->nodes(), stays));
  const std::vector<uint32_t> draining_nodes = places_without_copies();
  plan.mutable_draining_nodes()->Assign(draining_nodes.begin(), draining_nodes.end());
  save_ = Save{step, topology_, with_draining_nodes(replicas_, draining_nodes), plan.globals_node(),
               topology_->size()};
  save_cost_.begin();
  save_->state.manifest.id = {run_, step, number_};
  if (begin_.has_records_from() && begin_.records_from() <= step) {
    save_->state.recorded = Manifest{{run_, begin_.records_from(), number_, /*is_recording=*/true}};
    plan.set_repeats_segment(held_from_.has_value());
    held_from_ = save_->state.recorded_from = held_from_.value_or(begin_.records_from());
    begin_.set_records_from(step + 1);
  }
  for (const std::string& name : node_names()) {
    save_->state.ownership.add_nodes(name);
    save_->state.ownership.add_memory_bytes(0);
  }
}

void Epoch::extend() {
  if (fault_) return;
  if (mistake_ && reached_step_ >= mistake_->step() - 1 && (!save_ || save_->step >= mistake_->step())) {
    return give_up(wire::FaultReport::FATAL, mistake_->text());
  }
  const auto before = std::tuple(planned_step_, hurry_step_, holds_nodes_);
  wire::Plan plan = next_plan();
  if (before == std::tuple(planned_step_, hurry_step_, holds_nodes_) && plan.globals().empty() &&
      plan.layouts().empty())
    return;
  send_down(std::move(plan), *topology_);
}

void Epoch::send_down(wire::Plan plan, const Topology& tree, const Topology* next) {
  plan.set_serial(plans_++);
  plan.set_topology_version(tree.version());
  pass_down(services_.network, plan, std::nullopt, tree, next);
}

void Epoch::give_up(wire::FaultReport::Kind kind, const std::string& text) {
  fault_.emplace();
  fault_->set_kind(kind);
  fault_->set_text(text);
  changed_();
}

}  // namespace halo
