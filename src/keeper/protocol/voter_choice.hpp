// Which nodes the leader makes voters.
#pragma once

#include <optional>

#include "keeper/protocol/peer_tracker.hpp"

namespace halo::keeping {

/// Who should vote next. The restarted are seated anew, the lost and the leaving are dropped as long as
/// two remain, and others are added up to the limit. Voters share a machine only while there is no second
/// one, and those that span two machines always go on doing so. They are as even over the racks as the
/// machines allow, for which a live voter gives its seat up. None if the present voters stay.
std::optional<VoterIds> next_voters(const RegisterState& register_state, const PeerTracker& peers);

}  // namespace halo::keeping
