// Tells the nodes which files they may delete: those that neither the record nor anything here holds on to.
#pragma once

#include <map>

#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/roster.hpp"

namespace halo {

class GarbageCollector {
 public:
  GarbageCollector(const Services& services, const Registry& registry, Roster& roster);

  /// Keeps a save for a while although the record may cease to list it.
  void pin(const SaveId& save);
  /// Keeps a save that is not in the record, in place of the last such.
  void hold(std::optional<SaveId> save) { held_ = save; }
  /// The run's history is being recomputed, if `run` is not 0. Keeps that state of it, and all later ones.
  void hold_for_replay(uint64_t run, std::optional<SaveId> save);

  /// Gives the roster new orders for the nodes, if that is due.
  void keep_house();

 private:
  const Services& services_;
  const Registry& registry_;
  Roster& roster_;

  std::map<SaveId, Duration> pins_;
  std::optional<SaveId> held_;
  uint64_t replayed_run_ = 0;
  std::optional<SaveId> replayed_;
  std::optional<uint64_t> tidied_version_;
  Duration tidied_at_ = -tick_period;
};

}  // namespace halo
