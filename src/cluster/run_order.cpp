#include "cluster/run_order.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/branch.hpp"
#include "cluster/record.hpp"

namespace halo {
namespace {

/// The lowest turns are dropped. Other runs have noted them, unless all those were forgotten or resumed
/// since.
constexpr size_t most_noted_branches = 16;
/// As many as 1c83617 lists.
constexpr uint64_t most_lately_forgotten = 32;

void join(VersionVector& turns, const VersionVector& more) {
  for (const auto& [branch, number] : more.changes()) {
    uint64_t& joined = (*turns.mutable_changes())[branch];
    joined = std::max(joined, number);
  }
}

void drop_lowest(VersionVector& turns) {
  std::vector<std::pair<uint64_t, uint64_t>> by_number;
  for (const auto& [branch, number] : turns.changes()) by_number.emplace_back(number, branch);
  std::ranges::sort(by_number, std::greater());
  for (size_t index = most_noted_branches; index < by_number.size(); ++index)
    turns.mutable_changes()->erase(by_number[index].second);
}

/// Nobody has begun or resumed it since the upgrade from a program that had no branches.
bool is_of_earlier_record(const RunRecord& run) {
  return run.activated_on() == 0 && earlier_version_of(run.versions()) != 0;
}

/// Such a program noted no turns. But two runs that none of its records has listed together have no order.
bool may_be_later_before_upgrade(const Record& record, const RunRecord& run, const RunRecord& last) {
  if (!is_of_earlier_record(last) || earlier_version_of(run.versions()) == 0) return false;
  const uint64_t version = earlier_version_of(run.versions()),
                 last_version = earlier_version_of(last.versions());
  if (version >= last_version) return version > last_version;
  // An upgrade that noted no `earlier_version` lets long forgotten runs return, also where nothing was lost.
  uint64_t forgotten = 0;
  for (const IdSet::Range& range : record.forgotten().ranges()) forgotten += range.last() - range.first() + 1;
  return record.earlier_version() != 0 || forgotten < most_lately_forgotten;
}

/// For programs that had branches but noted no turns. On one line of commits, no two runs that are both kept
/// have the same activation. So two that have were begun apart, and the last run followed only one of them.
uint64_t rival_without_turn(const Record& record) {
  const auto lacks_turn = [](const RunRecord& run) { return !run.has_turn() && run.activated_on() != 0; };
  const auto& runs = record.runs();
  const RunRecord& last = *runs.rbegin();
  if (!lacks_turn(last)) return 0;
  std::map<uint64_t, const RunRecord*> by_activation;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    if (!lacks_turn(*run)) continue;
    const RunRecord& twin = *by_activation.emplace(run->activation(), &*run).first->second;
    if (twin.activated_on() == run->activated_on()) continue;
    return &twin != &last && run->activated_on() == last.activated_on() ? twin.id() : run->id();
  }
  return 0;
}

uint64_t rival_of_last_run(const Record& record) {
  VersionVector noted;
  for (const RunRecord& run : record.runs()) join(noted, run.earlier_turns());
  const RunRecord& last = *record.runs().rbegin();
  const auto rival =
      std::find_if(record.runs().rbegin() + 1, record.runs().rend(), [&](const RunRecord& run) {
        return !covers(noted, run.turn()) || may_be_later_before_upgrade(record, run, last);
      });
  return rival == record.runs().rend() ? rival_without_turn(record) : rival->id();
}

}  // namespace

void take_turn(Record& record, RunRecord& run) {
  VersionVector& known = *record.mutable_turns();
  const auto note = [&](const RunRecord& one) {
    join(known, one.turn());
    join(known, one.earlier_turns());
  };
  for (const RunRecord& other : record.runs()) note(other);
  note(run);
  uint64_t number = 1;
  for (const auto& [branch, earlier] : known.changes()) number = std::max(number, earlier + 1);
  drop_lowest(known);
  VersionVector earlier = known;
  // The user's choice must settle every doubt, however low the turns of a run that has returned.
  VersionVector noted = known;
  for (const RunRecord& other : record.runs()) join(noted, other.earlier_turns());
  for (const RunRecord& other : record.runs()) {
    if (!covers(noted, other.turn())) join(earlier, other.turn());
  }
  *run.mutable_earlier_turns() = std::move(earlier);
  run.clear_turn();
  (*run.mutable_turn()->mutable_changes())[record.branch()] = number;
  join(known, run.turn());
}

void join_turns(RunRecord& run, const RunRecord& other) {
  if (other.has_turn()) join(*run.mutable_turn(), other.turn());
  if (other.has_earlier_turns()) join(*run.mutable_earlier_turns(), other.earlier_turns());
}

bool have_same_order(const Record& one, const Record& other) {
  return std::ranges::equal(one.runs(), other.runs(), [](const RunRecord& run, const RunRecord& same) {
    return run.id() == same.id() && canonical_bytes(run.turn()) == canonical_bytes(same.turn()) &&
           earlier_version_of(run.versions()) == earlier_version_of(same.versions());
  });
}

bool is_order_in_doubt(const Record& record) {
  const RunRecord* last = find_run(record);
  return last != nullptr && last->rival() != 0 && last->rival_is_of_repair();
}

void name_rival(Record& record) {
  if (record.runs().empty()) return;
  RunRecord& last = *record.mutable_runs()->rbegin();
  const uint64_t rival = rival_of_last_run(record);
  if (rival == last.rival() || (last.rival() != 0 && !last.rival_is_of_repair())) return;
  last.set_rival(rival);
  last.set_rival_is_of_repair(rival != 0);
  count_change(record, last);
}

std::string ask_which_run(uint64_t latest, uint64_t rival, bool is_of_repair) {
  if (!is_of_repair) return ask_which_run(latest, rival);
  return fmt::format(
      "the record was repaired, and nothing tells whether run {0} or run {1} came last, so either may be "
      "meant: give --run {0} or --run {1}, until a run is next submitted, or one at rest is resumed",
      latest, rival);
}

}  // namespace halo
