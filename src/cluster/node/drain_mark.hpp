// The file that keeps a node drained when it restarts. Whoever starts a node looks for it: see
// NodeOptions::is_drained.
//
// A drained node may be wiped at any time. So it must not be given copies or duties again merely because
// something has started it. Only wiping its folder, or removing the file, puts it back into service.
//
// After the file it writes a *receipt*, which names this drain and stays. A folder that has the receipt and
// not the file is one from which the operator has removed it, and not a disk that has gone back.
#pragma once

#include "cluster/services.hpp"
#include "platform/disk.hpp"

namespace halo {

/// Inside a node's data folder.
inline constexpr std::string_view drain_mark_path = "drained";
inline constexpr std::string_view drain_receipt_path = "last-drain";

class DrainMark {
 public:
  /// `receipt` is what the folder had when the node started.
  DrainMark(const Services& services, Disk& disk, std::string receipt)
      : services_(services), disk_(disk), receipt_(std::move(receipt)) {}

  /// Tries until it succeeds.
  void write(const std::string& receipt);
  /// Whether the file is synced, or the disk has refused it. A failing disk must not hold up its own drain.
  bool is_settled() const { return is_settled_; }
  /// Empty from `write` until both files are synced. See coordinator/upkeep/unmarked_drains.hpp.
  const std::string& receipt() const { return receipt_; }

 private:
  const Services& services_;
  Disk& disk_;
  std::string receipt_;
  bool is_settled_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
