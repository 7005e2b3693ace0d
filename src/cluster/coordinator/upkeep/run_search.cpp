#include "cluster/coordinator/upkeep/run_search.hpp"

#include <fmt/ranges.h>

#include "cluster/id_set.hpp"
#include "cluster/metadata.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/orders.hpp"
#include "cluster/run_ids.hpp"

namespace halo {
namespace {

constexpr Duration asking_period = 1s;
constexpr size_t most_named_nodes = 20;

/// Whether both are one order, or `other` is a step that was told before `one` was given up.
bool covers(const ToldState& one, const ToldState& other) {
  return one.run() == other.run() && one.order().id() == other.order().id() && one.losses() >= other.losses();
}

bool implies(const ToldState& one, const ToldState& other) {
  return covers(one, other) && one.progress() >= other.progress();
}

bool accounts_for(const MissingState& noted, const ToldState& told) {
  return noted.is_lost() ? covers(noted.told(), told) : implies(noted.told(), told);
}

std::string words_for(const ToldState& told) {
  return told.has_order() ? fmt::format("a stop or resume of run {}", told.run())
                          : fmt::format("saved step {} of run {}", told.progress() - 1, told.run());
}

}  // namespace

RunSearch::RunSearch(const Services& services, Registry& registry, const Membership& membership,
                     Keeper& keeper, std::function<void()> changed)
    : services_(services),
      registry_(registry),
      membership_(membership),
      keeper_(keeper),
      changed_(std::move(changed)) {}

/// Before the bootstrap there is no other timeline, and a commit would found the cluster.
bool RunSearch::is_missing(uint64_t run) const {
  const Metadata& metadata = registry_.metadata();
  return (metadata.version() != 0 || services_.known.bootstrapped != 0) && run != 0 &&
         find_run(metadata, run) == nullptr && !contains(metadata.forgotten(), run) &&
         !contains(metadata.lost_runs(), run);
}

bool RunSearch::is_stray(uint64_t run) const {
  const Metadata& metadata = registry_.metadata();
  return is_missing(run) && !is_known(metadata, run) && !contains(metadata.inherited_uploads(), run);
}

/// A run that is missing altogether is sought as such.
bool RunSearch::lacks(const ToldState& told) const {
  const RunMetadata* run = told.run() == 0 ? nullptr : find_run(registry_.metadata(), told.run());
  if (run == nullptr) return false;
  if (!told.has_order()) return progress_of(run->has_last_told() ? run->last_told() : *run) < told.progress();
  return !has_obeyed(*run, told.order()) && !is_too_old(*run, told.order());
}

bool RunSearch::is_noted(const ToldState& told) const {
  return std::ranges::any_of(registry_.metadata().missing_states(),
                             [&](const MissingState& noted) { return accounts_for(noted, told); });
}

void RunSearch::note_confirmed(uint64_t run) {
  if (is_missing(run) && !registry_.metadata().missing_runs().contains(run) && told_.insert(run).second)
    heard_.clear();
}

void RunSearch::note_confirmed(const ToldState& told) {
  const auto implies_it = [&](const ToldState& other) { return implies(other, told); };
  if (!lacks(told) || std::ranges::any_of(told_states_, implies_it) || is_noted(told)) return;
  told_states_.push_back(told);
  heard_.clear();
}

/// Files of another timeline come only with a node that joins.
void RunSearch::note(const Member& member) {
  has_found_no_metadata_ |= registry_.metadata().version() == 0 && services_.known.bootstrapped != 0;
  if (member.session <= latest_session_) return;
  latest_session_ = member.session;
  const auto note_file = [this](const std::string& name) {
    const SaveId id = id_in_name(name).value_or(SaveId{});
    if (is_missing(id.run)) unjudged_[id.run] |= id.epoch != 0 || is_sketch(name);
  };
  std::ranges::for_each(member.inventory.copies(), note_file, &wire::Heartbeat::Copy::name);
  std::ranges::for_each(member.inventory.unreadable(), note_file);
}

/// An upload has no epoch and no sketch.
void RunSearch::judge_files() {
  for (const auto& [run, was_admitted] : std::exchange(unjudged_, {})) {
    if (was_admitted) {
      note_confirmed(run);
    } else if (is_stray(run) && stray_.insert(run).second) {
      heard_.clear();
    }
  }
}

void RunSearch::hear(const wire::Request& request) {
  judge_files();
  for (const uint64_t run : request.known_runs()) note_confirmed(run);
  for (const ToldState& told : request.states()) {
    ToldState step = told, order = told;
    step.clear_order();
    order.clear_progress();
    order.clear_losses();
    // The steps that followed a missing order return with it, or are given up with it.
    note_confirmed(told.order().id() != 0 && lacks(order) ? order : step);
  }
  if (request.generation() <= std::max(registry_.generation(), later_generation_)) return;
  later_generation_ = request.generation();
  if (later_generation_ > registry_.metadata().later_generation()) heard_.clear();
}

bool RunSearch::seeks_generation() const {
  const Metadata& metadata = registry_.metadata();
  return std::max(later_generation_, metadata.later_generation()) > metadata.sought_generation();
}

std::set<uint64_t> RunSearch::sought() const {
  std::set<uint64_t> runs = told_;
  for (const auto& [run, declaration] : registry_.metadata().missing_runs()) runs.insert(run);
  for (const uint64_t run : stray_) {
    if (is_stray(run)) runs.insert(run);
  }
  std::erase_if(runs, [this](uint64_t run) { return !is_missing(run); });
  return runs;
}

/// What the metadata is to list. A state that is new to it is missed under the keepers' present declaration,
/// unless it is only a later step than one that is missed already.
std::vector<MissingState> RunSearch::states_to_note(bool all_are_heard) const {
  const auto& noted = registry_.metadata().missing_states();
  std::vector<MissingState> states(noted.begin(), noted.end());
  for (const ToldState& told : told_states_) {
    const auto is_earlier = [&](const MissingState& state) {
      return !state.is_lost() && covers(state.told(), told) && covers(told, state.told());
    };
    const auto earlier = std::ranges::find_if(states, is_earlier);
    const uint64_t present = list_ ? list_->declaration : 0;
    const uint64_t declaration = earlier == states.end() ? present : earlier->declaration();
    std::erase_if(states, [&](const MissingState& state) { return implies(told, state.told()); });
    *states.emplace_back().mutable_told() = told;
    states.back().set_declaration(declaration);
  }
  // A step that was given up stays, since answers count those.
  std::erase_if(states, [this](const MissingState& state) {
    const ToldState& told = state.told();
    return state.is_lost() && !told.has_order() ? find_run(registry_.metadata(), told.run()) == nullptr
                                                : !lacks(told);
  });
  for (MissingState& state : states) {
    if (all_are_heard && !awaits_word_after(state.declaration())) state.set_is_lost(true);
  }
  return states;
}

std::vector<MissingState> RunSearch::sought_states() const {
  std::vector<MissingState> states = states_to_note(/*all_are_heard=*/false);
  std::erase_if(states, [](const MissingState& state) { return state.is_lost(); });
  return states;
}

/// A keeper that lists no nodes has no other side, and takes no operator's word.
bool RunSearch::awaits_word_after(uint64_t declaration) const {
  return list_ && !list_->nodes.empty() && declaration == list_->declaration;
}

bool RunSearch::needs_operator(uint64_t run) const {
  const auto& missing = registry_.metadata().missing_runs();
  if (missing.contains(run)) return awaits_word_after(missing.at(run));
  return list_ && told_.contains(run) && awaits_word_after(list_->declaration);
}

std::vector<Address> RunSearch::absent_nodes(bool departed_too) const {
  if (!list_) return {};
  const std::set<Address> departed(list_->departed.begin(), list_->departed.end());
  std::vector<Address> absent = list_->nodes;
  std::erase_if(absent, [&](const Address& node) {
    return membership_.at(node) != nullptr || heard_.contains(node) ||
           (!departed_too && departed.contains(node));
  });
  return absent;
}

std::set<uint64_t> RunSearch::runs_sought_in_vain(const ReplicaIndex& index) const {
  std::set<uint64_t> runs;
  if (!membership_.settled()) return runs;
  // Keepers that have lost their list of nodes know a machine that was named to `recover` only as departed.
  const auto is_here = [this](const Address& node) { return membership_.at(node) != nullptr; };
  if (has_found_no_metadata_ && list_ && absent_nodes(/*departed_too=*/true).empty() &&
      std::ranges::all_of(list_->departed, is_here))
    runs = sought();
  if (const IdSet& lost = registry_.metadata().lost_runs(); !lost.ranges().empty()) {
    for (const auto& [run, has_ended] : index.stored_runs()) {
      if (contains(lost, run) && find_run(registry_.metadata(), run) == nullptr) runs.insert(run);
    }
  }
  std::erase_if(runs, [this](uint64_t run) { return contains(registry_.metadata().forgotten(), run); });
  return runs;
}

std::string RunSearch::obstacle() const {
  const std::set<uint64_t> runs = sought();
  const std::vector<MissingState> states = sought_states();
  if (runs.empty() && states.empty() && !seeks_generation()) return "";
  std::string lack = "the cluster has gone on elsewhere";
  bool is_told = false;
  if (!runs.empty()) {
    lack = fmt::format("the metadata lacks run {}", *runs.begin());
    is_told = needs_operator(*runs.begin());
  } else if (!states.empty()) {
    lack = "the metadata lacks " + words_for(states.back().told());
    is_told = awaits_word_after(states.back().declaration());
  }
  lack += ", so any answer might be stale";
  std::vector<Address> absent = absent_nodes(/*departed_too=*/is_told);
  if (absent.empty() && (!is_told || !membership_.settled())) return lack;
  if (absent.empty())
    return lack + ". Start the machines that have it. If it is lost for good, give `halo cluster recover`";
  if (absent.size() > most_named_nodes) {
    absent.resize(most_named_nodes);
    absent.emplace_back("others");
  }
  return fmt::format(
      "{}. There is no word from {}. Bring them back, or mend the network. If they are gone for good, name "
      "them "
      "to "
      "`halo cluster recover`, even if that was done before",
      lack, fmt::join(absent, ", "));
}

void RunSearch::ask_keepers() {
  if (!ask_at_ || services_.loop.now() < *ask_at_) return;
  ask_at_.reset();
  keeper_.list_nodes(lifetime_.guard([this](std::optional<NodeList> list) {
    ask_at_ = services_.loop.now() + asking_period;
    list_ = std::move(list);
    changed_();
  }));
}

void RunSearch::ask_if_whole(bool departed_too, std::function<void(bool)> done) {
  keeper_.list_nodes(
      lifetime_.guard([this, departed_too, done = std::move(done)](const std::optional<NodeList>& list) {
        done(list && std::ranges::all_of(list->nodes, [&](const Address& node) {
               return membership_.at(node) != nullptr ||
                      (!departed_too && std::ranges::count(list->departed, node) > 0);
             }));
        changed_();
      }));
}

void RunSearch::advance() {
  judge_files();
  const auto& missing = registry_.metadata().missing_runs();
  std::erase_if(told_, [&](uint64_t run) { return !is_missing(run) || missing.contains(run); });
  std::erase_if(stray_, [&](uint64_t run) { return !is_stray(run); });
  const auto& missing_states = registry_.metadata().missing_states();
  std::erase_if(told_states_, [this](const ToldState& told) { return !lacks(told) || is_noted(told); });
  if (told_.empty() && stray_.empty() && missing.empty() && !seeks_generation() && told_states_.empty() &&
      std::ranges::all_of(missing_states, &MissingState::is_lost))
    return list_.reset();
  if (membership_.settled()) {
    for (const auto& [name, member] : membership_.members()) heard_.insert(member.address());
  }
  ask_keepers();
  if (!list_ || !registry_.idle()) return;

  const bool all_are_heard = membership_.settled() && absent_nodes(/*departed_too=*/false).empty();
  std::set<uint64_t> ended = sought();
  std::erase_if(ended, [&](uint64_t run) { return !all_are_heard || needs_operator(run); });
  const auto is_settled = [this](const auto& entry) { return !is_missing(entry.first); };
  const std::vector<MissingState> states = states_to_note(all_are_heard);
  const bool has_news =
      !told_.empty() || !told_states_.empty() || later_generation_ > registry_.metadata().later_generation();
  const bool has_result =
      !std::ranges::equal(states, missing_states, {}, &MissingState::is_lost, &MissingState::is_lost) ||
      !ended.empty() || std::ranges::any_of(missing, is_settled) || (all_are_heard && seeks_generation());
  if (!has_news && !has_result) return;
  const bool gives_up =
      all_are_heard && (!ended.empty() || std::ranges::any_of(states, &MissingState::is_lost));
  if (has_news) services_.log("a client or a node knows of more than the metadata has");
  registry_.change([&, declaration = list_->declaration](Metadata& metadata) {
    metadata.set_later_generation(std::max(later_generation_, metadata.later_generation()));
    // What is given up may be of a generation with this one's number, and must count as earlier if it
    // returns.
    if (gives_up)
      metadata.set_later_generation(std::max(registry_.generation(), metadata.later_generation()));
    if (all_are_heard) metadata.set_sought_generation(metadata.later_generation());
    metadata.mutable_missing_states()->Assign(states.begin(), states.end());
    auto& noted = *metadata.mutable_missing_runs();
    for (const auto& entry : missing) {
      if (is_settled(entry)) noted.erase(entry.first);
    }
    for (const uint64_t run : told_) noted[run] = declaration;
    // Files alone are those of an upload whose fate another timeline has decided.
    for (const uint64_t run : ended)
      insert(noted.erase(run) != 0 ? *metadata.mutable_lost_runs() : *metadata.mutable_inherited_uploads(),
             run);
  });
}

}  // namespace halo
