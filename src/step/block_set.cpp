#include "step/block_set.hpp"

#include <algorithm>
#include <map>

#include "grid/grid_set.hpp"

namespace halo {
namespace {

constexpr double fewest_agents_worth_a_thread = 512;

/// A block's surroundings should fit a second-level cache, but a smaller block has more ghosts per agent.
double default_block_agents(const World& world) {
  const bool wide =
      std::ranges::any_of(world.kinds, [](const Schema& kind) { return kind.visible_bytes >= 32; });
  return wide ? 4096 : 8192;
}

}  // namespace

BlockSet::BlockSet(const Model& model, NodeIndex self, size_t block_agents, size_t threads)
    : model_(model),
      self_(self),
      block_agents_(block_agents),
      threads_(threads),
      tree_(model.domain.box(), foreign) {}

double BlockSet::reach(const Model& model) {
  const Domain& domain = model.domain;
  return std::max(domain.radius() + domain.longest_move() + domain.slack(), GridSet::reach(model.world));
}

uint64_t BlockSet::agents() const {
  uint64_t count = 0;
  for (const auto& block : blocks_) count += block->agents();
  return count;
}

double BlockSet::target_agents() const {
  if (block_agents_ != 0) return static_cast<double>(block_agents_);
  const double most = default_block_agents(model_.world);
  if (threads_ == 1) return most;
  const double shared_out = static_cast<double>(agents()) / static_cast<double>(4 * threads_);
  return std::clamp(shared_out, fewest_agents_worth_a_thread, most);
}

bool BlockSet::overfull() const {
  const double limit = 2 * target_agents();
  return std::ranges::any_of(blocks_, [&](const auto& block) {
    const Vec3 size = block->box.size();
    return static_cast<double>(block->agents()) > limit &&
           std::max({size.x, size.y, size.z}) > 2 * model_.domain.radius();
  });
}

bool BlockSet::replan(const Layout& layout, const Evict& evict) {
  const double target = target_agents();
  std::vector<Clump> clumps;
  for (const auto& block : blocks_) {
    const auto agents = static_cast<double>(block->agents());
    if (agents > 0)
      clumps.push_back({block->box, agents > 2 * target ? block->occupied() : block->box, agents});
  }
  BoxTree tree = plan_blocks(model_.domain, layout, {self_, reach(model_), target}, clumps, tree_);

  std::vector<std::unique_ptr<Block>> blocks;
  const uint64_t first_new_serial = next_serial_;
  // Depth first, so that blocks that are stepped one after another are near each other.
  for (std::vector<BoxTree::Index> open{BoxTree::root}; !open.empty();) {
    const BoxTree::Index index = open.back();
    open.pop_back();
    const BoxTree::Branch branch = tree[index];
    if (!branch.leaf()) {
      open.insert(open.end(), {branch.lower + 1, branch.lower});
    } else if (branch.value != self_) {
      tree.set(index, foreign);
    } else {
      tree.set(index, static_cast<uint32_t>(blocks.size()));
      blocks.push_back(block_for(branch.box));
    }
  }
  tree_ = std::move(tree);
  blocks_.swap(blocks);
  const bool changed = next_serial_ != first_new_serial || blocks_.size() != blocks.size();
  for (const auto& block : blocks_) {
    if (block->serial >= first_new_serial) evict_strays(*block, evict);
  }
  for (auto& old : blocks) {
    if (old) rehouse(*std::exchange(old, nullptr), evict);
  }
  if (changed) ++version_;
  return changed;
}

/// Takes the old block that is like `box` out of blocks_, if there is one. Some agents may lie outside.
std::unique_ptr<Block> BlockSet::block_for(const Box& box) {
  const BoxTree::Branch& leaf = tree_.leaf_at(box.centre());
  const bool inherits = leaf.value != foreign && (leaf.box == box || alike(leaf.box, box));
  std::unique_ptr<Block> old = inherits ? std::move(blocks_[leaf.value]) : nullptr;
  if (old && old->box == box) return old;
  auto block = std::make_unique<Block>(model_, box, next_serial_++);
  if (old) {
    block->kinds = std::move(old->kinds);
    block->seconds = old->seconds;
  }
  return block;
}

void BlockSet::evict_strays(Block& block, const Evict& evict) {
  rehouse(block, evict);
  for (Block::Kind& kind : block.kinds) {
    for (size_t i = kind.agents.size(); i-- > 0;) {
      if (block.box.contains(kind.agents.position(i))) continue;
      kind.agents.remove(i);
      ++kind.unsorted;
    }
  }
}

/// Copies the agents that belong elsewhere to their new homes.
void BlockSet::rehouse(Block& block, const Evict& evict) {
  const double seconds_each = block.seconds / static_cast<double>(std::max<size_t>(block.agents(), 1));
  std::vector<Block*> homes;
  std::map<Block*, size_t> incoming;
  for (uint32_t kind = 0; kind < block.kinds.size(); ++kind) {
    AgentTable& table = block.kinds[kind].agents;
    homes.resize(table.size());
    incoming.clear();
    for (size_t i = 0; i < table.size(); ++i) {
      homes[i] = at(table.position(i));
      if (homes[i] != nullptr && homes[i] != &block) ++incoming[homes[i]];
    }
    for (const auto& [home, count] : incoming) {
      Block::Kind& taker = home->kinds[kind];
      home->seconds += seconds_each * static_cast<double>(count);
      block.seconds = std::max(0.0, block.seconds - seconds_each * static_cast<double>(count));
      taker.unsorted += block.kinds[kind].unsorted * count / table.size();
      taker.agents.reserve(taker.agents.size() + count);
    }
    for (size_t i = 0; i < table.size(); ++i) {
      if (homes[i] == nullptr) {
        evict(kind, table.ids[i], table.position(i), table.record(i));
      } else if (homes[i] != &block) {
        homes[i]->kinds[kind].agents.append(model_, kind, table.ids[i], table.position(i), table.record(i));
      }
    }
  }
}

void BlockSet::link(const Layout& layout, uint64_t state, Workers& workers) {
  const Domain& domain = model_.domain;
  const double border_reach = reach(model_);
  const auto for_each_pair = [&](const Block& block, const Block& reader, const auto& visit) {
    for (uint32_t zone = 0; zone < Zones::count && &block != &reader; ++zone) {
      const Box part = block.zones.part(block.box, zone);
      if (!part.empty() && domain.near(part, reader.box, domain.radius())) visit(zone);
    }
  };
  workers.for_each(blocks_.size(), [&](size_t index, size_t) {
    Block& block = *blocks_[index];
    block.border = std::isinf(border_reach)
                       ? layout.nodes > 1
                       : layout.owners_near(domain, {block.box}, border_reach).size() > 1;
    block.near_rims.clear();
    const auto read_before = std::exchange(block.read_zones, {});
    for_each_near(block.box, domain.radius(), [&](const Block& other) {
      for_each_pair(other, block, [&](uint32_t zone) { block.near_rims.push_back({&other, zone}); });
      for_each_pair(block, other, [&](uint32_t zone) { block.read_zones.set(zone); });
    });
    if (block.serial >= linked_serials_ || block.read_zones != read_before) block.publish_all(state);
  });
  linked_serials_ = next_serial_;
}

}  // namespace halo
