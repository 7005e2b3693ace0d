#include "cluster/coordinator/upkeep/run_search.hpp"

#include <fmt/ranges.h>

#include "cluster/id_set.hpp"
#include "cluster/record.hpp"
#include "cluster/run_ids.hpp"

namespace halo {
namespace {

constexpr Duration asking_period = 1s;
constexpr size_t most_named_nodes = 20;

}  // namespace

RunSearch::RunSearch(const Services& services, Registry& registry, const Roster& roster, Keeper& keeper,
                     std::function<void()> changed)
    : services_(services),
      registry_(registry),
      roster_(roster),
      keeper_(keeper),
      changed_(std::move(changed)) {}

/// Before the founding there is no other branch, and a commit would found the cluster.
bool RunSearch::is_missing(uint64_t run) const {
  const Record& record = registry_.record();
  return (record.version() != 0 || services_.known.founded != 0) && run != 0 &&
         find_run(record, run) == nullptr && !contains(record.forgotten(), run) &&
         !contains(record.lost_runs(), run);
}

bool RunSearch::is_stray(uint64_t run) const {
  const Record& record = registry_.record();
  return is_missing(run) && !is_known(record, run) && !contains(record.inherited_uploads(), run);
}

/// Files of another branch come only with a node that joins.
void RunSearch::note(const Member& member) {
  if (member.enrolment <= latest_enrolment_) return;
  latest_enrolment_ = member.enrolment;
  const auto note_file = [this](const std::string& name) {
    if (const std::optional<SaveId> id = id_in_name(name); id && is_stray(id->run)) stray_.insert(id->run);
  };
  std::ranges::for_each(member.inventory.copies(), note_file, &wire::Heartbeat::Copy::name);
  std::ranges::for_each(member.inventory.unreadable(), note_file);
}

void RunSearch::hear_of(uint64_t run) {
  if (is_missing(run) && !registry_.record().missing_runs().contains(run)) told_.insert(run);
}

std::set<uint64_t> RunSearch::sought() const {
  std::set<uint64_t> runs = told_;
  for (const auto& [run, declaration] : registry_.record().missing_runs()) runs.insert(run);
  for (const uint64_t run : stray_) {
    if (is_stray(run)) runs.insert(run);
  }
  std::erase_if(runs, [this](uint64_t run) { return !is_missing(run); });
  return runs;
}

/// A keeper that lists no nodes has no other side, and takes no operator's word.
bool RunSearch::needs_operator(uint64_t run) const {
  if (!list_ || list_->nodes.empty()) return false;
  const auto& missing = registry_.record().missing_runs();
  return missing.contains(run) ? missing.at(run) == list_->declaration : told_.contains(run);
}

std::vector<Address> RunSearch::absent_nodes(bool departed_too) const {
  if (!list_) return {};
  const std::set<Address> departed(list_->departed.begin(), list_->departed.end());
  std::vector<Address> absent = list_->nodes;
  std::erase_if(absent, [&](const Address& node) {
    return roster_.at(node) != nullptr || (!departed_too && departed.contains(node));
  });
  return absent;
}

std::string RunSearch::obstacle() const {
  const std::set<uint64_t> runs = sought();
  if (runs.empty()) return "";
  const std::string lack =
      fmt::format("the record lacks run {}, so any answer might be stale", *runs.begin());
  const bool is_told = needs_operator(*runs.begin());
  std::vector<Address> absent = absent_nodes(/*departed_too=*/is_told);
  if (absent.empty() && (!is_told || !roster_.settled())) return lack;
  if (absent.empty())
    return lack + ". Start the machines that have it. If it is lost for good, give `halo cluster recover`";
  if (absent.size() > most_named_nodes) {
    absent.resize(most_named_nodes);
    absent.emplace_back("others");
  }
  return fmt::format(
      "{}. The run may be on {}. Bring them back, or mend the network. If they are gone for good, name them "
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

void RunSearch::advance() {
  const auto& missing = registry_.record().missing_runs();
  std::erase_if(told_, [&](uint64_t run) { return !is_missing(run) || missing.contains(run); });
  std::erase_if(stray_, [&](uint64_t run) { return !is_stray(run); });
  if (told_.empty() && stray_.empty() && missing.empty()) return list_.reset();
  ask_keepers();
  if (!list_ || !registry_.idle()) return;

  std::set<uint64_t> ended;
  if (roster_.settled() && absent_nodes(/*departed_too=*/false).empty()) ended = sought();
  std::erase_if(ended, [this](uint64_t run) { return needs_operator(run); });
  const auto is_settled = [this](const auto& entry) { return !is_missing(entry.first); };
  if (told_.empty() && ended.empty() && std::ranges::none_of(missing, is_settled)) return;
  for (const uint64_t run : told_) services_.log("a client knows of run {}, which the record lacks", run);
  registry_.change([&, declaration = list_->declaration](Record& record) {
    auto& noted = *record.mutable_missing_runs();
    for (const auto& entry : missing) {
      if (is_settled(entry)) noted.erase(entry.first);
    }
    for (const uint64_t run : told_) noted[run] = declaration;
    // Files alone are those of an upload whose fate another branch has decided.
    for (const uint64_t run : ended)
      insert(noted.erase(run) != 0 ? *record.mutable_lost_runs() : *record.mutable_inherited_uploads(), run);
  });
}

}  // namespace halo
