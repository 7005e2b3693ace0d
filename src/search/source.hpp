// What one block, or one peer's ghosts, shows of a state to the searches of the blocks round it.
//
// When a kind is sorted, and at each renewal between sorts, each agent's position becomes its anchor. The
// agent is anchored for as long as it stays within a skin of there and keeps its extent. From then on it is
// fast, as newborns are. Indices and pairs of anchored agents can be kept until anchors are next set; fast
// agents are searched afresh.
//
// Once too many are fast, the source gives up, and all of the kind are fast. If that came early, it sets no
// anchors for a while. No result depends on any of this.
//
// It has two generations: state t + 1 may be written while other threads read state t.
#pragma once

#include <vector>

#include "search/rules.hpp"
#include "search/slot_list.hpp"

namespace halo {

class SearchSource {
 public:
  /// One kind in one state.
  struct Shown {
    uint64_t anchoring =
        0;  ///< names the setting of its anchors, also once it has given up; 0 if none were set
    uint64_t anchored_in = 0;  ///< the state of that
    /// Those that were anchored then, or null if all are fast. Only their marks tell which still are.
    const SlotList* anchored = nullptr;
    SlotList fast;
    size_t count = 0;
    uint32_t end_slot = 0;  ///< past all slots in its lists
    Array<PageSlots> pages;
  };

  explicit SearchSource(const SearchRules& rules);
  SearchSource(SearchSource&&) = default;

  /// All its agents are in `box`.
  void begin(uint64_t state, const Box& box);
  /// Sets a kind's anchors anew. Call it after `begin` if the kind's slots were renumbered. It is implied if
  /// the state does not follow the last, or if a renewal is due. If it comes early again and again, and
  /// `may_pause`, no anchors are set for a while.
  void restart(uint32_t kind, bool may_pause = true);
  /// Takes each shown agent once, and writes the marks of its position in `now`. Those must be 0, or copied
  /// from `before`, which is the column of the last state. Pass null for that if the slots are new and were
  /// not marked as vacant there. A page may come several times.
  void add(uint32_t kind, const detail::Crowd& now, const void* before, const PageSlots& page);
  void end();
  /// Its own block has found that keeping does not pay. The kind is all fast after the next `end`.
  void give_up(uint32_t kind) { kinds_[kind].is_unwanted = true; }

  const Shown& shown(uint64_t state, uint32_t kind) const { return kinds_[kind].shown[state % 2]; }
  const SlotList& members(uint64_t state, uint32_t subpopulation) const {
    return members_[subpopulation][state % 2];
  }
  /// How many are fast in the last state; 0 if it has no anchors, since a renewal would not help.
  size_t fast(uint32_t kind) const;
  /// How many have turned fast in each state, of late.
  double turning_fast(uint32_t kind) const { return kinds_[kind].turning_fast; }
  size_t bytes() const;

 private:
  struct Kind {
    std::array<Shown, 2> shown;
    std::array<SlotList, 2> anchored;  ///< the other generation may still use one
    Marking::Anchors anchors = Marking::Anchors::none;
    bool has_marks = false;  ///< so that they must be written, or cleared
    bool gives_up = false;   ///< in the next state
    bool is_unwanted = false;
    uint64_t pause = 0, paused_until = 0;
    double turning_fast = 0;
  };

  Shown& current(uint32_t kind) { return kinds_[kind].shown[state_ % 2]; }
  Box inner_box(double width) const;
  bool is_renewal_due(uint32_t kind) const;
  void note_lifetime(Kind& kind, const Shown& last, uint64_t worthwhile) const;

  const SearchRules& rules_;
  uint64_t state_ = 0;
  bool has_begun_ = false;
  Box box_;
  std::vector<Kind> kinds_;
  std::vector<std::array<SlotList, 2>> members_;  ///< of each subpopulation
};

}  // namespace halo
