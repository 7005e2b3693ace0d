// Keeps the commits that follow a stale record apart from the commits that were lost with the newer one.
//
// Within one generation of the store, commits form a single line. The record that a new generation starts
// from may be stale without anybody knowing, so it begins a new *branch*: a random name, and a random leap of
// the epochs and the run ids. A repair of the record begins one too. Two branches therefore share no name of
// a piece, and a run's version vector, which counts its changes on each branch, tells whether one state of
// the run descends from another.
#pragma once

#include <random>

#include "cluster/record.pb.h"

namespace halo {

void begin_branch(Record& record, std::mt19937_64& random);
/// Makes the next epoch higher than the record's by a random amount.
void leap_epochs(Record& record, std::mt19937_64& random);

/// Whether a run with `versions` is the same as one with `other`, or descends from it.
bool covers(const VersionVector& versions, const VersionVector& other);
/// Raises `versions` so that it covers `other`.
void join(VersionVector& versions, const VersionVector& other);

void count_change(const Record& record, RunRecord& run);
/// Only after `count_change`. The `versions` of exactly those states of the run that have that change cover
/// it.
VersionVector last_change(const Record& record, const RunRecord& run);
/// Counts a change for each run that differs from that in `before`, unless its version vector does already.
void count_changes(const Record& before, Record& record);

/// For an edit of `before` that was never secured, and is to be committed on a new branch. Another
/// coordinator may have used its counts on the old one for other changes, so they are made on the new one
/// instead.
void count_on_new_branch(const Record& before, Record& record);

/// The change that is being made to the run is a user's submit, stop or resume.
void note_command(const Record& record, RunRecord& run);

/// The record's latest epoch is this run's, and the run's earlier ones on this branch are over.
void open_epoch(const Record& record, RunRecord& run);
/// Names the unlisted saves of the run's epochs from `first` on as abandoned.
/// An epoch of an earlier branch may have confirmed saves that a stale record lacks. So `first` should be the
/// branch's first epoch, unless the disks need the room.
void close_epochs(RunRecord& run, uint64_t first);

}  // namespace halo
