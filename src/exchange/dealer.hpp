// Turns a survivor's frame for a lost node into one frame for each of that node's stand-ins (replay.hpp).
//
// It decodes no ghost: a table goes whole to each stand-in whose cell is in sight of the table's block. The
// stand-ins' answer rests on this, so all that it deals is checked by code of another kind (deal_check.hpp).
#pragma once

#include <map>
#include <optional>

#include "exchange/cast.hpp"
#include "step/step_rules.hpp"

namespace halo {

/// Serves one link.
class Dealer {
 public:
  /// `rules` are the heir's. Both must outlive this.
  Dealer(const StepRules& rules, const Cast& cast);

  /// Takes the link's frames in order, from a key frame on. Returns frames that have yet to be sealed, in the
  /// order of the cells. Throws Corrupt.
  std::vector<Bytes> deal(ByteView frame);

 private:
  /// What one stand-in gets of the frame that is being dealt.
  struct Hand {
    Box before, after;  ///< its region
    std::vector<Extent> extents;
    Bytes frame = new_frame();
    Bytes rows, ghosts;  ///< of the section that is being dealt
  };

  bool sees(const Hand& hand, const Vec3& at) const;
  void deal_table(const Section& section);
  void deal_voxels(const Section& section, const Box& owner, const Box& holder);
  void deal_migrants(uint32_t kind, ByteView rows);
  void deal_rows(const Section& section);
  void add_rows(SectionType type, uint32_t kind);

  const StepRules& rules_;
  const Domain& domain_;
  const Cast& cast_;
  const std::vector<NodeIndex> stand_ins_;
  const std::vector<Box> cells_;
  std::map<uint32_t, std::vector<size_t>> readers_;  ///< of each of the sender's blocks
  std::vector<Hand> hands_;
  std::optional<VoxelStore> voxels_;
};

}  // namespace halo
