// A kind whose rule runs on lanes: its columns, and the plan by which a step loads and stores them.
#pragma once

#include <memory>

#include "lanes/split_record.hpp"
#include "lanes/trace.hpp"

namespace halo::on_lanes {

/// What the rule needs in one step.
struct Plan {
  struct Follow {
    uint32_t line = 0, kind = 0;
    Moves moves;
  };

  Transfer own;
  std::vector<Follow> follows;
  uint32_t own_cells = 0;
  uint32_t linked_cells = 0;  ///< for each depth of `when`s, after the own
  uint32_t all_cells = 0;
  bool fits_lanes = true;
  bool reads_position = false;
};

class KindOnLanes {
 public:
  /// Null if the kind cannot go on lanes; if its rule is to blame, `obstacle` says why. Throws BadInput for a
  /// rule that would go wrong on them.
  static std::unique_ptr<const KindOnLanes> make(const detail::Plugin& rules, const World& world,
                                                 uint32_t kind, const WhileFrozen& while_frozen,
                                                 std::string& obstacle);

  detail::SlotLayout layout() const;
  void to_slot(const std::byte* record, const detail::Columns& columns, size_t slot) const;
  uint32_t& link_word(const detail::Columns& columns, size_t slot, size_t link) const {
    return columns.links[detail::grouped_index(slot, link, links.size())];
  }

  /// Valid until this thread's next call. A rule that reads the clock is traced, and so checked, in each
  /// step.
  const Plan& plan_for(const World& world, const detail::Batch& batch) const;

  const detail::Plugin& singly;
  const detail::lanes::Rule& rule;
  const CellMap map;
  const SplitRecord record;
  const std::vector<LinkField>
      links;  ///< those that have link words: each Link, and each Id that is usually followed
  const std::vector<detail::LinkWord> guesses;  ///< the link words that `singly` expects
  const uint64_t serial;                        ///< no other KindOnLanes of this process has it

 private:
  KindOnLanes(const detail::Plugin& rules, const World& world, uint32_t kind, CellMap cells,
              const Trace& usual);
  Plan plan(const World& world, const Trace& trace) const;

  std::optional<Plan> lasting_plan_;  ///< unless the rule reads the clock
};

}  // namespace halo::on_lanes
