// Whether the disks have room for a save, and which previous saves could make way for one.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

/// Whether neither the run's last save nor its start is whole, so that its end hangs on its previous save.
bool needs_previous_save(const RunMetadata& run, const std::function<bool(const SaveId&)>& is_whole);

/// Free, beyond the reserve.
uint64_t usable_disk_bytes(const Member& member);
uint64_t usable_disk_bytes(const Membership& membership);

struct DiskRoom {
  const Registry& registry;
  const Membership& membership;
  ReplicaIndex& index;

  /// The runs that have a save before their last, and could do without it.
  std::set<uint64_t> runs_with_previous_saves(uint64_t except_run = 0) const;
  /// Whether the disks could take a save of which one copy is so large.
  /// The replicas of `just_written` may not have told of the room that it takes.
  bool takes(uint64_t bytes, const Redundancy& redundancy, const SaveId& just_written = {}) const;
  /// Whether the active run's next save may not fit, and some run's previous save could make way for it.
  /// Not while the run might have to fall back.
  bool previous_saves_are_in_the_way(const RunMetadata& active) const;
  /// Whether runs that are not active have previous saves, and the disks could not take as much again beside
  /// two saves of which one copy is so large.
  bool earlier_runs_are_in_the_way(uint64_t save_bytes, const Redundancy& redundancy) const;
};

}  // namespace halo
