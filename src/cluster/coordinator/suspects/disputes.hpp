// Keeps the machines that may compute other bits from stepping.
//
// An heir computes a region a second time. If it gets other results than the node that had the region, the
// two are in *dispute*. Nothing shows which is wrong, and no later check would notice a wrong one that
// stepped on. So neither gets a part in any run until that one is forgotten, even if it is needed, and nor
// does any node on their machines. The run's metadata lists them, since they and the coordinator may restart.
#pragma once

#include "cluster/coordinator/facts/membership.hpp"
#include "cluster/coordinator/facts/registry.hpp"

namespace halo {

/// The run in which that node or its machine has been in dispute, or null.
const RunMetadata* dispute_of(const Metadata& metadata, const Member& member);
/// Words for the run's user. Empty if it has had no dispute.
std::string warning_of_disputes(const RunMetadata& run);

class Disputes {
 public:
  Disputes(Registry& registry, const Membership& membership) : registry_(registry), membership_(membership) {}

  /// Takes the dispute that the member reports, if it does. Returns whether the metadata lacks it.
  bool note(const Member& heir);
  /// Begins the change of the metadata, if one is due and the registry is idle.
  void store();

 private:
  Registry& registry_;
  const Membership& membership_;
  std::map<uint64_t, std::map<std::string, std::string>> unstored_;  ///< as in the metadata, by run
};

}  // namespace halo
