// Knows where the copies are. Repair and garbage collection are in ../upkeep.
//
// The record names pieces but no holders. Those come from the inventories of the nodes that are there, so
// an old or empty disk is believed about nothing, and a copy that comes back is used again.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/roster.hpp"

namespace halo {

class Custodian {
 public:
  Custodian(const Services& services, const Registry& registry, const Roster& roster);

  /// Every member, as a place for copies.
  HoldersPtr holders() const;
  /// Fills in the piece's holders. Returns whether it has any.
  bool locate(Piece& piece);
  bool locate(Manifest& manifest);
  /// The run's files, with their holders.
  RunFiles files_of(const RunRecord& run);
  /// The runs that have a save before their last, and could do without it.
  std::set<uint64_t> runs_with_spare_saves(uint64_t except_run = 0);
  /// The fewest that any of the run's pieces has. The copies that a draining member already had count, since
  /// it is not retired until they have been moved.
  CopyCount count(const RunRecord& run);
  /// On members that are staying.
  CopyCount count(const Piece& piece, bool with_draining = false) const;
  /// The most copies that a piece could have.
  CopyCount room() const;
  /// What a piece of the run must have, given that `room`.
  static Redundancy needed_for(const Piece& piece, const RunRecord& run, const CopyCount& room);
  /// Whether the member has a copy of the located piece, readable or not, or cannot tell.
  static bool may_have(const Member& member, const Piece& piece);
  /// Whether every piece that the node may have has enough copies elsewhere, by the inventories. A piece that
  /// has no readable copy anywhere is given up, if it can be recomputed.
  bool can_spare(const std::string& node);
  /// The name of a piece that cannot be recomputed, and has no copy but one which the member cannot read, or
  /// "".
  std::string unreadable_last_copy(const Member& member);

  /// If the located piece has no holder, the members whose damaged copies may together give a sound one.
  /// Failing that, one on shared storage, where the folder of a node that has gone may have the piece.
  std::vector<std::string> salvage_sources(const Piece& piece) const;
  /// The piece then has no such sources for a while.
  void note_failed_salvage(const Piece& piece);

  /// Whether the disks could take a save of which one copy is so large.
  /// The holders of `just_written` may not have told of the room that it takes.
  bool has_room_for(uint64_t bytes, const Redundancy& redundancy, std::span<const Piece> just_written = {});
  /// Whether no disk would take a further copy of the located piece, and some only for lack of room.
  bool lacks_room_for_copy(const Piece& piece, const Redundancy& redundancy) const;
  /// Whether the active run's next save may not fit, and some run's previous save could make way for it.
  /// Not while the run might have to fall back.
  bool previous_saves_are_in_the_way(const RunRecord& active);
  /// Whether runs that are not active have previous saves, and the disks could not take as much again beside
  /// two saves of which one copy is so large.
  bool earlier_runs_are_in_the_way(uint64_t save_bytes, const Redundancy& redundancy);
  /// Whether some member still lists a piece of an older save that the run no longer keeps.
  bool awaits_deletions(const RunRecord& run) const;
  /// The same for these saves.
  bool awaits_deletions(const std::set<SaveId>& saves) const;

  /// Words for the operator if no member has the run's model, or some piece of its imported state.
  std::string irreplaceable_loss(const RunRecord& run);

  /// Believes for a moment in copies that have just been synced, until the inventories show them.
  /// Then takes their holders off the pieces, as the record wants them. A holder that has joined since the
  /// copies were `ordered`, or joins again, may have another disk, and is believed only by its inventory.
  void credit(Piece& piece, Duration ordered);
  void credit(std::vector<Piece>& pieces, Duration ordered);
  /// For when a roll call has made the inventories fresh.
  void forget_credits();

  /// Rises whenever the holders of any piece may have changed.
  uint64_t version();
  /// For those who ask about the same pieces again and again. `has_copy` is as of the last `version`.
  static std::string key_of(const Piece& piece);
  bool has_copy(const std::string& key);

 private:
  struct Credit {
    std::map<std::string, uint64_t> holders;  ///< each with its Member::enrolment
    Duration until{};
  };

  void index_copies();
  /// Whether neither the last save nor the start is whole, so that the run's end hangs on its previous save.
  bool needs_previous_save(const RunRecord& run);

  const Services& services_;
  const Registry& registry_;
  const Roster& roster_;

  std::unordered_map<std::string, std::vector<std::string>> copies_;  ///< holders, by name and seal
  uint64_t indexed_version_ = 0;
  std::map<std::string, Credit> credits_;
  std::map<std::string, Duration> unsalvageable_until_;  ///< by name and seal
  uint64_t changes_ = 0;                                 ///< of those two
};

}  // namespace halo
