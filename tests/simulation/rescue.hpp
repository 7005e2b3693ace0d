// Decides whether docs/faults.md lets a cluster wait for an operator, once one machine has been destroyed
// and all other faults are over. It does only in these cases, and the cluster must name that machine:
//   - the machine is a keeper, and the cluster had not yet been bootstrapped;
//   - it is one of two voters, because another fault had kept the third away;
//   - it is one of three, and another has restarted since it took its seat.
#pragma once

#include "cluster.hpp"
#include "keeper/protocol/register_state.hpp"

namespace halo::simulation {

/// What the machine would find of the keepers' state after a power cut.
keeping::Saved saved_by(sim::Machine& machine);

class Rescue {
 public:
  /// Listens to the keepers from now on. `others_were_away` is whether any other fault could have
  /// stopped a node, cut it off or harmed its disk.
  Rescue(Cluster& cluster, const sim::Machine& destroyed, const bool& others_were_away);

  bool is_due() const;

 private:
  bool is_asked_for() const;
  bool cannot_decide(const keeping::VoterIds& voters) const;

  Cluster& cluster_;
  const sim::Machine& destroyed_;
  const bool& others_were_away_;
  std::map<Address, uint64_t> incarnations_;  ///< as each last voted
};

}  // namespace halo::simulation
