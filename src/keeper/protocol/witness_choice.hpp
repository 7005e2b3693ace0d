// Which nodes the steward makes witnesses.
#pragma once

#include "keeper/protocol/peers.hpp"

namespace halo::keeping {

/// Who should witness next. The restarted are seated anew, the lost and the leaving are dropped as long as
/// two remain, and others are added up to the limit. Witnesses share a machine only while there is no second
/// one, and those that span two machines always go on doing so.
Seats next_witnesses(const Record& record, const Peers& peers);

}  // namespace halo::keeping
