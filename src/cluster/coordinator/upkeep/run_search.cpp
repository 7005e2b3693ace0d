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

void RunSearch::hear(const wire::Request& request) {
  for (const uint64_t run : request.known_runs()) {
    if (is_missing(run) && !registry_.record().missing_runs().contains(run)) told_.insert(run);
  }
  if (request.generation() > registry_.generation())
    later_generation_ = std::max(later_generation_, request.generation());
}

bool RunSearch::seeks_generation() const {
  const Record& record = registry_.record();
  return std::max(later_generation_, record.later_generation()) > record.sought_generation();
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
  if (runs.empty() && !seeks_generation()) return "";
  const std::string lack = (runs.empty() ? "the cluster has gone on elsewhere"
                                         : fmt::format("the record lacks run {}", *runs.begin())) +
                           ", so any answer might be stale";
  const bool is_told = !runs.empty() && needs_operator(*runs.begin());
  std::vector<Address> absent = absent_nodes(/*departed_too=*/is_told);
  if (absent.empty() && (!is_told || !roster_.settled())) return lack;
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

void RunSearch::advance() {
  const auto& missing = registry_.record().missing_runs();
  std::erase_if(told_, [&](uint64_t run) { return !is_missing(run) || missing.contains(run); });
  std::erase_if(stray_, [&](uint64_t run) { return !is_stray(run); });
  if (told_.empty() && stray_.empty() && missing.empty() && !seeks_generation()) return list_.reset();
  ask_keepers();
  if (!list_ || !registry_.idle()) return;

  const bool all_are_heard = roster_.settled() && absent_nodes(/*departed_too=*/false).empty();
  std::set<uint64_t> ended = sought();
  std::erase_if(ended, [&](uint64_t run) { return !all_are_heard || needs_operator(run); });
  const auto is_settled = [this](const auto& entry) { return !is_missing(entry.first); };
  const bool has_news = !told_.empty() || later_generation_ > registry_.record().later_generation();
  const bool has_result =
      !ended.empty() || std::ranges::any_of(missing, is_settled) || (all_are_heard && seeks_generation());
  if (!has_news && !has_result) return;
  if (has_news) services_.log("a client knows of more than the record has");
  registry_.change([&, declaration = list_->declaration](Record& record) {
    record.set_later_generation(std::max(later_generation_, record.later_generation()));
    if (all_are_heard) record.set_sought_generation(record.later_generation());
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
