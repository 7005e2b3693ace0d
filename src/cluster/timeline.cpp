#include "cluster/timeline.hpp"

#include <algorithm>

#include "cluster/id_set.hpp"
#include "cluster/metadata.hpp"

namespace halo {
namespace {

/// Two timelines of n epochs each then share one with a chance of n in 2^39.
constexpr uint64_t longest_leap = uint64_t{1} << 40;
/// A run that never gets anywhere must not fill the metadata. An epoch that is dropped only leaves files for
/// longer: until a later step is saved.
constexpr int most_listed_epochs = 64;

}  // namespace

void begin_timeline(Metadata& metadata, std::mt19937_64& random) {
  metadata.set_timeline(random() | 1);
  metadata.clear_next_run_id();
  for (const uint64_t id : metadata.uploads()) insert(*metadata.mutable_inherited_uploads(), id);
  // A shard's name has the run's id too, so metadata that has never had a run needs no leap.
  if (!metadata.runs().empty() || metadata.epoch() != 0) leap_epochs(metadata, random);
}

void leap_epochs(Metadata& metadata, std::mt19937_64& random) {
  metadata.set_first_epoch(metadata.epoch() + 1 + random() % longest_leap);
}

bool covers(const VersionVector& versions, const VersionVector& other) {
  return std::ranges::all_of(other.changes(), [&](const auto& count) {
    const auto own = versions.changes().find(count.first);
    return own != versions.changes().end() && own->second >= count.second;
  });
}

void join(VersionVector& versions, const VersionVector& other) {
  for (const auto& [timeline, changes] : other.changes()) {
    uint64_t& joined = (*versions.mutable_changes())[timeline];
    joined = std::max(joined, changes);
  }
}

void count_change(const Metadata& metadata, RunMetadata& run) {
  ++(*run.mutable_versions()->mutable_changes())[metadata.timeline()];
}

VersionVector last_change(const Metadata& metadata, const RunMetadata& run) {
  VersionVector change;
  (*change.mutable_changes())[metadata.timeline()] = run.versions().changes().at(metadata.timeline());
  return change;
}

void count_changes(const Metadata& before, Metadata& metadata) {
  for (RunMetadata& run : *metadata.mutable_runs()) {
    const RunMetadata* old = find_run(before, run.id());
    const bool is_uncounted = old == nullptr ? run.versions().changes().empty()
                                             : covers(old->versions(), run.versions()) &&
                                                   canonical_bytes(*old) != canonical_bytes(run);
    if (is_uncounted) count_change(metadata, run);
  }
}

void count_on_new_timeline(const Metadata& before, Metadata& metadata) {
  for (RunMetadata& run : *metadata.mutable_runs()) {
    const RunMetadata* old = find_run(before, run.id());
    const VersionVector earlier = old != nullptr ? old->versions() : VersionVector();
    if (covers(earlier, run.versions())) continue;
    *run.mutable_versions() = earlier;
    covers(earlier, run.commanded_at()) ? count_change(metadata, run) : note_command(metadata, run);
    if (!covers(earlier, run.latest_at())) *run.mutable_latest_at() = last_change(metadata, run);
  }
}

void note_command(const Metadata& metadata, RunMetadata& run) {
  count_change(metadata, run);
  *run.mutable_commanded_at() = run.versions();
}

void open_epoch(const Metadata& metadata, RunMetadata& run, bool goes_on) {
  if (!goes_on) close_epochs(run, metadata.first_epoch());
  run.add_open_epochs(metadata.epoch());
  if (run.open_epochs_size() > most_listed_epochs)
    run.mutable_open_epochs()->erase(run.open_epochs().begin());
}

void close_epochs(RunMetadata& run, uint64_t first) {
  google::protobuf::RepeatedField<uint64_t> open;
  for (const uint64_t epoch : run.open_epochs())
    epoch < first ? open.Add(epoch) : insert(*run.mutable_closed_epochs(), epoch);
  run.mutable_open_epochs()->Swap(&open);
  while (run.closed_epochs().ranges_size() > most_listed_epochs)
    run.mutable_closed_epochs()->mutable_ranges()->DeleteSubrange(0, 1);
}

}  // namespace halo
