#include "cluster/coordinator/epochs/worker_set_chooser.hpp"

#include "cluster/coordinator/epochs/clique.hpp"
#include "cluster/coordinator/epochs/model_supply.hpp"
#include "cluster/coordinator/suspects/disputes.hpp"
#include "cluster/memory.hpp"

namespace halo {
namespace {

constexpr Duration least_sound_age = 15s;

double budget_of(const Member* member) {
  return static_cast<double>(memory_budget(member->status().memory_limit_bytes()));
}

struct Cut {
  double least_budget = 0;  ///< smaller nodes are left out
  double room = 0;
};

/// Leaves out as few as gives the room that is needed, or else as gives the most.
Cut cut_for(const WorkerSet& worker_set, double room_needed) {
  std::vector<double> budgets(worker_set.nodes.size());
  std::ranges::transform(worker_set.nodes, budgets.begin(), budget_of);
  std::ranges::sort(budgets, std::greater());
  Cut best;
  for (size_t nodes = budgets.size(); nodes >= worker_set.redundancy.copies; --nodes) {
    const double room = static_cast<double>(nodes) * budgets[nodes - 1];
    if (room > best.room) best = {budgets[nodes - 1], room};
    if (best.room >= room_needed) break;
  }
  return best;
}

double room_of(const WorkerSet& worker_set) { return cut_for(worker_set, 0).room; }

/// Enough places for the copies come first, and then the memory.
Worth worth_of(const MemberSet& set, const std::vector<const Member*>& members, const Redundancy& wanted) {
  std::set<std::string_view> places;
  double budget = 0;
  for (size_t index = set.find_first(); index != MemberSet::npos; index = set.find_next(index)) {
    const Member& member = *members[index];
    if (places.size() < wanted.copies)
      places.insert(wanted.share_machines ? member.name() : member.status().machine());
    budget += budget_of(&member);
  }
  return {places.size(), budget};
}

}  // namespace

WorkerSet WorkerSetChooser::choose(const RunMetadata& run, bool with_draining) {
  with_draining_ = with_draining;
  reserves_ = {};
  review_nodes();
  const RunDefinition& definition = run.definition();
  if (std::exchange(membership_version_, membership_.version()) != membership_.version()) narrow();
  Reasons unable;
  for (const auto& [name, member] : membership_.members()) {
    if (const std::string failure = load_failure(member, run.id()); !failure.empty())
      unable[name] = "it " + failure;
    if (const RunMetadata* disputed = dispute_of(registry_.metadata(), member))
      unable[name] = fmt::format(
          "it may compute other bits than the others, so it gets no work until run {} is forgotten",
          disputed->id());
  }
  left_out_ = unable;
  WorkerSet able = without(unable, definition);
  if (!able.lack.empty() && !unable.empty()) {
    const auto& [name, reason] = *unable.begin();
    able.lack += fmt::format("; node {}{}", name, reason.substr(std::string_view("it").size()));
  }
  if (!able.lack.empty() || kinds_taken_back_ > 1) return able;

  Reasons unlinked = with_unlinked(unable, definition);
  WorkerSet linked = unlinked == unable ? able : without(unlinked, definition);
  if (!linked.lack.empty()) return able;
  left_out_ = std::move(unlinked);
  if (kinds_taken_back_ > 0) return linked;
  // A trial must be made even if sentenced nodes have to step for it, since they may have been misjudged.
  Reasons suspected = unable;
  for (const std::string& name : blame_.trial()) {
    if (membership_.find(name))
      suspected.try_emplace(name, "a fault keeps coming back, and the run is being tried without it");
  }
  Reasons unfit = with_spares(with_sentenced(suspected), places_of(run));
  for (std::vector<std::string>* names : {&reserves_.spares, &reserves_.suspects})
    std::erase_if(*names, [this](const std::string& name) { return left_out_.contains(name); });
  if (!blame_.trial().empty() && !without(unfit, definition).lack.empty()) unfit = std::move(suspected);
  unfit = unfit.size() == unable.size() ? left_out_ : with_unlinked(std::move(unfit), definition);
  return choose_among_linked(linked, std::move(unfit), definition);
}

/// A node with a new name may be one that has just failed, so it inherits those failures. It is rid of them
/// once it has lasted as a sound machine would: where machines come and go, all are young.
void WorkerSetChooser::review_nodes() {
  std::vector<Duration> ages;
  for (const auto& [name, member] : membership_.members()) ages.push_back(member.heard - member.arrived);
  const auto median = ages.begin() + std::ssize(ages) / 2;
  std::ranges::nth_element(ages, median);
  for (const auto& [name, member] : membership_.members()) {
    for (const std::string& predecessor : member.predecessors) suspects_.inherit(name, predecessor);
    if (member.heard - member.arrived > std::max(least_sound_age, *median / 3)) suspects_.disinherit(name);
    suspects_.restart_term({Suspect::node, name}, member.joined);
  }
}

WorkerSetChooser::Reasons WorkerSetChooser::with_sentenced(Reasons unfit) {
  Duration failing_nodes_heard = Duration::max();
  for (const auto& [name, member] : membership_.members()) {
    if (suspects_.remembers({Suspect::node, name}))
      failing_nodes_heard = std::min(failing_nodes_heard, member.heard);
  }
  for (const auto& [name, member] : membership_.members()) {
    // To a new coordinator all are strangers, but a process that has been in an epoch is not new.
    const bool is_new = member.is_stranger && member.latest.epoch() == 0 && !member.latest.has_last_part();
    if (is_new && member.arrived > failing_nodes_heard)
      unfit.try_emplace(name, "it is new, and a node that has failed before has not been heard since");
    if (!member.counts(with_draining_)) continue;
    if (suspects_.is_sentenced({Suspect::processor, name}))
      unfit.try_emplace(name, "it is so slow that it holds the others up; it gets work again when it is not");
    const auto term = suspects_.term_of({Suspect::node, name}, services_.loop.now());
    if (!term) continue;
    if (!unfit.contains(name) && suspects_.has_inherited(name)) reserves_.suspects.push_back(name);
    unfit.try_emplace(
        name, fmt::format("it or its links keep failing; it gets work again once it has lasted {:.0f} s",
                          seconds_of(*term)));
  }
  return unfit;
}

size_t WorkerSetChooser::places_of(const RunMetadata& run) const {
  const bool has_own = run.places() != 0 && run.phase() == RUN_ACTIVE;
  return has_own ? run.places() : registry_.metadata().epoch_nodes();
}

/// The spares that fall least short of the other nodes come first.
WorkerSetChooser::Reasons WorkerSetChooser::with_spares(Reasons unfit, size_t places) {
  std::vector<const Member*> spares;
  size_t nodes = 0;
  double threads = 1, budget = 1;
  for (const auto& [name, member] : membership_.members()) {
    if (member.leaving || unfit.contains(name)) continue;
    member.is_spare() ? spares.push_back(&member) : void(++nodes);
    if (member.is_spare()) continue;
    threads = std::max<double>(threads, member.status().threads());
    budget = std::max(budget, budget_of(&member));
  }
  std::ranges::stable_sort(spares, std::greater(), [&](const Member* spare) {
    return std::min({spare->status().threads() / threads, budget_of(spare) / budget, 1.0});
  });
  for (const Member* spare : spares) {
    if (nodes++ < places) continue;
    unfit[spare->name()] = "it is a spare; it gets work when another node leaves or is lost";
    reserves_.spares.push_back(spare->name());
  }
  return unfit;
}

/// `linked` is the worker set to fall back on, for which `left_out_` is set.
WorkerSet WorkerSetChooser::choose_among_linked(const WorkerSet& linked, Reasons unfit,
                                                const RunDefinition& definition) {
  const WorkerSet sound = unfit == left_out_ ? linked : without(unfit, definition);
  Cut cut = cut_for(sound, room_needed_);
  const Cut of_linked = cut_for(linked, room_needed_);
  if (!sound.lack.empty() || cut.room < std::min(room_needed_, of_linked.room)) {
    cut = of_linked;
    unfit = left_out_;
  }

  for (const auto& [name, member] : membership_.members()) {
    if (member.counts(with_draining_) && budget_of(&member) < cut.least_budget)
      unfit.try_emplace(name, "it has too little memory for its share of this run");
  }
  WorkerSet worker_set = unfit == left_out_ ? linked : without(unfit, definition);
  if (!worker_set.lack.empty()) return linked;
  left_out_ = std::move(unfit);
  return worker_set;
}

WorkerSet WorkerSetChooser::without(const Reasons& left_out, const RunDefinition& definition) const {
  return worker_set_without(
      membership_, definition, [&](const std::string& node) { return left_out.contains(node); },
      with_draining_);
}

/// Every node must reach the coordinator too, whether or not that one steps.
WorkerSetChooser::Reasons WorkerSetChooser::with_unlinked(Reasons left_out, const RunDefinition& definition) {
  if (!links_.is_any_broken()) return left_out;
  const std::vector<MemberSet>& broken = links_.broken();
  std::vector<const Member*> members;
  MemberSet candidates, coordinator;
  for (const auto& [name, member] : membership_.members()) {
    members.push_back(&member);
    candidates.push_back(member.counts(with_draining_) && !left_out.contains(name));
    coordinator.push_back(name == services_.name);
  }
  const Redundancy wanted = redundancy_of(definition, candidates.count());
  const MemberSet chosen =
      best_clique(coordinator.any() ? candidates - broken[coordinator.find_first()] : candidates, broken,
                  [&](const MemberSet& set) { return worth_of(set, members, wanted); });
  for (size_t index = 0; index < members.size(); ++index) {
    const size_t peer = (broken[index] & (chosen | coordinator)).find_first();
    if (candidates[index] && peer != MemberSet::npos) {
      left_out[members[index]->name()] =
          fmt::format("it and node {} cannot reach each other, or lately could not", members[peer]->name());
    }
  }
  return left_out;
}

bool WorkerSetChooser::has_broken_link(const WorkerSet& worker_set) {
  if (!links_.is_any_broken()) return false;
  const std::vector<MemberSet>& broken = links_.broken();
  MemberSet nodes(broken.size());
  for (const Member* member : worker_set.nodes) nodes.set(links_.index_of(*member));
  if (const Member* self = membership_.find(services_.name)) nodes.set(links_.index_of(*self));
  return std::ranges::any_of(worker_set.nodes, [&](const Member* member) {
    return nodes.intersects(broken[links_.index_of(*member)]);
  });
}

bool WorkerSetChooser::widen() {
  if (left_out_.empty() || kinds_taken_back_ > 1) return false;
  ++kinds_taken_back_;
  return true;
}

std::string WorkerSetChooser::why_left_out(const std::string& node) const {
  const auto found = left_out_.find(node);
  return found == left_out_.end() ? "" : found->second;
}

void WorkerSetChooser::expect_equal_boxes(const Ownership& old) {
  for (const uint64_t bytes : old.memory_bytes())
    room_needed_ = std::max(room_needed_, static_cast<double>(bytes) * old.memory_bytes_size());
}

void WorkerSetChooser::note_launch(const WorkerSet& worker_set) {
  room_launched_ = room_of(worker_set);
  for (const Member* member : worker_set.nodes) {
    suspects_.note_use({Suspect::node, member->name()}, services_.loop.now());
    membership_.note_work(member->name());
  }
}

bool WorkerSetChooser::note_shortage(const RunMetadata& run) {
  constexpr double least_gain = 1.1;
  room_needed_ = std::max(room_needed_, least_gain * room_launched_);
  return room_of(choose(run, with_draining_)) > room_launched_;
}

void WorkerSetChooser::forget_run() {
  room_needed_ = 0;
  narrow();
  left_out_.clear();
  reserves_ = {};
}

}  // namespace halo
