// Keeps the commits that follow stale metadata apart from the commits that were lost with the newer one.
//
// Within one generation of the store, commits form a single line. The metadata that a new generation starts
// from may be stale without anybody knowing, so it begins a new *timeline*: a random name, and a random leap
// of the epochs and the run ids. A repair of the metadata begins one too. Two timelines therefore share no
// name of a shard, and a run's version vector, which counts its changes on each timeline, tells whether one
// state of the run descends from another.
#pragma once

#include <random>

#include "cluster/metadata.pb.h"

namespace halo {

void begin_timeline(Metadata& metadata, std::mt19937_64& random);
/// Makes the next epoch higher than the metadata's by a random amount.
void leap_epochs(Metadata& metadata, std::mt19937_64& random);

/// Whether a run with `versions` is the same as one with `other`, or descends from it.
bool covers(const VersionVector& versions, const VersionVector& other);
/// Raises `versions` so that it covers `other`.
void join(VersionVector& versions, const VersionVector& other);

void count_change(const Metadata& metadata, RunMetadata& run);
/// Only after `count_change`. The `versions` of exactly those states of the run that have that change cover
/// it.
VersionVector last_change(const Metadata& metadata, const RunMetadata& run);
/// Counts a change for each run that differs from that in `before`, unless its version vector does already.
void count_changes(const Metadata& before, Metadata& metadata);

/// For an edit of `before` that was never persisted, and is to be committed on a new timeline. Another
/// coordinator may have used its counts on the old one for other changes, so they are made on the new one
/// instead.
void count_on_new_timeline(const Metadata& before, Metadata& metadata);

/// The change that is being made to the run is a user's submit, stop or resume.
void note_command(const Metadata& metadata, RunMetadata& run);

/// The metadata's latest epoch is this run's, and the run's earlier ones on this timeline are over. If it
/// `goes_on` with their steppers, it may yet announce a save that they began, so they stay open.
void open_epoch(const Metadata& metadata, RunMetadata& run, bool goes_on = false);
/// Names the unlisted saves of the run's epochs from `first` on as abandoned. An epoch of an earlier timeline
/// may have confirmed saves that stale metadata lacks. So `first` should be the timeline's first epoch,
/// unless the disks need the room.
void close_epochs(RunMetadata& run, uint64_t first);

}  // namespace halo
