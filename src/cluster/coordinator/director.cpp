#include "cluster/coordinator/director.hpp"

#include "cluster/branch.hpp"

namespace halo {

Director::Director(const Services& services, Registry& registry, Roster& roster, Custodian& custodian,
                   const EntryReplicator& replicator, Repairer& repairer, GarbageCollector& collector,
                   std::function<void()> changed)
    : links_(services, roster),
      context_{services,  registry,   roster, custodian, replicator,        repairer,
               collector, probation_, links_, *this,     std::move(changed)},
      historian_(context_),
      run_job_(context_, historian_) {}

bool Director::needs_other_coordinator() const {
  return historian_.launcher().needs_other_coordinator() || run_job_.launcher().needs_other_coordinator();
}

std::set<std::string> Director::damaging_nodes() const {
  std::set<std::string> nodes = run_job_.launcher().few_damaging_nodes();
  nodes.merge(historian_.launcher().few_damaging_nodes());
  return nodes;
}

void Director::advance() {
  if (job_) watch_members();
  if (!job_ && context_.registry.idle()) pass_unknown_epochs();
  advance(historian_);
  advance(run_job_);
}

/// A member that has known a branch which the record lacks would refuse an epoch with a lower number.
void Director::pass_unknown_epochs() {
  const uint64_t latest = context_.roster.latest_epoch();
  const Record& known = context_.registry.record();
  // A cluster is founded by its first submission, and not by this.
  if (latest <= known.epoch() || known.version() == 0) return;
  context_.registry.change([&](Record& record) {
    record.set_epoch(latest);
    leap_epochs(record, context_.services.random);
  });
}

void Director::start_afresh() {
  if (job_) fault(repaired_record);
  for (Job* job : std::initializer_list<Job*>{&historian_, &run_job_}) job->start_afresh();
}

void Director::advance(Job& job) {
  if (!context_.registry.idle() || !job.prepare()) return;
  if (job_ == &job) return supervise();
  if (!job_) launch(job);
}

void Director::launch(Job& job) {
  Launcher::Verdict verdict = job.consider_launch();
  if (!verdict.launch) return;
  nodes_ = std::move(verdict.nodes);
  const uint64_t step = verdict.launch->opening.step;
  context_.registry.change(
      [&](Record& record) {
        begin_epoch(record, nodes_);
        job.record_launch(record, step, verdict.rollback);
      },
      [this, &job, launch = std::move(*verdict.launch)]() mutable {
        const uint64_t number = context_.registry.record().epoch();
        context_.services.log("epoch {} {}", number, job.describe_launch(launch));
        epoch_.emplace(context_.services, job.run(), number, std::move(launch), context_.changed);
        job_ = &job;
        roster_version_ = unanswered_calls_ = 0;
      });
}

void Director::watch_members() {
  const Roster& roster = context_.roster;
  if (std::exchange(roster_version_, roster.version()) != roster.version()) {
    const std::vector<std::string> lost = lost_of(nodes_, roster);
    if (!lost.empty()) return fault(fmt::format("node {} was lost", lost.front()));
  }
  links_.is_testing();  // takes a test further
  job_->watch_members(*epoch_);
}

/// A broken link that no step needs ends no epoch, but every save would wait for it. Once a test has shown
/// it, other nodes are chosen.
void Director::test_links_if_calls_failed() {
  std::vector<std::string> callers;
  uint64_t calls = 0;
  for (const auto& [name, member] : context_.roster.members()) {
    if (member.latest.epoch() != epoch_->number() || member.latest.unanswered_calls() == 0) continue;
    callers.push_back(name);
    calls += member.latest.unanswered_calls();
  }
  if (std::exchange(unanswered_calls_, calls) < calls && !links_.is_testing()) links_.begin_test(callers);
}

/// Each call into the job may end the epoch, or begin a change of the record.
void Director::supervise() {
  const auto goes_on = [this] { return job_ != nullptr && context_.registry.idle(); };
  job_->steer(*epoch_);
  if (!goes_on()) return;
  if (epoch_->map()) {
    job_->take_map(*epoch_);
    return end_epoch();
  }
  if (std::optional<StoredState> state = epoch_->take_stored()) {
    // The holders are nodes of the epoch, which would have ended had one of them restarted.
    context_.custodian.credit(state->manifest.pieces, context_.services.loop.now());
    test_links_if_calls_failed();
    job_->take(*epoch_, std::move(*state));
    if (!goes_on()) return;
  }
  if (epoch_->trouble()) return fault(context_.services.name, wire::Trouble(*epoch_->trouble()));
  const bool held_up = job_->commit_taken(*epoch_) || (goes_on() && epoch_->is_holding());
  if (goes_on() && stall_watch_.is_stalled(*epoch_, context_.roster, context_.services.loop.now(), held_up))
    fault(context_.services.name, unexplained_trouble("all nodes were waiting"));
}

void Director::receive(const wire::Report& report) {
  if (epoch_) epoch_->receive(report);
}

void Director::troubled(const Member& member) {
  run_job_.note_death(member);
  if (!member.latest.has_trouble() || !epoch_ || member.latest.epoch() != epoch_->number()) return;
  if (!nodes_.contains(member.name())) return;  // It has left the epoch.
  const wire::Trouble& trouble = member.latest.trouble();
  trouble.kind() == wire::Trouble::MISTAKE ? epoch_->note_mistake(trouble) : fault(member.name(), trouble);
}

void Director::broken(const Address& peer) {
  if (epoch_ && epoch_->sends_to(peer)) fault(context_.services.name, broken_link_to(peer));
}

void Director::fault(const std::string& reporter, const wire::Trouble& trouble) {
  context_.services.log("epoch {} ends: {}", epoch_->number(), trouble.text());
  job_->note_fault(*epoch_, reporter, trouble);
  context_.custodian.forget_credits();
  end_epoch();
}

void Director::end_epoch() {
  std::exchange(job_, nullptr)->epoch_ends(*epoch_);
  context_.roster.end_epoch(epoch_->number());
  epoch_->note_speeds(context_.roster.speeds());
  epoch_.reset();
  context_.changed();
}

}  // namespace halo
