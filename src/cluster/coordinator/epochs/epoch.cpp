#include "cluster/coordinator/epochs/epoch.hpp"

#include <fmt/ranges.h>

#include "cluster/history_size.hpp"

namespace halo {
namespace {

/// A map has about so many boxes for a node's worth of memory.
constexpr double grains_in_a_node = 64;
/// No layout is expected to bring the fullest node nearer to the mean than this many times.
constexpr double even_fullness = 1.1;
constexpr Duration unremarkable_replay_time = 5s, unremarkable_restore_time = 15s;

std::string describe_opening(const Launch& launch) {
  const uint64_t step = launch.opening.step;
  if (launch.adoption && launch.adoption->replays()) {
    return fmt::format("replaying the region of node {} from step {}",
                       fmt::join(launch.adoption->agenda().lost_nodes(), " and of node "), step);
  }
  if (launch.adoption) return "taking the nodes' steps up again";
  if (launch.only_maps) return fmt::format("mapping where the memory of step {} lies", step);
  return launch.source ? fmt::format("restoring step {}", step) : "making the first state";
}

wire::Begin begin_of_epoch(const Services& services, const RunMetadata& run, uint64_t epoch,
                           const Adoption* adoption) {
  wire::Begin begin;
  begin.set_origin_epoch(adoption ? adoption->origin_epoch : epoch);
  begin.set_run(run.id());
  begin.set_epoch(epoch);
  *begin.mutable_definition() = run.definition();
  begin.set_coordinator(services.network.address());
  const auto& announced = run.history().recent();
  begin.set_trace_calls(!announced.empty() && announced.rbegin()->has_recovery());
  return begin;
}

wire::Begin begin_message(wire::Begin begin, const Services& services, const Launch& launch) {
  begin.set_step(launch.opening.step);
  if (launch.adoption) *begin.mutable_adoption() = launch.adoption->message;
  if (launch.adoption && !launch.adoption->replays()) return begin;
  if (launch.stored_plugin) *begin.mutable_stored_plugin() = *launch.stored_plugin;
  if (launch.send_plugin && !launch.stored_plugin) begin.set_plugin(*services.models.plugin_of(begin.run()));
  if (launch.source) begin.set_source(string_of(launch.source->serialise()));
  if (launch.adoption) return begin;
  *begin.mutable_replicas() = wire::encode(*launch.replicas);
  begin.set_layout(string_of(launch.layout.serialise()));
  begin.set_copies(launch.redundancy.copies);
  if (launch.single_steps) begin.set_single_steps_through(launch.single_steps->last_step);
  if (launch.only_maps) {
    const uint64_t smallest = std::ranges::min(launch.capacities, {}, &Capacity::memory_bytes).memory_bytes;
    begin.set_map_grain_bytes(whole_bytes(static_cast<double>(smallest) / grains_in_a_node + 1));
    begin.set_map_most_bytes(whole_bytes(memory_of(launch.capacities)));
    begin.set_maps_next_state(launch.maps_next_state);
  }
  return begin;
}

TopologyPtr first_topology_of(const Launch& launch) {
  if (launch.adoption) return std::make_shared<const Topology>(launch.adoption->agenda().topology());
  return std::make_shared<const Topology>(launch.opening.step, launch.layout.nodes, launch.replicas,
                                          launch.redundancy.copies);
}

bool saves_first_state(const RunMetadata& run, const Launch& launch) {
  const uint64_t step = launch.opening.step;
  if (launch.only_maps || launch.adoption || (launch.source && launch.source->id.epoch != 0)) return false;
  if (!run.saves().empty()) return step == launch.opening.announced_step;
  return step == run.definition().steps() || std::ranges::count(run.definition().keep_steps(), step) > 0;
}

}  // namespace

Epoch::Epoch(const Services& services, const RunMetadata& run, uint64_t number, Launch launch,
             std::function<void()> changed)
    : services_(services),
      number_(number),
      first_step_(launch.opening.step),
      model_(services.models.model()),
      begin_(begin_of_epoch(services, run, number, launch.adoption.get())),
      changed_(std::move(changed)),
      opening_(describe_opening(launch)),
      tell_of_opening_(services.loop.now() +
                       (launch.adoption ? unremarkable_replay_time : unremarkable_restore_time)),
      roster_(first_topology_of(launch), launch.capacities),
      saves_(run, number, launch, roster_, most_steps_between_saves(model_->world)),
      feedback_(model_->world, first_step_, launch.source.has_value(), launch.may_end_after),
      planner_(run, launch, roster_, saves_, feedback_),
      balance_control_(model_->domain, roster_.topology(), launch.capacities, run.definition(), launch.layout,
                       std::move(launch.speeds)),
      merger_(model_->world, first_step_, roster_.topology()->steppers_below(std::nullopt)),
      ledger_(launch.opening),
      last_progress_(services.loop.now()) {
  if (launch.only_maps) unmapped_nodes_ = roster_.topology()->size();
  if (launch.next_layout) balance_control_.change({first_step_ + 1, 1, launch.next_layout});
  if (const Adoption* adoption = launch.adoption.get()) {
    plans_ = adoption->plans;
    adopted_step_ = adoption->agenda().through_step();
    reports_through_ = first_step_;
    roster_.hand_overs().number_from(adoption->next_heir);
    balance_control_.take_over(adoption->agenda());
    // The pages of a checkpoint have counted the agenda up to there.
    for (const auto& moment : adoption->agenda().moments()) {
      if (moment.step() >= first_step_) ledger_.add_kept_bytes(weight_of_agenda * moment.ByteSizeLong());
    }
    feedback_.take_over(adoption->agenda(), launch.source && launch.source->id.epoch != 0);
  }
  vacate(launch.draining);
  begin(run, launch);
}

void Epoch::begin(const RunMetadata& run, const Launch& launch) {
  wire::Begin begin = begin_message(common_begin(), services_, launch);
  wire::Plan& plan = *begin.mutable_plan();
  if (saves_first_state(run, launch)) {
    wire::Plan first;
    saves_.plan(first, first_step_, SaveKind::announced, services_.loop.now(), 0);
    *plan.mutable_snapshots() = first.snapshots();
    *plan.mutable_last_resorts() = first.last_resorts();
    *plan.mutable_draining_nodes() = first.draining_nodes();
    if (first.has_segment()) *plan.mutable_segment() = first.segment();
    plan.set_recorded_from(first.recorded_from());
  }
  add_news(plan);
  stamp(plan);
  const Bytes message = wire::seal(std::move(begin));
  const Topology& topology = *roster_.topology();
  for (const NodeIndex child : topology.children_of(std::nullopt))
    services_.network.send(topology.replica_of(child).address, Lane::control, message);
}

/// For the nodes that begin now.
wire::Begin Epoch::common_begin() const {
  wire::Begin begin = begin_;
  if (saves_.records_from()) begin.set_records_from(*saves_.records_from());
  begin.set_segment_epoch(saves_.segment_epoch());
  return begin;
}

std::string Epoch::why_no_state_yet() const {
  return reached_step() || services_.loop.now() < tell_of_opening_ ? "" : opening_;
}

std::optional<double> Epoch::halo_bytes_a_second() const {
  const double seconds = seconds_of(planner_.window().time_between_steps());
  return seconds > 0 ? std::optional(halo_bytes_ / seconds) : std::nullopt;
}

void Epoch::note_speeds(SpeedMemory& memory) const {
  memory.note(roster_.names(), balance_control_.balancer().speeds());
}

void Epoch::receive(const wire::Report& report) {
  if (fault_ || report.epoch() != number_) return;
  if (report.has_catch_up()) {
    roster_.hand_overs().receive(report, reached_step().value_or(first_step_));
    changed_();
  }
  try {
    merger_.add(report);
    for (const StepTotal& step : merger_.take_complete()) enter(step);
    for (const auto& load_report : report.load_reports())
      unmapped_nodes_
          ? add_to_map(load_report)
          : balance_control_.take(load_report, saves_.schedule().last_step(), planner_.planned_step());
    for (const auto& part : report.parts()) {
      const bool is_last = saves_.add_part(part);
      last_progress_ = services_.loop.now();
      if (is_last) changed_();
    }
    for (const uint64_t step : report.begun_steps()) planner_.add_begun_step(step);
  } catch (const Corrupt& error) {
    give_up(unexplained_fault(error.what()));
  }
  extend();
}

void Epoch::enter(const StepTotal& step) {
  if (fault_) return;
  const wire::StepSum& sum = step.sum;
  const uint32_t nodes = roster_.topology_at(sum.step()).size();
  ledger_.set_nodes(nodes);
  if (const auto mistake = ledger_.enter(step)) return give_up(fatal_fault(*mistake));
  const Duration now = last_progress_ = last_step_time_ = services_.loop.now();
  memory_bytes_ = static_cast<double>(sum.memory_bytes());
  halo_bytes_ = std::lerp(halo_bytes_, static_cast<double>(sum.halo_bytes()) / nodes, 0.25);
  saves_.note(sum, now);
  saves_.note_kept_bytes(sum.step(), ledger_.pages().kept_bytes);
  planner_.reach(sum, now, balance_control_.is_pressed());
  if (planner_.rests_at(sum.step())) rest();
  ledger_.costs().set_rebalances(ledger_.costs().rebalances() +
                                 balance_control_.note(sum.step(), sum.seconds().total() / nodes));
  check_memory(sum);
  if (balance_control_.begins_resize(sum.step()))
    services_.log("at step {} the cuts move incrementally for nodes that join or leave", sum.step());
  if (balance_control_.is_stuck() && planner_.halt(SaveKind::announced))
    services_.log(
        "no incremental move of the cuts fits in memory, so the run is saved and restored to let nodes "
        "leave");
  const bool is_saved = saves_.save() && saves_.save()->step == sum.step();
  feedback_.observe(step, is_saved);
  if (is_saved) saves_.reach(now, ledger_, balance_control_.layout(), feedback_.end_step() == sum.step());
  if (is_saved || sum.step() == roster_.topology()->first_step()) changed_();
}

void Epoch::rest() {
  services_.loop.after(planner_.single_steps().rest, lifetime_.guard([this] {
    planner_.end_rest();
    extend();
  }));
}

void Epoch::add_to_map(const wire::Report::LoadReport& part) {
  if (unmapped_nodes_ == 0U) throw Corrupt("a node reported a map that was not asked for");
  for (const Load& patch : LoadSummary::parse(view_of(part.summary())).patches) map_.push_back(patch);
  last_progress_ = services_.loop.now();
  if (--*unmapped_nodes_ == 0) changed_();
}

void Epoch::check_memory(const wire::StepSum& sum) {
  if (shortage_ || (balance_control_.bytes_needed() == 0 && sum.fullest() <= fullness_to_stop)) return;
  const double budget = roster_.memory_budget();
  const double needed = balance_control_.bytes_needed() != 0
                            ? static_cast<double>(balance_control_.bytes_needed())
                            : sum.fullest() * budget;
  const double mean = static_cast<double>(sum.memory_bytes()) / budget;
  const bool is_full = mean > 1 || (mean > comfortable_fill && sum.fullest() <= even_fullness * mean);
  // A forecast is reason enough for another layout, but not for the end, since the growth may stop.
  if (is_full && sum.fullest() <= fullness_to_stop) return;
  using enum Shortage::Kind;
  shortage_ = {
      is_full                     ? full
      : sum.step() == first_step_ ? stuck
                                  : passed,
      fmt::format("the cluster is too small at step {}: {}", sum.step(), memory_shortfall(needed, budget))};
  planner_.halt(SaveKind::announced);
}

std::optional<uint64_t> Epoch::awaited_save() const {
  const SaveTracker::Save* save = saves_.save();
  const bool waits =
      save && save->stage != SaveTracker::Save::Stage::planned && reached_step() == planner_.planned_step();
  return waits ? std::optional(save->step) : std::nullopt;
}

std::optional<StoredState> Epoch::take_stored() {
  if (fault_ || !saves_.is_stored()) return std::nullopt;
  if (std::optional<wire::FaultReport> flaw = saves_.check_stored()) {
    give_up(std::move(*flaw));
    return std::nullopt;
  }
  StoredState state = saves_.take_stored(services_.loop.now());
  roster_.hand_overs().note_stored(state, services_.network);
  return state;
}

void Epoch::release(const Membership& membership) {
  look_at_disks(membership);
  saves_.release();
  last_progress_ = services_.loop.now();
  extend();
}

void Epoch::has_room(const Membership& membership) {
  look_at_disks(membership);
  saves_.has_room();
  last_progress_ = services_.loop.now();
  extend();
}

void Epoch::note_mistake(const wire::FaultReport& mistake) {
  if (planner_.note_mistake(mistake.step())) mistake_ = mistake.text();
  extend();
}

void Epoch::halt() { planner_.halt(SaveKind::announced) ? extend() : planner_.announce_halt(); }

void Epoch::halt_to_change_nodes() {
  if (saves_.affords_unnamed() && planner_.halt(saves_.unnamed_kind())) extend();
}

bool Epoch::set_last_step(uint64_t step) {
  if (step == saves_.schedule().last_step()) return true;
  if (!planner_.set_last_step(step)) return false;
  extend();
  return true;
}

void Epoch::expect_newcomers(bool any) {
  any ? roster_.expect_newcomers(planner_.planned_step() + 1) : roster_.expect_no_newcomers();
  balance_control_.freeze(any && !saves_.keeps_newcomers_waiting());
}

bool Epoch::can_change_nodes() const {
  return !fault_ && reached_step() && planner_.goes_on() && !roster_.earlier();
}

bool Epoch::can_be_adopted() const {
  return can_change_nodes() && roster_.hand_overs().all().empty() &&
         roster_.topology()->first_step() <= saves_.announced_step();
}

/// A newcomer is told only one layout, so no cut may be on its way.
bool Epoch::can_add_nodes() const {
  return can_change_nodes() && roster_.expects_newcomers() && !saves_.keeps_newcomers_waiting() &&
         balance_control_.last_step() <= planner_.planned_step();
}

void Epoch::vacate(const std::set<std::string>& names, bool hurried,
                   const std::set<std::string>& with_space) {
  if (roster_.set_leaving(names, with_space)) saves_.note_leavers(planner_.planned_step() + 1);
  balance_control_.hurry(hurried);
  balance_control_.vacate(roster_.leaving());
}

bool Epoch::plans_no_space_for(const std::string& name) const {
  return balance_control_.last_layout().region(roster_.topology()->find(name).value()).empty();
}

StepperId Epoch::add_heir(const std::string& of_node, const Replica& heir) {
  return roster_.hand_overs().add(roster_.topology()->find(of_node).value(), heir);
}

void Epoch::dismiss_heir(StepperId heir) {
  roster_.hand_overs().dismiss(heir);
  extend();
}

bool Epoch::can_take_over(const HandOver& hand_over) const {
  // A peer that has left may have taken frames with it, unless the heir has had them all. And a node that has
  // been replaced gets no plan with the global values.
  const SaveTracker::Save* save = saves_.save();
  return can_change_nodes() && !roster_.hand_overs().keep_logs() &&
         hand_over.reached_step >= roster_.topology()->first_step() &&
         !(save && save->globals_node == hand_over.heir.node);
}

/// A removed node gets no more plans. So it must have no save that may need hurrying, or the global values.
std::vector<std::string> Epoch::vacated_nodes() const {
  const SaveTracker::Save* save = saves_.save();
  if (roster_.leaving().empty() || !can_change_nodes() || roster_.hand_overs().keep_logs() ||
      reached_step() < last_move() || (save && save->step < last_move()))
    return {};
  const std::vector<Box> regions = balance_control_.last_layout().regions();
  std::vector<std::string> names;
  for (const NodeIndex node : roster_.leaving()) {
    if (regions[node].empty() && !(save && save->globals_node == node))
      names.push_back(roster_.topology()->replica_of(node).name);
  }
  return names;
}

bool Epoch::has_rows_of(const std::vector<std::string>& vacated) {
  if (saves_.records_from()) roster_.note_vacated(vacated, *reached_step());
  return !saves_.keeps_leavers_waiting();
}

void Epoch::change_nodes(Team team) {
  const uint64_t step = planner_.planned_step();
  roster_.change(step + 1, team);
  const Topology &earlier = *roster_.earlier(), &topology = *roster_.topology();
  saves_.change_nodes(team);
  merger_.change_sources(topology.first_step(), topology.steppers_below(std::nullopt));
  balance_control_.change_nodes(roster_.topology(), std::move(team.capacities), std::move(team.speeds));

  wire::Plan plan = planner_.plan_of_no_steps();
  *plan.mutable_next_topology() = topology.encode();
  balance_control_.add_to(plan, step, planner_.final_step(), planner_.window().step_seconds());
  if (topology.size() > earlier.size()) {
    wire::Begin& begin = *plan.mutable_begin() = common_begin();
    begin.set_step(step);
    begin.set_layout(string_of(balance_control_.last_layout().serialise()));
    expect_newcomers(false);
  }
  send_down(std::move(plan), earlier, &topology);
}

/// A save that was planned before the change may be reported through those nodes, and have copies on them.
std::vector<std::string> Epoch::take_departed() {
  const SaveTracker::Save* save = saves_.save();
  const TopologyPtr& topology = roster_.topology();
  if (!roster_.earlier() || reached_step() < topology->first_step() || (save && save->topology != topology))
    return {};
  std::vector<std::string> names;
  wire::Plan plan = planner_.plan_of_no_steps();
  for (const Replica& node : roster_.finish_change()) {
    names.push_back(node.name);
    plan.add_departed(node.address);
  }
  if (!names.empty()) send_down(std::move(plan), *topology);
  return names;
}

/// Adopted nodes report their earlier steps a few at a time. Returns whether they may now report more.
bool Epoch::allow_reports() {
  if (!reports_through_) return false;
  const uint64_t steps = most_steps_unpacked(model_->world);
  const uint64_t step = planner_.reached_step().value_or(first_step_);
  if (step + steps / 2 < *reports_through_) return false;
  reports_through_ = step + steps < adopted_step_ ? std::optional(step + steps) : std::nullopt;
  if (reports_through_) last_rationed_step_ = reports_through_;
  return true;
}

/// Returns whether there is any that the nodes must hear at once.
bool Epoch::add_news(wire::Plan& plan) {
  const uint64_t from_step = planner_.planned_step();
  const bool has_steps = planner_.extend(plan, services_.loop.now());
  const RunAheadWindow& window = planner_.window();
  // Someone waits for a join or a drain, so its load reports go by the clock, which counts the saves too.
  const double clock_seconds = balance_control_.is_resizing() ? seconds_of(window.time_between_steps()) : 0;
  balance_control_.add_to(plan, from_step, planner_.final_step(),
                          std::max(window.step_seconds(), clock_seconds));
  if (!plan.snapshots().empty() && roster_.heirs_await_save())
    roster_.hand_overs().use_save(plan, common_begin(), *roster_.topology(), balance_control_.path());
  return allow_reports() || has_steps || !plan.layouts().empty() || roster_.hand_overs().has_news();
}

void Epoch::extend() {
  if (fault_) return;
  if (planner_.has_come_to_mistake()) return give_up(fatal_fault(mistake_));
  wire::Plan plan;
  const bool has_news = add_news(plan);
  if (feedback_.contradicts_agenda())
    return give_up(passing_fault("the readings that the nodes were given do not follow from their reports"));
  if (has_news) send_down(std::move(plan), *roster_.topology());
}

void Epoch::stamp(wire::Plan& plan) {
  plan.set_epoch(number_);
  plan.set_serial(plans_++);
  plan.set_stored_step(saves_.stored_step());
  plan.set_announced_step(saves_.announced_step());
  if (reports_through_) plan.set_reports_through(*reports_through_);
  if (planner_.planned_step() <= saves_.announced_step()) return;
  for (const auto& moment : plan.moments()) ledger_.add_kept_bytes(weight_of_agenda * moment.ByteSizeLong());
  for (const auto& change : plan.layouts()) ledger_.add_kept_bytes(weight_of_agenda * change.ByteSizeLong());
}

void Epoch::send_down(wire::Plan plan, const Topology& tree, const Topology* next) {
  stamp(plan);
  plan.set_topology_version(tree.version());
  roster_.hand_overs().pass_on(plan, services_.network);
  pass_down(services_.network, plan, std::nullopt, tree, next);
}

void Epoch::give_up(wire::FaultReport fault) {
  fault_ = std::move(fault);
  changed_();
}

}  // namespace halo
