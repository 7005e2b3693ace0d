#include "cluster/branch.hpp"

#include <algorithm>

#include "cluster/id_set.hpp"
#include "cluster/record.hpp"

namespace halo {
namespace {

/// Two branches of n epochs each then share one with a chance of n in 2^39.
constexpr uint64_t longest_leap = uint64_t{1} << 40;
/// A run that never gets anywhere must not fill the record. An epoch that is dropped only leaves files for
/// longer: until a later step is saved.
constexpr int most_listed_epochs = 64;

}  // namespace

void begin_branch(Record& record, std::mt19937_64& random) {
  record.set_branch(random() | 1);
  record.clear_next_run_id();
  for (const uint64_t id : record.uploads()) insert(*record.mutable_inherited_uploads(), id);
  // A piece's name has the run's id too, so a record that has never had a run needs no leap.
  if (!record.runs().empty() || record.epoch() != 0) leap_epochs(record, random);
}

void leap_epochs(Record& record, std::mt19937_64& random) {
  record.set_first_epoch(record.epoch() + 1 + random() % longest_leap);
}

bool covers(const VersionVector& versions, const VersionVector& other) {
  return std::ranges::all_of(other.changes(), [&](const auto& count) {
    const auto own = versions.changes().find(count.first);
    return own != versions.changes().end() && own->second >= count.second;
  });
}

void join(VersionVector& versions, const VersionVector& other) {
  for (const auto& [branch, changes] : other.changes()) {
    uint64_t& joined = (*versions.mutable_changes())[branch];
    joined = std::max(joined, changes);
  }
}

void count_change(const Record& record, RunRecord& run) {
  ++(*run.mutable_versions()->mutable_changes())[record.branch()];
}

VersionVector last_change(const Record& record, const RunRecord& run) {
  VersionVector change;
  (*change.mutable_changes())[record.branch()] = run.versions().changes().at(record.branch());
  return change;
}

void count_changes(const Record& before, Record& record) {
  for (RunRecord& run : *record.mutable_runs()) {
    const RunRecord* old = find_run(before, run.id());
    const bool is_uncounted = old == nullptr ? run.versions().changes().empty()
                                             : covers(old->versions(), run.versions()) &&
                                                   canonical_bytes(*old) != canonical_bytes(run);
    if (is_uncounted) count_change(record, run);
  }
}

void count_on_new_branch(const Record& before, Record& record) {
  for (RunRecord& run : *record.mutable_runs()) {
    const RunRecord* old = find_run(before, run.id());
    const VersionVector earlier = old != nullptr ? old->versions() : VersionVector();
    if (covers(earlier, run.versions())) continue;
    *run.mutable_versions() = earlier;
    covers(earlier, run.commanded_at()) ? count_change(record, run) : note_command(record, run);
    if (!covers(earlier, run.latest_at())) *run.mutable_latest_at() = last_change(record, run);
  }
}

void note_command(const Record& record, RunRecord& run) {
  count_change(record, run);
  *run.mutable_commanded_at() = run.versions();
}

void open_epoch(const Record& record, RunRecord& run) {
  close_epochs(run, record.first_epoch());
  run.add_open_epochs(record.epoch());
  if (run.open_epochs_size() > most_listed_epochs)
    run.mutable_open_epochs()->erase(run.open_epochs().begin());
}

void close_epochs(RunRecord& run, uint64_t first) {
  google::protobuf::RepeatedField<uint64_t> open;
  for (const uint64_t epoch : run.open_epochs())
    epoch < first ? open.Add(epoch) : insert(*run.mutable_closed_epochs(), epoch);
  run.mutable_open_epochs()->Swap(&open);
  while (run.closed_epochs().ranges_size() > most_listed_epochs)
    run.mutable_closed_epochs()->mutable_ranges()->DeleteSubrange(0, 1);
}

}  // namespace halo
