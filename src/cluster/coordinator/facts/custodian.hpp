// Knows where the copies are, has missing ones made again, and tells the nodes what they may delete.
//
// The record names pieces but no holders. Those come from the inventories of the nodes that are there, so
// an old or empty disk is believed about nothing, and a copy that comes back is used again.
#pragma once

#include <map>
#include <unordered_map>

#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/coordinator/facts/roster.hpp"

namespace halo {

class Custodian {
 public:
  Custodian(const Services& services, const Registry& registry, Roster& roster);

  /// Every member, as a place for copies.
  HoldersPtr holders() const;
  /// Fills in the piece's holders. Returns whether it has any.
  bool locate(Piece& piece);
  bool locate(Manifest& manifest);
  /// The run's files, with their holders.
  RunFiles files_of(const RunRecord& run);
  /// The fewest that any of the run's pieces has on members that are staying.
  CopyCount count(const RunRecord& run);
  /// Whether every piece that the node holds has enough copies elsewhere.
  bool can_spare(const std::string& node);

  /// Whether the model and the history have as many copies as a saved step.
  /// If not, they are copied without the usual delay.
  bool insist_on_blobs(const RunRecord& run);
  /// Whether the disks could take a save of which one copy is so large.
  bool has_room_for(uint64_t bytes, const Redundancy& redundancy) const;
  /// Whether the active run's next save may not fit, and some run's previous save could make way for it.
  /// Not while the run might have to fall back.
  bool previous_saves_are_in_the_way(const RunRecord& active);

  /// Words for the operator if no member has the run's model, or some piece of its imported state.
  std::string irreplaceable_loss(const RunRecord& run);

  /// Believes for a moment in copies that have just been synced, until the inventories show them.
  /// Then takes their holders off the pieces, as the record wants them.
  void credit(Piece& piece);
  void credit(std::vector<Piece>& pieces);
  /// For when a roll call has made the inventories fresh.
  void forget_credits() { credits_.clear(); }

  /// Keeps a save for a while although the record may cease to list it.
  void pin(const SaveId& save);
  /// Keeps a save that is not in the record, in place of the last such.
  void hold(std::optional<SaveId> save) { held_ = save; }
  /// The run's history is being recomputed, if `run` is not 0. Keeps that state of it, and all later ones.
  void hold_for_replay(uint64_t run, std::optional<SaveId> save);

  /// Repairs wait while nodes are restoring, and are paced while they step.
  enum class Pace : uint8_t { paused, gentle, hurried };
  void advance(Pace pace);
  bool is_repairing() const { return repair_ != nullptr; }

 private:
  struct Credit {
    std::vector<std::string> holders;
    Duration until{};
  };
  struct Shortfall {
    std::vector<Piece> pieces;
    Redundancy redundancy;
    std::vector<Piece> previous;  ///< the run's previous save, whose holders are to be avoided
  };

  void index_copies();
  CopyCount count(const Piece& piece) const;
  CopyCount room() const;
  std::optional<Shortfall> find_shortfall();
  void repair(Shortfall shortfall);
  void credit_new_copies(const std::vector<Piece>& before, std::vector<Piece>& after);
  void keep_house();

  const Services& services_;
  const Registry& registry_;
  Roster& roster_;

  std::unordered_map<std::string, std::vector<std::string>> copies_;  ///< holders, by name and seal
  uint64_t indexed_version_ = 0;
  std::map<std::string, Credit> credits_;

  std::map<SaveId, Duration> pins_;
  std::optional<SaveId> held_;
  uint64_t replayed_run_ = 0;
  std::optional<SaveId> replayed_;
  std::optional<uint64_t> tidied_version_;
  Duration tidied_at_ = -tick_period;

  uint64_t checked_version_ = 0;
  Duration next_check_{};
  bool confirming_ = false;
  bool urgent_ = false;
  size_t failed_repairs_ = 0;
  Vault::JobPtr repair_;
};

}  // namespace halo
