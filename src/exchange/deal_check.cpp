#include "exchange/deal_check.hpp"

#include "base/checksum.hpp"
#include "exchange/packed_migrants.hpp"

namespace halo {

/// Of one frame.
class DealCheck::Sums {
 public:
  Sums(const DealCheck& check, uint64_t state)
      : values(check.stand_ins_.size()),
        rules_(check.rules_),
        domain_(rules_.model->domain),
        stand_ins_(check.stand_ins_),
        before_(check.cast_.scene_before(state)),
        after_(check.cast_.scene(state)) {
    for (const NodeIndex node : stand_ins_) extents_.push_back(extents_of(rules_, after_.regions[node]));
  }

  /// The agents of one kind in `box`.
  void add_table(uint32_t kind, const Box& box, const SlotColumns& columns, std::span<const Slot> slots) {
    std::vector<const BoxTree::Branch*> leaves;
    after_.layout->tree.for_each_near(domain_, box, domain_.radius(), [&](const BoxTree::Branch& leaf) {
      if (sum_of(leaf.value) != nullptr) leaves.push_back(&leaf);
    });
    for (const Slot slot : leaves.empty() ? std::span<const Slot>() : slots) {
      const Vec3 at = columns.position(slot);
      std::optional<uint64_t> hash;
      for (const BoxTree::Branch* leaf : leaves) {
        if (!domain_.near(leaf->box, {at, at}, domain_.radius())) continue;
        if (!hash) hash = hash_of_ghost(kind, columns.ids[slot], at, columns.visible_at(slot));
        *sum_of(leaf->value) += *hash;
      }
    }
  }

  void add_loose_ghosts(uint32_t kind, ByteView rows) {
    const RowFormat& format = rules_.formats[kind];
    for_each_row(rows, format.ghost_bytes, [&](const std::byte* row) {
      const Vec3 at = format.ghost_position(row);
      add_near(at, domain_.radius(), hash_of_ghost(kind, load<Id>(row), at, row + format.visible_at));
    });
  }

  void add_migrants(uint32_t kind, ByteView rows) {
    const RowFormat& format = rules_.formats[kind];
    Bytes visible(format.visible_bytes);
    for_each_row(rows, format.migrant_bytes, [&](const std::byte* row) {
      const Vec3 at = RowFormat::migrant_position(row);
      const NodeIndex owner = after_.layout->owner(at);
      add_for(owner, hash_of(kind, {row, RowFormat::record_at + format.record_bytes}));
      if (!format.has_ghosts) return;
      rules_.model->rules->show(kind, row + RowFormat::record_at, 1, visible.data());
      add_near(at, domain_.radius(), hash_of_ghost(kind, load<Id>(row), at, visible.data()), owner);
    });
  }

  void add_agent_messages(ByteView rows) {
    const size_t row_bytes = rules_.model->world.agent_message_bytes();
    for_each_row(rows, row_bytes, [&](const std::byte* row) {
      const Vec3 place = load<AgentMessage>(row).place;
      const NodeIndex forwarder = before_.layout->owner(place);
      const uint64_t hash = checksum({row, row_bytes});
      add_for(forwarder, hash);
      add_near(place, rules_.near_move, hash, forwarder);
    });
  }

  void add_deposits(ByteView rows) {
    for_each_row(rows, sizeof(VoxelDeposit), [&](const std::byte* row) {
      const auto deposit = load<VoxelDeposit>(row);
      add_for_holders(rules_.grids.slot_of(deposit.grid), deposit.voxel, {row, sizeof deposit});
    });
  }

  /// `holder` is the region that the frame was made for.
  void add_voxels(const Box& owner, const Box& holder, ByteView bytes) {
    const std::vector<Extent> owned = extents_of(rules_, owner), held = extents_of(rules_, holder);
    Reader in(bytes);
    for (uint32_t slot = 0; slot < std::min(owned.size(), held.size()); ++slot) {
      for (const Overlap& overlap : held[slot].held_of(owned[slot]))
        for_each_voxel(overlap.owned,
                       [&](Voxel voxel) { add_for_holders(slot, voxel, in.take(sizeof(double))); });
    }
  }

