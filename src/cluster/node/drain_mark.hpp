// The file that keeps a node drained when it restarts. Whoever starts a node looks for it: see
// NodeOptions::is_drained.
//
// A drained node may be wiped at any time. So it must not be given copies or duties again merely because
// something has started it. Only wiping its folder, or removing the file, puts it back into service.
#pragma once

#include "cluster/services.hpp"
#include "platform/disk.hpp"

namespace halo {

/// Inside a node's data folder.
inline constexpr std::string_view drain_mark_path = "drained";

class DrainMark {
 public:
  DrainMark(const Services& services, Disk& disk) : services_(services), disk_(disk) {}

  /// Tries until it succeeds.
  void write();
  /// Whether the file is synced, or the disk has refused it. A failing disk must not hold up its own drain.
  bool is_settled() const { return is_settled_; }
  /// Until then the cluster must remember the drain: see coordinator/upkeep/unmarked_drains.hpp.
  bool is_synced() const { return is_synced_; }

 private:
  const Services& services_;
  Disk& disk_;
  bool is_settled_ = false;
  bool is_synced_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
