#include "step/block_set.hpp"

#include <algorithm>

namespace halo {
namespace {

/// The voxels get this much of a side more room than they need, so that a moving face seldom asks for more.
constexpr double spare_share = 0.04;

Box with_room_to_spare(const Domain& domain, const Box& box) {
  if (box.empty()) return box;
  return intersection({box.low - spare_share * box.size(), box.high + spare_share * box.size()},
                      domain.box());
}

void add_reader(const Domain& domain, BlockSet::Entry& seen, uint32_t reader, const Box& its_box) {
  const size_t place = seen.in_sight.size() % 64;
  seen.in_sight.push_back(reader);
  seen.boxes_in_sight.push_back(its_box);
  if (place == 0) seen.band_readers.emplace_back();
  const std::array ends{seen.block->box.low, seen.unseen.low, seen.unseen.high, seen.block->box.high};
  for (size_t axis = 0; axis < 3; ++axis) {
    for (size_t band = 0; band < 3; ++band) {
      if (domain.near_along(axis, {ends[band], ends[band + 1]}, its_box, domain.radius()))
        seen.band_readers.back()[axis][band] |= uint64_t{1} << place;
    }
  }
}

}  // namespace

BlockSet::BlockSet(const StepRules& rules, BlockPlan plan, const Box& span, const BlockSet* last)
    : domain_(rules.model->domain),
      plan_(std::move(plan)),
      next_serial_(last != nullptr ? last->next_serial_ : 0) {
  // Depth first, so that blocks that are stepped one after another are near each other.
  for (std::vector<BoxTree::Index> open{BoxTree::root}; !open.empty();) {
    const BoxTree::Index index = open.back();
    open.pop_back();
    const BoxTree::Branch branch = plan_.tree[index];
    if (!branch.leaf()) {
      open.insert(open.end(), {branch.lower + 1, branch.lower});
    } else if (branch.value != none) {
      plan_.tree.set(index, size());
      const uint32_t old = last != nullptr ? last->with_box(branch.box) : none;
      entries_.push_back(old != none
                             ? Entry{.block = (*last)[old].block, .extents = (*last)[old].extents}
                             : Entry{.block = std::make_shared<Block>(rules, branch.box, next_serial_++),
                                     .extents = rules.grids.extents_of(branch.box)});
    }
  }
  link(rules);
  if (last != nullptr) voxels_ = last->voxels_;
  if (!voxels_ || hull(voxels_->box(), span) != voxels_->box() || volume(voxels_->box()) > 2 * volume(span))
    voxels_ = std::make_shared<VoxelStore>(rules.grids, with_room_to_spare(domain_, span));
}

bool BlockSet::follows(const BlockPlan& plan) const {
  uint32_t blocks = 0;
  for (const BoxTree::Branch& branch : plan.tree.branches()) {
    if (!branch.leaf() || branch.value == none) continue;
    if (with_box(branch.box) == none) return false;
    ++blocks;
  }
  return blocks == size();
}

void BlockSet::link(const StepRules& rules) {
  for (uint32_t index = 0; index < size(); ++index) {
    Entry& entry = entries_[index];
    const Box& box = entry.block->box;
    const double margin = domain_.radius() + 4 * domain_.slack();
    entry.unseen = box;
    for (size_t axis = 0; axis < 3; ++axis) {
      if (domain_.is_open(box, axis, false)) entry.unseen.low[axis] += margin;
      if (domain_.is_open(box, axis, true)) entry.unseen.high[axis] -= margin;
    }
    for_each_near(box, rules.reach, [&](uint32_t other) {
      entry.near.push_back(other);
      const Box& reader = entries_[other].block->box;
      if (other != index && domain_.near(box, reader, domain_.radius()))
        add_reader(domain_, entry, other, reader);
    });
  }
}

Clump census_of(const StepRules& rules, const SlotStore::Access& access, const BlockPlan& plan,
                const Block& block, const Box& region, uint64_t state) {
  const size_t agents = block.agents();
  return {plan.is_overfull(rules, block.box, agents) ? block.occupied(access, state)
                                                     : intersection(block.box, region),
          static_cast<double>(agents), std::ranges::min(block.step_seconds)};
}

}  // namespace halo
