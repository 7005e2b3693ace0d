#include "cluster/coordinator/suspects/blame.hpp"

#include "cluster/timing.hpp"

namespace halo {
namespace {

using wire::FaultReport;

constexpr Duration time_for_faults_to_cease = 20s;

/// Of the machines; or of the nodes, if there are fewer than three machines.
Blame::Names third_of(const std::map<std::string, std::string>& machine_by_node, size_t which) {
  std::map<std::string, std::vector<std::string>> machines, nodes;
  for (const auto& [name, machine] : machine_by_node) {
    machines[machine].push_back(name);
    nodes[name] = {name};
  }
  Blame::Names third;
  for (size_t index = 0; const auto& [unit, names] : machines.size() < 3 ? nodes : machines) {
    if (index++ % 3 == which) third.insert(names.begin(), names.end());
  }
  return third;
}

}  // namespace

Blame::Finding Blame::judge(const Evidence& fault, Duration now, Duration step_time) {
  // A relapse costs up to three steps. With a term shorter than those, a node that fails whenever it works
  // would be back at once, and would take most of a slow run's time.
  const Duration least_term = 6 * step_time;
  Finding finding;
  ++streak_.faults;
  streak_.last_fault = now;
  streak_.members = fault.machines.size();
  const auto accuse = [&](const std::string& node) {
    if (const auto term = suspects_.accuse({Suspect::node, node}, now, least_term))
      finding.sentences[node] = *term;
  };
  if (!fault.lost.empty()) {
    std::ranges::for_each(fault.lost, accuse);
    streak_.doubtful.push_back(fault.lost);
  } else if (fault.kind == FaultReport::CANNOT_LOAD || fault.kind == FaultReport::NO_MEMORY) {
    accuse(fault.reporter);  // A node forgets that it failed when it restarts.
  } else if (fault.kind != FaultReport::TOO_SMALL) {
    finding.needs_link_test = true;
    search_for_cause(fault, finding);
    if (++streak_.faults_without_loss > 2)
      not_before_ = now + tick_period * (1 << std::min(streak_.faults_without_loss - 2, 5U));
  }
  return finding;
}

void Blame::search_for_cause(const Evidence& fault, Finding& finding) {
  const bool is_unsaved = fault.kind == FaultReport::NOT_SAVED && !fault.has_bad_disk;
  // A coordinator with no region restores nothing. Its damage shows only in the manifests that it cannot
  // store.
  const bool is_own = fault.kind == FaultReport::PASSING && fault.reporter == coordinator_ &&
                      fault.damaging.contains(coordinator_);
  finding.is_damaged = (fault.in_restore || is_unsaved || is_own) && !fault.damaging.empty();
  if (finding.is_damaged) streak_.damaging.insert(fault.damaging.begin(), fault.damaging.end());
  // Any other failed restore or save is down to a link, a disk or a few nodes, which are avoided or mended.
  finding.is_unexplained = fault.kind == FaultReport::UNEXPLAINED ||
                           (finding.is_damaged && (streak_.needs_damaging || do_most_damage()));
  const bool is_of_anyone = finding.is_unexplained || fault.kind == FaultReport::NOT_RESTORED;

  if (finding.is_damaged && streak_.faults_without_loss > 0 &&
      !std::ranges::includes(streak_.trial, few_damaging_nodes())) {
    streak_.trial = few_damaging_nodes();
  } else if (is_of_anyone || is_unsaved) {
    begin_next_trial(fault);
  }
  const bool is_of_link = fault.kind == FaultReport::BROKEN_LINK || fault.kind == FaultReport::UNREACHABLE;
  const bool is_of_own_link = is_of_link && (fault.accused == coordinator_ || fault.reporter == coordinator_);
  if (is_of_anyone || is_of_own_link) streak_.doubtful.emplace_back();
  if (is_of_own_link && fault.accused)
    streak_.estranged.insert(fault.reporter == coordinator_ ? *fault.accused : fault.reporter);
}

void Blame::begin_next_trial(const Evidence& fault) {
  std::erase_if(convicts_, [&](const std::string& node) {
    return !suspects_.remembers({Suspect::node, node});
  });
  const uint32_t number = ++streak_.trials % trials_in_a_round;
  streak_.trial.clear();
  if (number == 1) streak_.trial = convicts_;
  if (number == 2) streak_.trial = {fault.accused.value_or(fault.reporter)};
  if (number >= 3) streak_.trial = third_of(fault.machines, number - 3);
}

/// A break that the test does not show is one failure of each end. The coordinator is never sentenced for it.
Blame::Finding Blame::judge_link(const Evidence& fault, bool is_shown, Duration now) {
  Finding finding;
  if (!fault.accused || fault.accused == fault.reporter || fault.kind == FaultReport::UNEXPLAINED)
    return finding;
  const std::string &reporter = fault.reporter, &accused = *fault.accused;
  if (!is_shown) {
    const uint32_t of_reporter = suspects_.count_failure({Suspect::node, reporter}, now);
    const uint32_t of_accused = suspects_.count_failure({Suspect::node, accused}, now);
    const bool reporter_goes =
        accused == coordinator_ || (reporter != coordinator_ && of_reporter > of_accused);
    const std::string& node = reporter_goes ? reporter : accused;
    if (std::max(of_reporter, of_accused) > 1)
      finding.sentences[node] = suspects_.sentence({Suspect::node, node}, now);
  }
  if (!is_shown && finding.sentences.empty() && fault.kind != FaultReport::UNREACHABLE) return finding;
  // Otherwise the first broken link would be tried again before the last was found.
  for (const Suspect& link : suspects_.all(Suspect::link)) {
    suspects_.note_use(link, now);
    suspects_.restart_term(link, now);
  }
  suspects_.sentence({Suspect::link, std::min(reporter, accused), std::max(reporter, accused)}, now);
  return finding;
}

void Blame::note_launch(const std::function<bool(const std::string&)>& steps) {
  streak_.needs_damaging = std::ranges::any_of(
      streak_.trial, [&](const std::string& node) { return steps(node) && streak_.damaging.contains(node); });
  std::erase_if(streak_.trial, steps);
}

void Blame::note_save(Duration now, bool is_checkpoint) {
  for (const std::string& node : streak_.trial) {
    suspects_.count_failure({Suspect::node, node}, now);
    suspects_.sentence({Suspect::node, node}, now);
  }
  if (!streak_.trial.empty()) convicts_ = streak_.trial;
  Streak ended = std::exchange(streak_, {});
  if (!is_checkpoint || now - ended.last_fault > time_for_faults_to_cease) return;
  streak_.last_fault = ended.last_fault;
  streak_.estranged = std::move(ended.estranged);
  streak_.doubtful = std::move(ended.doubtful);
}

void Blame::forget_run() {
  streak_ = {};
  convicts_.clear();
}

bool Blame::suspects_coordinator(const std::function<bool(const std::string&)>& has_returned,
                                 int64_t earlier_faults) const {
  const auto faults = std::ranges::count_if(
      streak_.doubtful, [&](const auto& lost) { return std::ranges::all_of(lost, has_returned); });
  Names estranged = streak_.estranged;
  for (const auto& lost : streak_.doubtful)
    std::ranges::copy_if(lost, std::inserter(estranged, estranged.end()), has_returned);
  const bool is_at_odds_with_most =
      streak_.damaging.empty() && estranged.size() > 1 && 2 * estranged.size() >= streak_.members;
  return (faults >= trials_in_a_round && faults >= earlier_faults) ||
         (is_at_odds_with_most && streak_.faults > 1 && streak_.faults > earlier_faults) ||
         (streak_.faults_without_loss > 1 && few_damaging_nodes().contains(coordinator_));
}

}  // namespace halo
