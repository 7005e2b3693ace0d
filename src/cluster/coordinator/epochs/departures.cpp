#include "cluster/coordinator/epochs/departures.hpp"

namespace halo {
namespace {

constexpr Duration longest_wait_for_replacement = 6s, longest_wait_for_model = 10s;
/// A forecast is acted on so long before it would come true, since the coordinator only looks now and then.
constexpr Duration time_to_act = 2 * tick_period;
/// From a coordinator's resignation until its successor's epoch steps.
constexpr Duration time_to_pass_role = 4s;
/// An heir that is so near has caught up. The steps that are planned give it time for the rest.
constexpr uint64_t small_lag = 2;
/// An heir has stopped gaining if it has come no nearer in that time, and in that of so many steps.
constexpr Duration time_to_gain = 5s;
constexpr int steps_to_gain = 16, steps_to_stand_still = 4;
constexpr Duration longest_idle_heir = 15s;
/// What these take, in the time of so many steps: a hurried glide, with its load report and its migrants; a
/// save and its restore; the digests and the removal of a node. See journal/heirs.md.
constexpr double steps_for_glide = 48, steps_for_restore = 32, steps_for_removal = 8;

double planned_steps(const Epoch& epoch) {
  return static_cast<double>(epoch.planner().planned_step() - *epoch.reached_step());
}

/// Each of the leg and the removal is planned beyond the steps that are planned by then.
double steps_left_of_glide(const Epoch& epoch, const std::string& name) {
  const auto moving =
      static_cast<double>(epoch.last_move() - std::min(epoch.last_move(), *epoch.reached_step()));
  const double rest = planned_steps(epoch) + steps_for_removal;
  return rest +
         (epoch.plans_no_space_for(name) ? moving : std::max(moving, planned_steps(epoch)) + steps_for_glide);
}

double steps_left_of(const HandOver& hand_over, const Epoch& epoch) {
  return static_cast<double>(hand_over.lag_steps) + planned_steps(epoch) + steps_for_removal;
}

std::vector<std::string> with_heir(std::vector<std::string> names, const std::string& node,
                                   const std::string& heir) {
  std::ranges::replace(names, node, heir);
  return names;
}

}  // namespace

bool Departures::review(const RunMetadata& run, Epoch& epoch, const Names& leavers, bool are_enough,
                        const Names& newcomers, std::span<const std::string> spares) {
  const bool has_changed = epoch.roster().topology()->first_step() > epoch.first_step();
  if ((has_changed || !epoch.roster().hand_overs().all().empty()) && !epoch.can_be_adopted())
    unsettled_until_ = services_.loop.now() + 2 * heartbeat_interval(membership_.members().size());
  if (leavers.empty() && leavers_.empty() && epoch.roster().leaving().empty()) return false;
  std::erase_if(leavers_, [&](const auto& entry) {
    return !leavers.contains(entry.first) && entry.second.way != Way::heir;
  });
  for (const std::string& name : leavers) leavers_.try_emplace(name, Leaver{services_.loop.now()});
  for (auto& [name, leaver] : leavers_) {
    if (leaver.way == Way::heir) watch_heir(name, leaver, epoch, newcomers);
  }
  reserved_.clear();
  holds_all_back_ = false;
  for (const HandOver& hand_over : epoch.roster().hand_overs().all()) reserved_.insert(hand_over.name);

  std::vector<std::string> candidates(newcomers.begin(), newcomers.end());
  candidates.insert(candidates.end(), spares.begin(), spares.end());
  Names gliding, others;
  bool is_hurried = false, has_deadline = false, has_chosen = false;
  for (const std::string& name : leavers) {
    Leaver& leaver = leavers_.at(name);
    const Member& member = *membership_.find(name);
    const bool stands_still = leaver.way == Way::glide && (!are_enough || epoch.lacks_room_to_vacate());
    const bool coordinates = name == services_.name;
    const Member* heir = !coordinates && (leaver.way == Way::waiting || stands_still)
                             ? find_heir(member, epoch, candidates)
                             : nullptr;
    if (heir && heir->latest.loaded_run() == run.id()) {
      services_.log("node {} is to hand its region to node {}", name, heir->name());
      leaver = {leaver.since, Way::heir, epoch.add_heir(name, heir->as_replica()), heir->session};
      membership_.note_work(heir->name());
      has_chosen = true;
    }
    if (heir) reserved_.insert(heir->name());
    const bool awaits_model =
        heir && services_.loop.now() < std::max(leaver.since, heir->joined) + longest_wait_for_model;
    const bool may_choose = leaver.way == Way::waiting || leaver.way == Way::resign ||
                            (leaver.way == Way::save && epoch.planner().goes_on());
    if (may_choose && !awaits_model) leaver.way = way_without_heir(member, run, epoch);
    // The others lack the memory for the coordinator's region, and only a successor can give that to an heir.
    if (coordinates && leaver.way == Way::glide && (may_choose || stands_still) &&
        epoch.reached_step() >= last_saved_step(run) && find_heir(member, epoch, candidates) != nullptr &&
        may_resign(member, epoch))
      leaver.way = Way::resign;

    holds_all_back_ |= leaver.way == Way::waiting || leaver.way == Way::resign || leaver.way == Way::save ||
                       (leaver.way == Way::glide && member.last_call && !stands_still);
    (leaver.way == Way::glide ? gliding : others).insert(name);
    // Only a drain with no deadline can take its time. A node that is set aside is holding the others up.
    is_hurried |= leaver.way == Way::glide && (member.last_call || !member.leaving);
    has_deadline |= member.last_call.has_value();
  }
  if (!are_enough) gliding.clear(), others.clear();
  epoch.vacate(gliding, are_enough && is_hurried, others);
  epoch.note_deadlines(has_deadline);
  return has_chosen;
}

void Departures::watch_heir(const std::string& name, Leaver& leaver, Epoch& epoch, const Names& newcomers) {
  const HandOver* hand_over = epoch.roster().hand_overs().find(leaver.heir);
  if (!hand_over) leaver.way = Way::waiting;
  if (!hand_over || hand_over->stage == HandOver::Stage::taking_over) return;
  const Duration now = services_.loop.now();
  const Member* heir = membership_.find(hand_over->name);
  const bool has_stepped =
      std::exchange(leaver.reached_step, hand_over->reached_step) != hand_over->reached_step;
  const bool has_nothing_to_do =
      hand_over->stage < HandOver::Stage::begun || hand_over->reached_step >= epoch.reached_step();
  if (has_stepped) leaver.stepped_at = now;
  if (has_stepped || has_nothing_to_do || (heir && heir->latest.busy())) leaver.worked_at = now;
  // Its first step takes as long as twenty others, and says nothing of its pace.
  if (hand_over->reached_step > hand_over->heir.saved_state && hand_over->lag_steps < leaver.least_lag)
    leaver.least_lag = hand_over->lag_steps, leaver.gained_at = now;

  std::string failure = why_heir_fails(leaver, *hand_over, epoch);
  if (failure.empty() && !newcomers.contains(hand_over->name)) failure = "it is set aside";
  if (failure.empty()) return;
  services_.log("node {} is not to take over from node {}: {}", hand_over->name, name, failure);
  failed_sessions_.insert(leaver.session);
  epoch.dismiss_heir(leaver.heir);
  leaver.way = Way::waiting;
}

std::string Departures::why_heir_fails(const Leaver& leaver, const HandOver& hand_over,
                                       const Epoch& epoch) const {
  const Member* heir = membership_.find(hand_over.name);
  if (!heir || heir->session != leaver.session) return "it was lost";
  if (heir->leaving || heir->has_notice()) return "it is leaving too";
  if (!epoch.planner().goes_on()) return "the epoch is about to end";
  const std::string& name = epoch.roster().topology()->replica_of(hand_over.heir.node).name;
  if (!keeps_machines(with_heir(epoch.roster().names(), name, heir->name()), epoch))
    return "too few machines would be left";
  if (services_.loop.now() - leaver.worked_at > longest_idle_heir) return "it makes no progress";
  return hand_over.failure;
}

const Member* Departures::find_heir(const Member& leaver, const Epoch& epoch,
                                    std::span<const std::string> candidates) const {
  if (!leaver.leaving || !epoch.reached_step() || !epoch.planner().goes_on() ||
      !epoch.saves().affords_unnamed() || epoch.saves().awaits_room())
    return nullptr;
  // The heir does not gain while the save is planned, stored and restored.
  if (!ends_in_time(leaver, epoch, 2 * (planned_steps(epoch) + steps_for_restore) + steps_for_removal))
    return nullptr;
  const auto budget_of = [](const Member& member) {
    return static_cast<double>(memory_budget(member.status().memory_limit_bytes()));
  };
  const double needed =
      std::min(budget_of(leaver), static_cast<double>(leaver.status().memory_bytes()) / comfortable_fill);
  const Member* found = nullptr;
  for (const std::string& name : candidates) {
    const Member& heir = *membership_.find(name);
    // With half of the threads or fewer it could never catch up.
    if (reserved_.contains(name) || failed_sessions_.contains(heir.session) || heir.has_notice() ||
        budget_of(heir) < needed || 2 * heir.status().threads() <= leaver.status().threads() ||
        !keeps_machines(with_heir(epoch.roster().names(), leaver.name(), name), epoch))
      continue;
    if (!found || (heir.latest.loaded_run() == leaver.latest.loaded_run() &&
                   found->latest.loaded_run() != leaver.latest.loaded_run()))
      found = &heir;
  }
  return found;
}

/// Whether the copies of a save could be on those nodes.
bool Departures::keeps_machines(const std::vector<std::string>& names, const Epoch& epoch) const {
  const Redundancy redundancy = epoch.saves().redundancy();
  std::set<std::string_view> machines;
  for (const std::string& name : names) {
    if (machines.size() < redundancy.copies) machines.insert(membership_.find(name)->status().machine());
  }
  return redundancy.share_machines || machines.size() >= redundancy.copies;
}

Departures::Way Departures::way_without_heir(const Member& member, const RunMetadata& run,
                                             const Epoch& epoch) const {
  // No save helps while a saved step is being recomputed, or the others lack the memory. A glide waits for
  // that.
  if (!member.leaving || !epoch.reached_step() || epoch.reached_step() < last_saved_step(run) ||
      epoch.memory_bytes() > comfortable_fill * room_bytes_of(membership_))
    return Way::glide;
  if (member.name() == services_.name && may_resign(member, epoch)) return Way::resign;
  const double steps = steps_left_of_glide(epoch, member.name());
  if (awaits_replacement(member) && ends_in_time(member, epoch, steps, time_to_act)) return Way::waiting;
  return member.name() != services_.name && ends_in_time(member, epoch, steps) ? Way::glide : Way::save;
}

/// The successor needs the time for a save at least. Another node's deadline might pass during the election.
bool Departures::may_resign(const Member& coordinator, const Epoch& epoch) const {
  const bool is_settled = services_.loop.now() >= unsettled_until_;
  const auto stands_in_way = [&](const std::string& name) {
    const Member& node = *membership_.find(name);
    return (is_settled && !node.latest.is_adoptable()) || (node.last_call && &node != &coordinator);
  };
  const double steps = (epoch.can_be_adopted() ? 1 : 2) * (planned_steps(epoch) + steps_for_restore);
  return epoch.planner().goes_on() && membership_.others_can_lead() &&
         ends_in_time(coordinator, epoch, steps, time_to_pass_role) &&
         std::ranges::none_of(epoch.roster().names(), stands_in_way);
}

bool Departures::are_adoptable(const Epoch& epoch) const {
  const auto is_adoptable = [this](const std::string& name) {
    const Member* node = membership_.find(name);
    return node != nullptr && node->latest.is_adoptable();
  };
  return epoch.can_be_adopted() && std::ranges::all_of(epoch.roster().names(), is_adoptable);
}

bool Departures::is_to_resign() const {
  const auto self = leavers_.find(services_.name);
  return self != leavers_.end() && self->second.way == Way::resign;
}

/// The node steps on meanwhile, so the wait costs the run nothing.
bool Departures::awaits_replacement(const Member& member) const {
  // An epoch that adopts the steppers begins as soon as those are heard, and a spare may be heard later.
  if (membership_.since_opening() < heartbeat_interval(membership_.members().size()) + 1s) return true;
  if (!member.last_call) return false;
  const Duration half = *member.deadline - *member.last_call, notice_at = *member.last_call - half;
  const Duration wait = std::min(2 * half / 5, longest_wait_for_replacement);
  return services_.loop.now() < notice_at + wait;
}

bool Departures::ends_in_time(const Member& member, const Epoch& epoch, double steps, Duration slack) const {
  if (!member.last_call) return true;
  const RunAheadWindow& window = epoch.planner().window();
  const double seconds = steps * std::max(window.step_seconds(), seconds_of(window.time_between_steps()));
  return seconds < seconds_of(*member.last_call + (*member.deadline - *member.last_call) / 2 -
                              services_.loop.now() - slack);
}

bool Departures::is_ready(const Member& member, const Leaver& leaver, const HandOver& hand_over,
                          const Epoch& epoch) const {
  if (hand_over.lag_steps <= small_lag) return true;
  const Duration now = services_.loop.now(), step_time = epoch.planner().window().time_between_steps();
  // An heir that lacks a peer's frames does not gain either. If it took over, its failure would cost a
  // rollback.
  if (now - leaver.stepped_at > std::max(time_to_act, steps_to_stand_still * step_time)) return false;
  return now - leaver.gained_at > std::max(time_to_gain, steps_to_gain * step_time) ||
         !ends_in_time(member, epoch, steps_left_of(hand_over, epoch), time_to_act);
}

std::optional<std::vector<std::string>> Departures::names_with_heirs(const Epoch& epoch) {
  std::optional<std::vector<std::string>> names;
  for (const auto& [name, leaver] : leavers_) {
    const HandOver* hand_over =
        leaver.way == Way::heir ? epoch.roster().hand_overs().find(leaver.heir) : nullptr;
    if (!hand_over || leaver.least_lag == UINT64_MAX || !epoch.can_take_over(*hand_over)) continue;
    if (!is_ready(*membership_.find(name), leaver, *hand_over, epoch)) continue;
    std::vector<std::string> next = with_heir(names.value_or(epoch.roster().names()), name, hand_over->name);
    if (!keeps_machines(next, epoch)) continue;
    services_.log("node {} takes over from node {}, and is {} steps behind", hand_over->name, name,
                  hand_over->lag_steps);
    names = std::move(next);
  }
  return names;
}

bool Departures::needs_save(const Member& leaver, const Epoch& epoch) const {
  const auto found = leavers_.find(leaver.name());
  const bool is_known = found != leavers_.end();
  if (is_known && found->second.way == Way::resign) return false;
  // The coordinator's successor begins on the members that are there by then.
  if (leaver.name() == services_.name)
    return leaver.last_call ? !is_known || found->second.way != Way::waiting : membership_.settled();
  // Once a plan has removed the node, no halt could come sooner.
  if (!leaver.last_call || !epoch.roster().topology()->find(leaver.name())) return false;
  if (is_known && found->second.way == Way::save) return true;
  if (services_.loop.now() < *leaver.last_call) return false;
  if (!is_known || found->second.way == Way::waiting) return true;
  if (found->second.way == Way::glide)
    return !epoch.plans_no_space_for(leaver.name()) ||
           !ends_in_time(leaver, epoch, steps_left_of_glide(epoch, leaver.name()));
  const HandOver* hand_over = epoch.roster().hand_overs().find(found->second.heir);
  return !hand_over || found->second.least_lag == UINT64_MAX ||
         !ends_in_time(leaver, epoch, steps_left_of(*hand_over, epoch));
}

}  // namespace halo
