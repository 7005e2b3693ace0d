#include "step/router.hpp"

#include <numeric>

#include "step/slices.hpp"

namespace halo {
namespace {

/// Of room in each table of rows that are held back.
constexpr size_t most_kept_route_bytes = size_t{64} << 10;

}  // namespace

Router::Router(const StepRules& rules)
    : rules_(rules),
      domain_(rules.model->domain),
      agent_message_bytes_(rules.model->world.agent_message_bytes()) {}

void Router::aim(const Transition& transition, uint64_t state, const SortedKinds& sorted,
                 const std::vector<bool>* open) {
  sorted_ = &sorted;
  blocks_ = transition.to.get();
  targets_ = transition.targets;
  parity_ = state % 2;
  open_ = open;
  place_in_held_.resize(blocks_->size(), 0);
}

void Router::with_arrivals(uint32_t index, const auto& add) {
  if (open_ != nullptr && !(*open_)[index]) return;
  Block& block = *(*blocks_)[index].block;
  std::unique_lock lock(block.mutex, std::defer_lock);
  if (rules_.threads > 1) lock.lock();
  add(block.arrivals[parity_]);
}

void Router::with_held_back(uint32_t index, const auto& add) {
  if (rules_.threads == 1) return with_arrivals(index, add);
  if (open_ != nullptr && !(*open_)[index]) return;
  uint32_t& place = place_in_held_[index];
  if (place >= held_blocks_.size() || held_blocks_[place] != index) {
    place = static_cast<uint32_t>(held_blocks_.size());
    if (place == held_.size()) held_.push_back({std::vector<Arrivals::Kind>(rules_.formats.size())});
    held_blocks_.push_back(index);
  }
  add(held_[place]);
}

void Router::flush() {
  const auto move = [](Bytes& rows, Bytes& to) {
    spend_rows(rows, 1, [&](ByteView some) { to.append(some); });
    rows.clear();
    if (rows.capacity() > most_kept_route_bytes) rows = {};
  };
  for (size_t place = 0; place < held_blocks_.size(); ++place) {
    Arrivals& held = held_[place];
    with_arrivals(held_blocks_[place], [&](Arrivals& arrived) {
      for (size_t kind = 0; kind < held.kinds.size(); ++kind) {
        move(held.kinds[kind].migrants, arrived.kinds[kind].migrants);
        move(held.kinds[kind].loose_ghosts, arrived.kinds[kind].loose_ghosts);
      }
      move(held.agent_messages, arrived.agent_messages);
      arrived.deposits.append(held.deposits);
      held.deposits.clear();
    });
  }
  held_blocks_.clear();
}

void Router::discard() {
  held_blocks_.clear();
  held_.clear();
}

const std::byte* Router::visible_of(uint32_t kind, const void* record) {
  visible_.resize(rules_.formats[kind].visible_bytes);
  rules_.model->rules->show(kind, static_cast<const std::byte*>(record), 1, visible_.data());
  return visible_.data();
}

const std::byte* Router::ghost_of(uint32_t kind, Id id, const Vec3& position, const void* record) {
  const RowFormat& format = rules_.formats[kind];
  ghost_.resize(format.ghost_bytes);
  format.write_ghost(ghost_.data(), id, position, visible_of(kind, record));
  return ghost_.data();
}

uint32_t Router::home_of(const Vec3& position) const {
  const uint32_t home = blocks_->at(position);
  if (home == BlockSet::none || (open_ != nullptr && !(*open_)[home]))
    throw Corrupt("a migrant came to the wrong node");
  return home;
}

void Router::for_each_reader(uint32_t home, const Vec3& position, const auto& visit) const {
  const BlockSet::Entry& entry = (*blocks_)[home];
  if (entry.unseen.contains(position)) return;
  const auto band = [&](size_t axis) {
    return size_t{position[axis] >= entry.unseen.low[axis]}
           << size_t{position[axis] >= entry.unseen.high[axis]};
  };
  for (size_t first = 0; first < entry.in_sight.size(); first += 64) {
    const auto& readers = entry.band_readers[first / 64];
    uint64_t candidates = readers[0][band(0)] & readers[1][band(1)] & readers[2][band(2)];
    for (; candidates != 0; candidates &= candidates - 1) {
      const size_t place = first + std::countr_zero(candidates);
      if (domain_.near(entry.boxes_in_sight[place], {position, position}, domain_.radius()))
        visit(entry.in_sight[place]);
    }
  }
}

void Router::add_migrant(uint32_t kind, Id id, const Vec3& position, const void* record) {
  const RowFormat& format = rules_.formats[kind];
  const uint32_t home = home_of(position);
  with_held_back(home, [&](Arrivals& arrived) {
    format.write_migrant(arrived.kinds[kind].migrants.extend(format.migrant_bytes), id, position, record);
  });
  if (!needs_loose_ghosts(kind, home)) return;
  const std::byte* visible = nullptr;
  for_each_reader(home, position, [&](uint32_t reader) {
    if (visible == nullptr) visible = visible_of(kind, record);
    with_held_back(reader, [&](Arrivals& arrived) {
      format.write_ghost(arrived.kinds[kind].loose_ghosts.extend(format.ghost_bytes), id, position, visible);
    });
  });
}

void Router::add_migrants(uint32_t kind, ByteView rows) {
  const RowFormat& format = rules_.formats[kind];
  to_homes_.clear();
  to_readers_.clear();
  ghosts_.clear();
  uint32_t ghosts = 0;
  for_each_row(rows, format.migrant_bytes, [&](const std::byte* row) {
    const Vec3 position = RowFormat::migrant_position(row);
    const uint32_t home = home_of(position);
    to_homes_.push_back({home, static_cast<uint32_t>(to_homes_.size())});
    if (!needs_loose_ghosts(kind, home)) return;
    const size_t before = to_readers_.size();
    for_each_reader(home, position, [&](uint32_t reader) { to_readers_.push_back({reader, ghosts}); });
    if (to_readers_.size() == before) return;
    ghosts_.append({ghost_of(kind, load<Id>(row), position, row + RowFormat::record_at), format.ghost_bytes});
    ++ghosts;
  });
  hand_out(to_homes_, rows.data(), format.migrant_bytes, kind, &Arrivals::Kind::migrants);
  hand_out(to_readers_, ghosts_.data(), format.ghost_bytes, kind, &Arrivals::Kind::loose_ghosts);
}

void Router::hand_out(std::span<const Addressed> addressed, const std::byte* rows, size_t row_bytes,
                      uint32_t kind, Bytes Arrivals::Kind::*table) {
  if (addressed.empty()) return;
  const uint32_t blocks = blocks_->size();
  ends_.assign(blocks, 0);
  for (const Addressed& one : addressed) ++ends_[one.block];
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
  rows_by_block_.resize(addressed.size());
  for (const Addressed& one : addressed) rows_by_block_[ends_[one.block]++] = one.row;
  // Threads begin at different blocks, and so do not queue behind each other.
  for (uint32_t turn = 0, index = addressed.front().block; turn < blocks; ++turn, ++index) {
    if (index == blocks) index = 0;
    const std::span own(rows_by_block_.data() + (index == 0 ? 0 : ends_[index - 1]),
                        rows_by_block_.data() + ends_[index]);
    if (own.empty()) continue;
    with_arrivals(index, [&](Arrivals& arrived) {
      std::byte* to = (arrived.kinds[kind].*table).extend(own.size() * row_bytes);
      for (const uint32_t row : own)
        std::memcpy(std::exchange(to, to + row_bytes), rows + row * row_bytes, row_bytes);
    });
  }
}

void Router::add_ghost(uint32_t kind, const std::byte* row) {
  const RowFormat& format = rules_.formats[kind];
  const Vec3 at = format.ghost_position(row);
  if (!domain_.box().contains(at)) throw Corrupt("a ghost is outside the world");
  blocks_->for_each_near({at, at}, domain_.radius(), [&](uint32_t index) {
    with_held_back(index, [&](Arrivals& arrived) {
      arrived.kinds[kind].loose_ghosts.append({row, format.ghost_bytes});
    });
  });
}

void Router::add_ghost_source(GhostSource source, std::span<const uint32_t> readers) {
  for (const uint32_t index : readers)
    with_arrivals(index, [&](Arrivals& arrived) { arrived.ghost_sources.push_back(source); });
}

void Router::add_agent_message(const std::byte* row) {
  const Vec3 place = load<AgentMessage>(row).place;
  const auto add = [&](uint32_t index) {
    with_held_back(index, [&](Arrivals& arrived) {
      arrived.agent_messages.append({row, agent_message_bytes_});
    });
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
      with_held_back(index, [&](Arrivals& arrived) { arrived.deposits.push_back(deposit); });
  }
}

}  // namespace halo
