// Decides when a node that was set aside for its slow link may be trusted again.
//
// A narrow link answers quickly while it is idle, so neither round trips nor a speed test show that it is
// still slow. When the node's term is over it must therefore carry half as many bytes in a second as a node
// of the run sends (node/load_tester.hpp). If it cannot, it gets a term that is twice as long.
#pragma once

#include "cluster/coordinator/facts/membership.hpp"

namespace halo {

/// Orders the tests that are due, and judges those that have ended. `peers` are the nodes that step.
void review_slow_links(const Services& services, Membership& membership, std::span<const std::string> peers,
                       double halo_bytes_a_second);

}  // namespace halo
