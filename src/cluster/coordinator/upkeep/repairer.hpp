// Has copies made again of the pieces that have too few. The nodes do the copying: see checkpoint/repair.hpp.
#pragma once

#include "cluster/coordinator/facts/custodian.hpp"

namespace halo {

class Repairer {
 public:
  Repairer(const Services& services, const Registry& registry, Roster& roster, Custodian& custodian);

  /// Whether the model and the history have as many copies as a saved step.
  /// If not, they are copied without the usual delay.
  bool insist_on_blobs(const RunRecord& run);

  /// Repairs wait while nodes are restoring, and are paced while they step.
  enum class Pace : uint8_t { paused, gentle, hurried };
  void advance(Pace pace);

 private:
  struct Shortfall {
    std::vector<Piece> pieces;
    Redundancy redundancy;
    std::vector<Piece> previous;  ///< the run's previous save, whose holders are to be avoided
  };

  std::pair<std::vector<Piece*>, unsigned> without_entries(RunFiles& files) const;
  std::optional<Shortfall> find_shortfall();
  void repair(Shortfall shortfall);
  void credit_new_copies(const std::vector<Piece>& before, std::vector<Piece>& after);

  const Services& services_;
  const Registry& registry_;
  Roster& roster_;
  Custodian& custodian_;

  uint64_t checked_version_ = 0;
  Duration next_check_{};
  bool confirming_ = false;
  bool urgent_ = false;
  size_t failed_repairs_ = 0;
  Vault::JobPtr repair_;
};

}  // namespace halo
