// Decides what follows when a node runs short of memory: another layout, or the end.
//
// A layout is at first a guess, since only the nodes see where the agents are. After a shortage, a *mapping*
// epoch has the nodes read the state without holding it (step/memory_map.hpp), and the next is laid out by
// that map. If a node overflowed before the state could be saved, the next epoch *pauses* at the step before:
// it saves, and is laid out anew. If a node overflows in an epoch's very first step, as when that takes most
// agents to one place, a second mapping epoch takes the step *dry*: it maps where migrants would land, and
// delivers none. The next epoch then changes to the layout of that map in that very step. So each try gets
// farther, or is one of a few that do not.
#pragma once

#include <optional>
#include <string>

#include "balance/loads.hpp"

namespace halo {

struct Shortage {
  enum class Kind : uint8_t {
    full,    ///< no other layout on these nodes would help
    passed,  ///< a later state was saved, from which another layout may go on
    stuck,   ///< in the epoch's first state or step, or where it is not known
  };
  Kind kind = Kind::stuck;
  std::string text;
  std::optional<uint64_t> pause_step;    ///< instead of the kind: a step before it, after the epoch's first
  std::optional<uint64_t> crowded_step;  ///< in which it came, if that was the first that the epoch took
};

class Shortages {
 public:
  void note(const Shortage& shortage);
  /// The last shortage is not to be the end, since the next epoch will have other nodes.
  void excuse() { is_exhausted_ = false; }
  /// A state was saved with no shortage.
  void note_fit();
  /// Of an epoch that began at `step`. If that state has been mapped, it is the map of the next.
  void note_map(uint64_t step, Loads map);
  /// `room_bytes` is the budget of all members, here and below.
  void note_launch(double room_bytes);

  /// Whether another epoch would be of no use.
  bool is_exhausted(double room_bytes) const { return is_exhausted_ && room_bytes <= launched_room_bytes_; }
  /// Whether an epoch that begins at `step` is to be laid out by a map.
  bool wants_map(uint64_t step) const { return wants_map_ || step == pause_step_; }
  /// Null if there is none of that step.
  const Loads* map_of(uint64_t step) const { return map_ && map_->first == step ? &map_->second : nullptr; }
  /// Whether the state after `step` needs a layout of its own.
  bool wants_next_map(uint64_t step) const { return step + 1 == crowded_step_; }
  /// Of the state after that of map_of(), or null.
  const Loads* next_map() const { return next_map_ ? &*next_map_ : nullptr; }
  /// A map knows nothing of ghosts, and what nodes measure includes spare room. So they take turns.
  bool trusts_measurements() const { return stuck_tries_ % 2 == 1; }
  std::optional<uint64_t> pause_after(uint64_t step) const {
    return step < pause_step_ ? pause_step_ : std::nullopt;
  }

 private:
  bool wants_map_ = false, is_exhausted_ = false;
  uint32_t stuck_tries_ = 0;
  double launched_room_bytes_ = 0;
  std::optional<uint64_t> pause_step_, crowded_step_;
  std::optional<std::pair<uint64_t, Loads>> map_;  ///< with its step
  std::optional<Loads> next_map_;
};

}  // namespace halo
