#include "cluster/coordinator/run_scheduler.hpp"

#include "cluster/coordinator/suspects/slow_links.hpp"
#include "cluster/timeline.hpp"
#include "cluster/upgrades.hpp"

namespace halo {

RunScheduler::RunScheduler(const Services& services, Registry& registry, Membership& membership,
                           ReplicaIndex& replica_index, const MetadataFileReplicator& replicator,
                           Reconciler& reconciler, GarbageCollector& collector, std::function<void()> changed)
    : links_(services, membership),
      context_{services,   registry,  membership, replica_index, replicator,
               reconciler, collector, links_,     *this,         std::move(changed)},
      replay_job_(context_),
      run_job_(context_, replay_job_) {}

bool RunScheduler::needs_other_coordinator() const {
  return replay_job_.launcher().needs_other_coordinator() || run_job_.launcher().needs_other_coordinator();
}

std::set<std::string> RunScheduler::damaging_nodes() const {
  std::set<std::string> nodes = run_job_.launcher().blame().few_damaging_nodes();
  nodes.merge(replay_job_.launcher().blame().few_damaging_nodes());
  return nodes;
}

void RunScheduler::advance() {
  disputes_.store();
  if (job_) watch_members();
  if (!job_ && context_.registry.idle()) pass_unknown_epochs();
  if (job_ ? epoch_->reached_step().has_value() : !context_.registry.active_run())
    context_.membership.have_steppers_held(false);
  advance(replay_job_);
  advance(run_job_);
}

/// A member that has known a timeline which the metadata lacks would refuse an epoch with a lower number.
void RunScheduler::pass_unknown_epochs() {
  const uint64_t latest = context_.membership.latest_epoch();
  const Metadata& known = context_.registry.metadata();
  // A cluster is bootstrapped by its first submission, and not by this.
  if (latest <= known.epoch() || known.version() == 0) return;
  context_.registry.change([&](Metadata& metadata) {
    metadata.set_epoch(latest);
    leap_epochs(metadata, context_.services.random);
  });
}

void RunScheduler::start_afresh() {
  if (job_) fault(repaired_metadata);
  context_.membership.have_steppers_held(false);
  for (EpochJob* job : std::initializer_list<EpochJob*>{&replay_job_, &run_job_}) job->start_afresh();
}

void RunScheduler::advance(EpochJob& job) {
  if (!context_.registry.idle() || !job.prepare()) return;
  if (job_ == &job) return supervise();
  if (!job_) launch(job);
}

void RunScheduler::launch(EpochJob& job) {
  Launcher::Verdict verdict = job.consider_launch();
  if (!verdict.launch) return;
  nodes_ = std::move(verdict.nodes);
  context_.services.charge(nodes_.size(), 10us);
  const uint64_t step = verdict.launch->opening.step;
  if (!verdict.launch->adoption) context_.membership.have_steppers_held(false);
  context_.registry.change(
      [&](Metadata& metadata) {
        begin_epoch(metadata, nodes_);
        job.metadata_launch(metadata, step, verdict.rollback);
      },
      [this, &job, launch = std::move(*verdict.launch)]() mutable {
        const uint64_t number = context_.registry.metadata().epoch();
        context_.services.log("epoch {} {}", number, job.describe_launch(launch));
        const RunMetadata& run = *find_run(context_.registry.metadata(), job.run().id());
        // Rows have no digest, so those that may come of other arithmetic must replace no lost ones.
        const bool may_differ = is_of_earlier_release(run.definition(), launch.opening.step + 1) &&
                                !job.repeats_earlier_release();
        launch.records_from = first_step_to_record(
            run, may_differ ? run.last_saved().step() : launch.opening.step, context_.replica_index);
        epoch_.emplace(context_.services, job.run(), number, std::move(launch), context_.changed);
        job_ = &job;
        membership_version_ = unanswered_calls_ = 0;
      });
}

void RunScheduler::watch_members() {
  const Membership& membership = context_.membership;
  if (std::exchange(membership_version_, membership.version()) != membership.version()) {
    const std::vector<std::string> lost = lost_of(nodes_, membership);
    if (!lost.empty()) return fault(fmt::format("node {} was lost", lost.front()));
  }
  links_.is_testing();  // takes a test further
  watch_speeds();
  job_->watch_members(*epoch_);
}

void RunScheduler::watch_speeds() {
  Membership& membership = context_.membership;
  const Duration now = context_.services.loop.now();
  if (now < next_look_at_speeds_) return;
  next_look_at_speeds_ = now + std::ssize(membership.members()) * 500us;
  if (epoch_->halo_bytes_a_second() && !membership.suspects().all(Suspect::slow_link).empty())
    review_slow_links(context_.services, membership, epoch_->roster().names(),
                      *epoch_->halo_bytes_a_second());
  const double own_round_trip = membership.own_round_trip_seconds();
  std::vector<SlowNodes::Pace> paces;
  for (const auto& [name, member] : membership.members()) {
    const NodeStatus& status = member.status();
    const StepSplit& step = status.recent_step();
    paces.push_back({name, static_cast<double>(status.threads()), static_cast<double>(status.agents()),
                     step.compute() + step.codec(), step.compute() + step.codec() + step.waiting()});
    paces.back().stops_slowness = 1 / (1 - std::clamp(member.latest.stopped_share(), 0.0, 0.99));
    paces.back().round_trip_seconds = member.latest.round_trip_seconds();
    if (own_round_trip > 0)
      paces.back().round_trip_seconds = name == context_.services.name ? own_round_trip : 0;
    if (!member.owes_speed_test()) paces.back().test_seconds = member.latest.speed_test_seconds();
  }
  const SlowNodes::Orders orders = slow_nodes_.review(paces, now);
  for (const std::string& name : orders.tests) membership.ask_to_test_speed(name);
  for (const auto& [name, term] : orders.sentences)
    context_.services.log("node {} is far slower than the others, and is set aside for {:.0f} s", name,
                          seconds_of(term));
}

/// A broken link that no step needs ends no epoch, but every save would wait for it. Once a test has shown
/// it, other nodes are chosen.
void RunScheduler::test_links_if_calls_failed() {
  std::vector<std::string> callers;
  uint64_t calls = 0;
  for (const auto& [name, member] : context_.membership.members()) {
    if (member.latest.epoch() != epoch_->number() || member.latest.unanswered_calls() == 0) continue;
    callers.push_back(name);
    calls += member.latest.unanswered_calls();
  }
  if (std::exchange(unanswered_calls_, calls) < calls && !links_.is_testing()) links_.begin_test(callers);
}

/// Each call into the job may end the epoch, or begin a change of the metadata.
void RunScheduler::supervise() {
  const auto goes_on = [this] { return job_ != nullptr && context_.registry.idle(); };
  job_->steer(*epoch_);
  if (!goes_on()) return;
  if (epoch_->map()) {
    job_->take_map(*epoch_);
    return end_epoch();
  }
  if (std::optional<StoredState> state = epoch_->take_stored()) {
    // The replicas are nodes of the epoch, which would have ended had one of them restarted.
    context_.replica_index.credit(state->manifest.shards, context_.services.loop.now());
    context_.services.charge(state->manifest.shards.size(), 2us);
    test_links_if_calls_failed();
    lister_.emplace(context_.services, context_.replica_index, *epoch_, std::move(*state), context_.changed);
  }
  if (lister_ && !lister_->failure().empty())
    return fault("the manifest was not stored: " + lister_->failure());
  if (std::optional<StoredState> state = lister_ ? lister_->advance(context_.registry) : std::nullopt) {
    lister_.reset();
    state->failure.empty() ? job_->take(*epoch_, std::move(*state)) : drop(*state);
  }
  if (!goes_on()) return;
  if (epoch_->fault()) return fault(context_.services.name, wire::FaultReport(*epoch_->fault()));
  const bool held_up =
      lister_ || job_->commit_taken(*epoch_) || (goes_on() && epoch_->planner().is_resting());
  if (goes_on() &&
      stall_watch_.is_stalled(*epoch_, context_.membership, context_.services.loop.now(), held_up))
    fault(context_.services.name, unexplained_fault("all nodes were waiting"));
}

void RunScheduler::drop(const StoredState& checkpoint) {
  context_.services.log("step {} was not saved: {}; the run goes on without that checkpoint",
                        checkpoint.manifest.id.step, checkpoint.failure);
  context_.collector.drop(checkpoint.manifest.id);
  epoch_->release(context_.membership);
}

void RunScheduler::receive(const wire::Report& report) {
  if (epoch_) epoch_->receive(report);
}

void RunScheduler::faulty(const Member& member) {
  run_job_.note_death(member);
  if (disputes_.note(member)) context_.changed();
  if (!epoch_ || member.latest.epoch() != epoch_->number()) return;
  for (const wire::HeirFailure& failure : member.latest.heir_failures()) {
    const HandOver* hand_over = epoch_->roster().hand_overs().find(failure.heir());
    // A node that has left knows only an old list of heirs, and takes their hanging up for a failure.
    if (!hand_over || (member.name() != hand_over->name && !nodes_.contains(member.name()))) continue;
    if (hand_over->stage == HandOver::Stage::taking_over)
      return fault(fmt::format("node {} could not take over: {}", hand_over->name, failure.text()));
    epoch_->note_failure(failure);
    context_.changed();
  }
  if (!member.latest.has_fault()) return;
  if (!nodes_.contains(member.name())) return;  // It has left the epoch.
  const wire::FaultReport& report = member.latest.fault();
  report.kind() == wire::FaultReport::MISTAKE ? epoch_->note_mistake(report) : fault(member.name(), report);
}

void RunScheduler::broken(const Address& peer) {
  if (epoch_ && epoch_->roster().sends_to(peer)) fault(context_.services.name, broken_link_to(peer));
}

void RunScheduler::fault(const std::string& reporter, const wire::FaultReport& report) {
  context_.services.log("epoch {} ends: {}", epoch_->number(), report.text());
  job_->note_fault(*epoch_, reporter, report);
  context_.replica_index.forget_credits();
  // A node that seems lost may be back before the next epoch can begin.
  const bool may_adopt = spares_steppers(report.kind()) || !lost_of(nodes_, context_.membership).empty();
  end_epoch(may_adopt && job_ == &run_job_);
}

void RunScheduler::end_epoch(bool holds_steppers) {
  context_.membership.have_steppers_held(holds_steppers);
  std::exchange(job_, nullptr)->epoch_ends(*epoch_);
  EpochNodes ended{epoch_->number()};
  for (const auto& [name, session] : nodes_) ended.names.push_back(name);
  context_.membership.note_epoch(std::move(ended));
  context_.membership.end_epoch(epoch_->number());
  epoch_->note_speeds(context_.membership.speeds());
  lister_.reset();
  epoch_.reset();
  context_.changed();
}

}  // namespace halo
