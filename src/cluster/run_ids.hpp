// A run's id names its files. Each attempt at a submission gets one of its own before it stores anything.
//
// In decimal an id is a serial number, three digits that are the same throughout one record, and three that
// depend on the definition. An id that has been given out, and is neither a run nor an upload of the record,
// is *retired*. It stays so in every later record, so its files may be deleted at any time. The record's
// three digits keep a node from taking the files of another cluster for retired ones.
#pragma once

#include "cluster/wire.pb.h"

namespace halo {

/// Gives out the next id, and lists it among the record's uploads. `random` is used for the first only.
uint64_t reserve_run_id(Record& record, uint64_t fingerprint, uint64_t random);

wire::RunIds run_ids_of(const Record& record);
bool is_retired(const wire::RunIds& ids, uint64_t run);

}  // namespace halo
