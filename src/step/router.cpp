#include "step/router.hpp"

namespace halo {

Router::Router(const StepRules& rules)
    : rules_(rules), domain_(rules.model->domain), letter_bytes_(rules.model->world.letter_bytes()) {}

void Router::aim(const BlockSet& blocks, uint64_t state, const std::vector<bool>* open) {
  blocks_ = &blocks;
  parity_ = state % 2;
  open_ = open;
}

void Router::with_arrivals(uint32_t index, const auto& add) {
  if (open_ != nullptr && !(*open_)[index]) return;
  Block& block = *(*blocks_)[index].block;
  std::unique_lock lock(block.arrivals_mutex, std::defer_lock);
  if (rules_.threads > 1) lock.lock();
  add(block.arrivals[parity_]);
}

const std::byte* Router::ghost_of(uint32_t kind, Id id, Vec3 position, const void* record) {
  const RowFormat& format = rules_.formats[kind];
  visible_.resize(format.visible_bytes);
  ghost_.resize(format.ghost_bytes);
  rules_.model->rules->show(kind, static_cast<const std::byte*>(record), 1, visible_.data());
  format.write_ghost(ghost_.data(), id, position, visible_.data());
  return ghost_.data();
}

void Router::add_migrant(uint32_t kind, Id id, Vec3 position, const void* record) {
  const RowFormat& format = rules_.formats[kind];
  const uint32_t home = blocks_->at(position);
  if (home == BlockSet::none || (open_ != nullptr && !(*open_)[home]))
    throw Corrupt("a migrant came to the wrong node");
  with_arrivals(home, [&](Arrivals& arrived) {
    format.write_migrant(arrived.kinds[kind].migrants.extend(format.migrant_bytes), id, position, record);
  });

  const BlockSet::Entry& entry = (*blocks_)[home];
  const uint32_t zone = 1U << entry.block->zones.at(position);
  if ((entry.read_zones & zone) == 0) return;
  const ByteView ghost(ghost_of(kind, id, position, record), format.ghost_bytes);
  for (const BlockSet::Reader& reader : entry.readers) {
    // A block that sees only another part of the zone need not be waiting for the one that sent this.
    if ((reader.zones & zone) != 0 &&
        domain_.near((*blocks_)[reader.index].block->box, {position, position}, domain_.radius()))
      with_arrivals(reader.index, [&](Arrivals& arrived) { arrived.kinds[kind].loose_ghosts.append(ghost); });
  }
}

void Router::add_ghost(uint32_t kind, const std::byte* row) {
  const RowFormat& format = rules_.formats[kind];
  const Vec3 at = format.ghost_position(row);
  if (!domain_.box().contains(at)) throw Corrupt("a ghost is outside the world");
  blocks_->for_each_near({at, at}, domain_.radius(), [&](uint32_t index) {
    with_arrivals(index, [&](Arrivals& arrived) {
      arrived.kinds[kind].loose_ghosts.append({row, format.ghost_bytes});
    });
  });
}

void Router::add_ghost_table(uint32_t kind, ByteView rows, std::span<const uint32_t> readers) {
  for (const uint32_t index : readers)
    with_arrivals(index, [&](Arrivals& arrived) { arrived.kinds[kind].remote_ghosts.push_back(rows); });
}

void Router::add_letter(const std::byte* row) {
  const Vec3 place = load<Letter>(row).place;
  const auto add = [&](uint32_t index) {
    with_arrivals(index, [&](Arrivals& arrived) { arrived.letters.append({row, letter_bytes_}); });
  };
  const BoxTree::Branch& leaf = blocks_->plan().tree.leaf_at(place);
  if (leaf.value == BlockSet::none) return blocks_->for_each_near({place, place}, rules_.near_move, add);
  const double margin = rules_.near_move + 2 * domain_.slack();
  bool deep_inside = true;
  for (size_t axis = 0; axis < 3; ++axis) {
    deep_inside &= domain_.size()[axis] == 0 ||
                   (place[axis] - leaf.box.low[axis] > margin && leaf.box.high[axis] - place[axis] > margin);
  }
  if (deep_inside) return add(leaf.value);
  for (const uint32_t index : (*blocks_)[leaf.value].near) {
    if (domain_.near((*blocks_)[index].block->box, {place, place}, rules_.near_move)) add(index);
  }
}

void Router::add_deposit(const VoxelDeposit& deposit, std::span<const uint32_t> candidates) {
  const uint32_t slot = rules_.grids.slot_of(deposit.grid);
  for (const uint32_t index : candidates) {
    if ((*blocks_)[index].extents[slot].find(deposit.voxel))
      with_arrivals(index, [&](Arrivals& arrived) { arrived.deposits.push_back(deposit); });
  }
}

}  // namespace halo
