#include "cluster/coordinator/upkeep/record_repairer.hpp"

#include "cluster/record_merge.hpp"

namespace halo {
namespace {

/// A node that restarts again and again keeps the roster from settling.
constexpr Duration longest_gathering = 10s;
constexpr Duration time_to_answer = 2s;

uint64_t size_of(const IdSet& set) {
  uint64_t size = 0;
  for (const IdSet::Range& range : set.ranges()) size += range.last() - range.first() + 1;
  return size;
}

/// An entry that descends from another has more.
uint64_t changes_in(const EntryHead& head) {
  uint64_t sum = 0;
  for (const auto& [branch, changes] : head.versions().changes()) sum += changes;
  return sum + size_of(head.forgotten());
}

}  // namespace

RecordRepairer::RecordRepairer(const Services& services, Registry& registry, const Roster& roster,
                               Custodian& custodian, const EntryReplicator& replicator)
    : services_(services),
      registry_(registry),
      roster_(roster),
      custodian_(custodian),
      replicator_(replicator) {}

bool RecordRepairer::is_wanted(const EntryHead& head) const {
  const auto [first, last] = refused_.equal_range(head.run());
  return replicator_.is_news(head) &&
         std::none_of(first, last, [&](const auto& refused) { return covers(refused.second, head); });
}

bool RecordRepairer::note(const Member& member) {
  const auto is_wanted_item = [this](const wire::EntryList::Item& item) { return is_wanted(item.head()); };
  return std::ranges::any_of(member.entries.items(), is_wanted_item) &&
         informed_.insert(member.name()).second;
}

void RecordRepairer::receive(Entry entry) {
  const uint64_t run = entry.head().run();
  if (asked_at_.erase(run) == 0) return;
  try {
    if (run != forgotten_list) run_in(entry);
    fetched_[run] = std::move(entry);
  } catch (const Corrupt& error) {
    refuse(entry, error.what());
  }
}

/// A record that may be stale is not used until the nodes that are running have had their say.
bool RecordRepairer::has_gathered() {
  if (!first_look_) first_look_ = services_.loop.now();
  if (services_.loop.now() - *first_look_ > longest_gathering || roster_.settled()) return true;
  if (registry_.may_be_stale()) return false;
  return registry_.record().version() != 0 || roster_.find(services_.name) != nullptr;
}

void RecordRepairer::advance(const std::function<void()>& before_commit) {
  if (!gathered_) gathered_ = has_gathered();
  if (!gathered_ || !registry_.idle()) return;
  if (!refused_.empty() && registry_.record().runs_size() < runs_at_refusal_) {
    refused_.clear();
    for (const auto& [name, member] : roster_.members()) note(member);
  }
  const std::map<uint64_t, Offer> offers = best_offers();
  if (offers.empty() || !fetch(offers)) return;
  std::vector<Entry> entries;
  entries.reserve(offers.size());
  for (const auto& [run, offer] : offers) entries.push_back(std::move(fetched_.at(run)));
  fetched_.clear();
  before_commit();
  commit(std::move(entries));
}

/// One for each run. If others do not descend from it or lead to it, they have their turn in a further
/// commit.
std::map<uint64_t, RecordRepairer::Offer> RecordRepairer::best_offers() {
  std::map<uint64_t, Offer> offers;
  for (const std::string& name : std::exchange(informed_, {})) {
    const Member* member = roster_.find(name);
    if (member == nullptr || !note(*member)) continue;
    for (const wire::EntryList::Item& item : member->entries.items()) {
      if (!is_wanted(item.head())) continue;
      Offer& best = offers[item.head().run()];
      if (best.head == nullptr || changes_in(item.head()) > changes_in(*best.head))
        best = {member, &item.head()};
    }
  }
  return offers;
}

/// Returns whether all have come.
bool RecordRepairer::fetch(const std::map<uint64_t, Offer>& offers) {
  const Duration now = services_.loop.now();
  bool complete = true;
  for (const auto& [run, offer] : offers) {
    if (fetched_.contains(run) && covers(fetched_.at(run).head(), *offer.head)) continue;
    complete = false;
    if (asked_at_.contains(run) && now - asked_at_.at(run) < time_to_answer) continue;
    asked_at_[run] = now;
    wire::FetchEntry request;
    request.set_run(run);
    wire::send(services_.network, offer.member->address(), std::move(request));
  }
  return complete;
}

void RecordRepairer::commit(std::vector<Entry> entries) {
  const auto merge = [&](Record& record) {
    merge_entries(
        record, entries, [this](Manifest save) { return custodian_.locate(save); }, services_.random);
  };
  while (!entries.empty() && !registry_.grow(merge, [this] { committing_ = false; })) {
    const auto largest =
        std::ranges::max_element(entries, {}, [](const Entry& one) { return one.run().size(); });
    refuse(*largest, "the record has no room for it: forget other runs");
    entries.erase(largest);
  }
  committing_ = !entries.empty();
  for (const Entry& entry : entries) {
    entry.head().run() == forgotten_list
        ? services_.log("the record is repaired from a list of forgotten runs and drained nodes")
        : services_.log("the record is repaired from an entry of run {}", entry.head().run());
  }
}

/// The nodes keep the entry and the run's files.
void RecordRepairer::refuse(const Entry& entry, std::string_view why) {
  spdlog::error("{}: cannot take in an entry of run {}: {}", services_.name, entry.head().run(), why);
  refused_.emplace(entry.head().run(), entry.head());
  runs_at_refusal_ = registry_.record().runs_size();
}

}  // namespace halo
