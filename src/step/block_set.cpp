#include "step/block_set.hpp"

#include <algorithm>
#include <bit>

namespace halo {
namespace {

/// The voxels get this much of a side more room than they need, so that a moving face seldom asks for more.
constexpr double spare_share = 0.04;

Box with_room_to_spare(const Domain& domain, const Box& box) {
  if (box.empty()) return box;
  return intersection({box.low - spare_share * box.size(), box.high + spare_share * box.size()},
                      domain.box());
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
      entries_.push_back(
          old != none ? Entry{.block = (*last)[old].block, .extents = (*last)[old].extents}
                      : Entry{.block = std::make_shared<Block>(*rules.model, branch.box, next_serial_++),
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
    Block& block = *entry.block;
    for_each_near(block.box, rules.reach, [&](uint32_t other) {
      entry.near.push_back(other);
      uint32_t zones =
          other == index ? 0 : block.zones.seen_from(domain_, block.box, entries_[other].block->box);
      if (zones != 0) entry.readers.push_back({other, zones});
      entry.read_zones |= zones;
      for (; zones != 0; zones &= zones - 1) {
        const auto zone = static_cast<uint32_t>(std::countr_zero(zones));
        entries_[other].near_boundary_layers.push_back({&block, zone});
        ++entry.zone_readers[zone];
      }
    });
  }
}

Clump census_of(const StepRules& rules, const BlockPlan& plan, const Block& block, const Box& region) {
  const size_t agents = block.agents();
  return {plan.is_overfull(rules, block.box, agents) ? block.occupied() : intersection(block.box, region),
          static_cast<double>(agents), std::ranges::min(block.step_seconds)};
}

void inherit(Block& heir, std::span<const Block* const> ancestors) {
  for (const Block* ancestor : ancestors) {
    size_t taken = 0;
    for (size_t kind = 0; kind < heir.kinds.size(); ++kind) {
      const Block::Kind& from = ancestor->kinds[kind];
      const size_t count = heir.kinds[kind].agents.append_inside(from.agents, heir.box);
      if (count != 0) heir.kinds[kind].unsorted += from.unsorted * count / from.agents.size();
      taken += count;
    }
    const double share = static_cast<double>(taken + 1) / static_cast<double>(ancestor->agents() + 1);
    heir.seconds += share * ancestor->seconds;
    for (double& seconds : heir.step_seconds) seconds += share * std::ranges::min(ancestor->step_seconds);
    heir.pairs += share * ancestor->pairs;
    heir.work_done += share * ancestor->work_done;
    // By space, since most of the agents may just have left.
    const double of_space = Clump{ancestor->box}.share_in(heir.box);
    heir.moved_bytes += static_cast<size_t>(of_space * static_cast<double>(ancestor->moved_bytes));
    heir.most_moved_bytes += static_cast<size_t>(of_space * static_cast<double>(ancestor->most_moved_bytes));
    heir.has_stepped |= ancestor->has_stepped;
  }
}

}  // namespace halo
