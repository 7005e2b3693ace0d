// The agents of one kind in one block: their slots, and the private columns that no other block reads.
#pragma once

#include "agents/chunk.hpp"
#include "step/slab_rows.hpp"
#include "step/slot_table.hpp"
#include "step/step_rules.hpp"

namespace halo {

class AgentTable : public SlotTable {
 public:
  AgentTable(const StepRules& rules, uint32_t kind);

  const RowFormat& format;

  /// What the plug-in writes, from the first slot of a page on.
  detail::Columns page_columns(const SlotColumns& columns, size_t page);
  /// Writes the records of `count` agents from `index` on, which must be in one page.
  void read_records(const SlotColumns& columns, size_t index, size_t count, std::byte* records) const;

  void append(SlotStore::Access& access, uint64_t state, Id id, Vec3 position, const std::byte* record);
  void append(SlotStore::Access& access, uint64_t state, const AgentColumns& agents, size_t first,
              size_t end);
  /// Adds rows of migrants, first in the vacant slots if it `refills`. Sets `indices` to where they went.
  /// The rows are then of no value.
  void add_rows(SlotStore::Access& access, uint64_t state, Bytes& rows, bool refills,
                Array<uint32_t>& indices);
  /// Of one agent, without its links.
  size_t private_bytes() const { return private_.cold.row_bytes() + private_.hot.row_bytes(); }
  /// Gives the system the memory of those, for the first `count` slots of a page, which must all be vacant.
  void discard_private(size_t first, size_t count);
  /// Appends copies of the agents of another table. Their links still lead where they did.
  void append_from(SlotStore::Access& access, uint64_t state, const AgentTable& other,
                   const Placement& placement);
  /// As SlotTable::reorder.
  void reorder(const SlotColumns& columns, const Placement& placement);
  /// As SlotTable::bring_home. The private columns follow, into this thread's arena.
  void bring_home(SlotStore::Access& access, uint64_t state) {
    if (SlotTable::bring_home(access, state)) private_ = PrivateColumns(private_);
  }
  /// Removes all agents, and frees their memory. Nobody else may be reading the table.
  void clear();

  std::span<const detail::LinkWord> links() const { return layout_.links; }
  uint32_t link_word(size_t index, size_t link) const {
    const size_t lane = index % detail::group_slots;
    return reinterpret_cast<const uint32_t*>(
        private_.links.row(index - lane))[link * detail::group_slots + lane];
  }
  /// Replaces the slot of each link of the agents from `first` on by change(index, word, kind, slot). For
  /// no_slot the link is forgotten, and the rule that next follows it searches by the id.
  void change_links(size_t first, const auto& change) {
    const size_t words = layout_.links.size();
    if (words == 0) return;
    for (size_t group = first - first % detail::group_slots; group < size(); group += detail::group_slots) {
      auto* const links = reinterpret_cast<uint32_t*>(private_.links.row(group));
      for (size_t word = 0; word < words; ++word) {
        const std::array kinds = layout_.links[word].kinds;
        for (size_t lane = first > group ? first - group : 0; lane < detail::group_slots; ++lane) {
          uint32_t& link = links[word * detail::group_slots + lane];
          if (link >= detail::unknown_link) continue;
          const Slot slot = change(group + lane, word, kinds[link >> detail::link_slot_bits],
                                   link & detail::link_slot_mask);
          link = slot == detail::no_slot ? detail::unknown_link : (link & ~detail::link_slot_mask) | slot;
        }
      }
    }
  }
  /// Whether a link can lead to an agent of that kind.
  bool links_to(uint32_t kind) const { return halo::links_to(layout_, kind); }

  size_t memory_bytes() const;

 private:
  /// By index. `hot` and `links` hold whole groups (halo/detail/abi.hpp).
  struct PrivateColumns {
    explicit PrivateColumns(const detail::SlotLayout& layout);

    void grow_to(size_t count);
    void shrink_to(size_t count);
    /// Copies the rows of `from`, which may be this.
    void take(const PrivateColumns& from, const Placement& placement);

    SlabRows cold, hot, links;
  };

  size_t extend(SlotStore::Access& access, size_t count);
  void add_some_rows(SlotStore::Access& access, uint64_t state, ByteView rows, bool refills,
                     Array<uint32_t>& indices);
  void set(const SlotColumns& columns, size_t index, Id id, const Vec3& position, const std::byte* record);

  const detail::Plugin& plugin_;
  const detail::SlotLayout& layout_;
  PrivateColumns private_;
};

}  // namespace halo
