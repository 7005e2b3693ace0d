// Has the copies read that are to stand in for those of a leaving node.
//
// A node lists a copy until it fails to read it, so an inventory may hide damage for a long time. A drained
// node may be wiped at once. So only copies that have been read in full during the drain count for it.
#pragma once

#include "cluster/coordinator/facts/custodian.hpp"

namespace halo {

class DrainCheck {
 public:
  DrainCheck(const Services& services, const Registry& registry, const Roster& roster, Custodian& custodian);

  /// Goes on with the reading for each leaving member that `is_ready`, which means that by the inventories
  /// it could go.
  void advance(const std::function<bool(const Member&)>& is_ready);
  /// Whether each piece that the member had when it was first ready has enough copies that have been read.
  bool passed(const Member& member);

 private:
  struct Leaver {
    std::map<std::string, std::set<std::string>> read_on;  ///< holders, by Custodian::key_of the piece
    Vault::JobPtr reading;
    Duration not_before{};
  };

  /// The leaver's pieces that lack copies which have been read, each with the holders that are yet to read.
  std::vector<Piece> unproven(const Leaver& leaver);
  void read(Leaver& leaver);

  const Services& services_;
  const Registry& registry_;
  const Roster& roster_;
  Custodian& custodian_;
  std::map<uint64_t, Leaver> leavers_;  ///< by Member::enrolment
  Duration next_look_{};
};

}  // namespace halo
