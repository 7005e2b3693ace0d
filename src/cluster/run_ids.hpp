// A run's id names its files. Each attempt at a submission gets one of its own before it stores anything.
//
// An id is first an *upload*, and then either a run or an *abandoned* upload. A run may later be *forgotten*.
// The metadata lists abandoned and forgotten ids for ever, and nodes delete a whole run's files only for
// those. Each timeline of the metadata counts ids from a random number of fifteen digits, so stale metadata
// does not give out an id again. Only the timeline that gave an id out may make a run of it or abandon it.
// That timeline may go on beside a later one, so nothing else keeps one from deleting what the other
// confirms.
#pragma once

#include "cluster/metadata.pb.h"

namespace halo {

/// Whether the metadata lists the id in any of these ways.
bool is_known(const Metadata& metadata, uint64_t id);

/// Gives out the next id, and lists it among the metadata's uploads. `random` is used for a timeline's first.
uint64_t reserve_run_id(Metadata& metadata, uint64_t random);

/// Whether this timeline gave the id out, and may still make a run of it.
bool is_own_upload(const Metadata& metadata, uint64_t id);

/// `id` must be one of the metadata's uploads. One that an earlier timeline began may have become a run on a
/// timeline that is not known here. It is only listed as *interrupted*, and its files stay.
void abandon_upload(Metadata& metadata, uint64_t id);

/// Abandons an upload of any timeline, which is known never to have been handed in.
void withdraw_upload(Metadata& metadata, uint64_t id);

/// Makes `run` the only latest run, in place of any upload or run with its id. `generation` is the store's.
/// The run also counts as later than those that lost metadata has made the latest in an earlier one.
void make_latest(Metadata& metadata, RunMetadata run, uint64_t generation);
/// Makes it active too.
void activate_run(Metadata& metadata, RunMetadata run, uint64_t generation = 0);

/// The metadata need not have the run.
void forget_run(Metadata& metadata, uint64_t id);

}  // namespace halo
