// Who has which part of the lost regions in each state of a replay (replay.hpp). The heirs and their
// stand-ins all work out the same. The survivors know nothing of it.
#pragma once

#include <memory>
#include <vector>

#include "agents/model.hpp"
#include "exchange/witness.hpp"
#include "space/layout_path.hpp"

namespace halo {

/// The solver's frames, and the counts that moves of any length need, cannot be dealt out.
bool can_be_replayed(const Model& model);

/// One lost node.
struct LostNode {
  NodeIndex node = 0;
  StepperId heir = 0;  ///< its stand-ins have the ids that follow
  /// Each stand-in has the part of the region that lies in its *cell*. Cells fill the world and never move,
  /// so whether a table of ghosts concerns a stand-in never changes.
  Layout cells;
  std::vector<Testimony> testimonies;  ///< by the survivors that have had frames from it
};

class Cast {
 public:
  struct Script {
    uint64_t saved_state = 0;
    uint64_t last_state = 0;  ///< that the stand-ins make. Every survivor has had its frames for that one
    bool has_introductions = false;  ///< the logs begin with the frames for the saved state itself
    std::vector<LostNode> lost;
  };
  /// The layouts of one state.
  struct Scene {
    std::shared_ptr<const Layout> layout;  ///< with the stand-ins as further nodes
    std::vector<Box> regions;              ///< by that
    std::vector<Box> run_regions;          ///< by the run's own layout
  };

  /// `layouts` are the run's, from the saved state to the last at least. Throws Corrupt.
  Cast(Script script, LayoutPath layouts);

  const Script& script() const { return script_; }
  const LayoutPath& layouts() const { return layouts_; }
  bool covers(uint64_t state) const { return state <= script_.last_state; }
  /// Equal scenes are the same object. For the state before the saved one, it is the saved one's.
  const Scene& scene(uint64_t state) const;
  const Scene& scene_before(uint64_t state) const { return scene(std::max<uint64_t>(state, 1) - 1); }

  bool is_stand_in(NodeIndex node) const { return node >= firsts_.front(); }
  bool is_survivor(NodeIndex node) const { return !is_stand_in(node) && find(node) == nullptr; }
  /// Whether the survivors' frames for that state come from their logs.
  bool is_dealt(uint64_t state) const {
    return covers(state) && (state > script_.saved_state || script_.has_introductions);
  }
  /// These take an heir's index, or a stand-in's.
  const LostNode& role_of(NodeIndex node) const;
  StepperId stepper_of(NodeIndex node) const;
  /// The indices of the role's stand-ins, in the order of its cells.
  std::vector<NodeIndex> stand_ins_of(NodeIndex node) const;
  /// Those within `reach` of the role's whole region. Each has logged a frame for that state.
  std::vector<NodeIndex> survivors_near(const Domain& domain, NodeIndex node, uint64_t state,
                                        double reach) const;

 private:
  const LostNode* find(NodeIndex node) const;
  size_t place_of(NodeIndex node) const;
  Scene scene_of(const Layout& run_layout, bool is_shared_out) const;

  Script script_;
  LayoutPath layouts_;
  std::vector<NodeIndex> firsts_;  ///< of each role's stand-ins, and then their end
  std::vector<std::shared_ptr<const Scene>> scenes_;
};

using CastPtr = std::shared_ptr<const Cast>;

}  // namespace halo
