// The file that keeps a node drained when it restarts.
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
  /// Calls `found` if the file is there. That is before the disk ends any later operation, unless it fails.
  DrainMark(const Services& services, Disk& disk, Loop::Task found);

  /// Tries until it succeeds.
  void write();
  /// Whether the file is synced, or the disk has refused it. A failing disk must not hold up its own drain.
  bool is_settled() const { return is_settled_; }

 private:
  void look();

  const Services& services_;
  Disk& disk_;
  Loop::Task found_;
  bool is_settled_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
