// Tells whether the record's last run is known to be the one that a user has made the latest.
//
// Each time that a run is submitted, resumed or made the latest, it takes a *turn*: the next number on the
// record's branch. It also notes the turns that the record knew of. A turn that no run has noted is a last
// one. One line of commits has a single last turn. Two that went on apart have one each, and nothing orders
// those. The repair must still put one run last, but names the other as its rival, so commands must name
// their run.
#pragma once

#include <string>

#include "cluster/record.pb.h"

namespace halo {

void take_turn(Record& record, RunRecord& run);
/// For two histories of one run.
void join_turns(RunRecord& run, const RunRecord& other);

/// Whether both records list the same runs in the same order, with the same claims to be the latest.
bool have_same_order(const Record& one, const Record& other);
/// Whether the last run has a rival that `name_rival` has given it.
bool is_order_in_doubt(const Record& record);
/// Gives the last run a rival if another may be later, and takes it away if none may.
void name_rival(Record& record);

/// Why a command is refused that names no run while the latest has a rival.
std::string ask_which_run(uint64_t latest, uint64_t rival, bool is_of_repair);

}  // namespace halo