  std::vector<uint64_t> values;

 private:
  uint64_t* sum_of(NodeIndex node) {
    const NodeIndex place = node - stand_ins_.front();
    return place < values.size() ? &values[place] : nullptr;
  }

  void add_for(NodeIndex node, uint64_t hash) {
    if (uint64_t* sum = sum_of(node)) *sum += hash;
  }

  void add_near(const Vec3& at, double reach, uint64_t hash, std::optional<NodeIndex> except = {}) {
    after_.layout->tree.for_each_near(domain_, {at, at}, reach, [&](const BoxTree::Branch& leaf) {
      if (leaf.value != except) add_for(leaf.value, hash);
    });
  }

  void add_for_holders(uint32_t slot, const Voxel& voxel, ByteView bytes) {
    for (size_t place = 0; place < values.size(); ++place) {
      if (slot < extents_[place].size() && extents_[place][slot].find(voxel))
        values[place] += hash_of(slot, bytes, voxel);
    }
  }

  uint64_t hash_of(uint32_t tag, ByteView bytes, const auto&... more) {
    text_.clear();
    (put(text_, more), ...);
    put(text_, tag);
    text_.append(bytes);
    return checksum(text_);
  }

  uint64_t hash_of_ghost(uint32_t kind, Id id, const Vec3& at, const std::byte* visible) {
    return hash_of(kind, {visible, rules_.formats[kind].visible_bytes}, id, at);
  }

  const StepRules& rules_;
  const Domain& domain_;
  const std::vector<NodeIndex>& stand_ins_;
  const Cast::Scene &before_, &after_;
  std::vector<std::vector<Extent>> extents_;  ///< of each stand-in
  Bytes text_;
};

DealCheck::DealCheck(const StepRules& rules, const Cast& cast)
    : rules_(rules),
      cast_(cast),
      stand_ins_(cast.is_stand_in(rules.self) ? std::vector{rules.self} : cast.stand_ins_of(rules.self)) {}

void DealCheck::add(ByteView frame, const SlotStore::Access& access, const GhostReceiver* ghosts) {
  const FrameHeader header = peek_frame(frame);
  const uint64_t state = header.step;
  if (!cast_.is_dealt(state) || !cast_.is_survivor(header.sender)) return;
  Sums sums(*this, state);
  if (ghosts != nullptr) {
    ghosts->for_each_table([&](uint32_t kind, const Box& block, std::span<const Slot> slots) {
      sums.add_table(kind, block, access.columns(kind, state), slots);
    });
  }
  const Cast::Scene& scene = cast_.scene(state);
  const Box& region = (cast_.is_stand_in(rules_.self) ? scene.regions : scene.run_regions)[rules_.self];
  for (const auto& [type, kind, key, bytes] : sections_of(frame, rules_.formats.size())) {
    if (type == SectionType::loose_ghosts) sums.add_loose_ghosts(kind, bytes);
    if (type == SectionType::migrants) sums.add_migrants(kind, bytes);
    if (type == SectionType::packed_migrants)
      sums.add_migrants(kind, unpack_migrants(*rules_.model, kind, bytes));
    if (type == SectionType::agent_messages) sums.add_agent_messages(bytes);
    if (type == SectionType::deposits) sums.add_deposits(bytes);
    if (type == SectionType::voxels)
      sums.add_voxels(cast_.scene_before(state).regions[header.sender], region, bytes);
  }
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t>& all = sums_.try_emplace(state, stand_ins_.size()).first->second;
  std::ranges::transform(all, sums.values, all.begin(), std::plus());
}

std::vector<uint64_t> DealCheck::take(uint64_t state) {
  const std::scoped_lock lock(mutex_);
  auto sums = sums_.extract(state);
  return sums ? std::move(sums.mapped()) : std::vector<uint64_t>(stand_ins_.size());
}

}  // namespace halo
