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
constexpr int most_lately_forgotten = 32;

/// Those programs' records form one line, on which their version tells the newer. But one that was rebuilt
/// before an upgrade was undone has counted from 1 again.
uint64_t version_on_earlier_line(const Record& record) {
  uint64_t known = record.earlier_version();
  for (const RunRecord& run : record.runs()) known = std::max(known, earlier_version_of(run.versions()));
  const uint64_t uncounted =
      std::max(record.version(), record.counted_version() + 1) - record.counted_version();
  return std::max(record.version(), known + uncounted);
}

void count_all_as_changed(Record& record) {
  const bool has_dropped_ids = record.lately_forgotten_size() >= most_lately_forgotten;
  const uint64_t version = version_on_earlier_line(record);
  if (has_dropped_ids) record.set_earlier_version(version);
  if (has_dropped_ids || record.branch() == 0) record.set_earlier_epoch(record.epoch());
  // They remove a run only to forget it, and list only the last 32.
  for (const uint64_t id : record.counted_runs()) {
    if (find_run(record, id) == nullptr) insert(*record.mutable_forgotten(), id);
  }
  note_counted(record);
  for (const uint64_t id : record.lately_forgotten()) insert(*record.mutable_forgotten(), id);
  record.clear_lately_forgotten();
  uint64_t activation = 0;
  for (RunRecord& run : *record.mutable_runs()) {
    (*run.mutable_versions()->mutable_changes())[0] = version;
    activation = std::max(activation + 1, run.activation());
    run.set_activation(activation);
    if (run.stepping() && std::ranges::count(run.open_epochs(), record.epoch()) == 0)
      run.add_open_epochs(record.epoch());
  }
}

}  // namespace

void count_earlier_changes(Record& record) {
  if (record.branch() == 0 || record.counted_version() < record.version()) count_all_as_changed(record);
  // Also for a record that was upgraded before there was such a list, or has been repaired since.
  for (const RunRecord& run : record.runs()) {
    if (earlier_version_of(run.versions()) != 0) insert(*record.mutable_earlier_runs(), run.id());
  }
}

uint64_t earlier_version_of(const VersionVector& versions) {
  return versions.changes().contains(0) ? versions.changes().at(0) : 0;
}

bool is_unchanged_since_upgrade(const VersionVector& versions) {
  return versions.changes().size() == 1 && versions.changes().contains(0);
}

void note_counted(Record& record) {
  record.set_counted_version(record.version());
  record.clear_counted_runs();
  for (const RunRecord& run : record.runs()) record.add_counted_runs(run.id());
}

void begin_branch(Record& record, std::mt19937_64& random) {
  count_earlier_changes(record);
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

void count_change(const Record& record, RunRecord& run) {
  ++(*run.mutable_versions()->mutable_changes())[record.branch()];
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
