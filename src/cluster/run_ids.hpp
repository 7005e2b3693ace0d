// A run's id names its files. Each attempt at a submission gets one of its own before it stores anything.
//
// An id is first an *upload*, and then either a run or an *abandoned* upload. A run may later be *forgotten*.
// The record lists abandoned and forgotten ids for ever, and nodes delete a whole run's files only for those.
// Each branch of the record counts ids from a random number of twelve digits, so a stale record does not
// give out an id again. Only the branch that gave an id out may make a run of it or abandon it. That branch
// may go on beside a later one, so nothing else keeps one from deleting what the other confirms.
#pragma once

#include "cluster/record.pb.h"

namespace halo {

/// Whether the record lists the id in any of these ways.
bool is_known(const Record& record, uint64_t id);

/// Gives out the next id, and lists it among the record's uploads. `random` is used for a branch's first.
uint64_t reserve_run_id(Record& record, uint64_t random);

/// Whether this branch gave the id out, and may still make a run of it.
bool is_own_upload(const Record& record, uint64_t id);

/// `id` must be one of the record's uploads. One that an earlier branch began may have become a run on a
/// branch that is not known here. It is only dropped from the list, so its files stay until an operator names
/// them.
void abandon_upload(Record& record, uint64_t id);

/// Abandons an upload of any branch, on its client's word that it has not handed it in, and never will.
void withdraw_upload(Record& record, uint64_t id);

/// Makes `run` the only latest run, in place of any upload or run with its id. `generation` is the store's.
/// The run also counts as later than those that a lost record has made the latest in an earlier one.
void make_latest(Record& record, RunRecord run, uint64_t generation);
/// Makes it active too.
void activate_run(Record& record, RunRecord run, uint64_t generation = 0);

/// The record need not have the run.
void forget_run(Record& record, uint64_t id);

}  // namespace halo
