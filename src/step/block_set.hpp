// The blocks of one region: which there are, how to find them, and whose rims each one reads.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/workers.hpp"
#include "step/block.hpp"
#include "step/block_plan.hpp"

namespace halo {

class BlockSet {
 public:
  /// Takes an agent that is no longer in the region.
  using Evict = std::function<void(uint32_t kind, Id id, Vec3 position, const std::byte* record)>;

  /// `block_agents` is 0 for the default.
  BlockSet(const Model& model, NodeIndex self, size_t block_agents, size_t threads);

  /// What happens farther than this from another region cannot concern it. May be infinite.
  static double reach(const Model& model);

  const std::vector<std::unique_ptr<Block>>& all() const { return blocks_; }
  /// Changes whenever the set of blocks does.
  uint64_t version() const { return version_; }
  uint64_t agents() const;

  /// Null outside the region.
  Block* at(Vec3 position) const {
    const BoxTree::Branch& leaf = tree_.leaf_at(position);
    return leaf.value != foreign && leaf.box.contains(position) ? blocks_[leaf.value].get() : nullptr;
  }

  void for_each_near(const Box& box, double distance, const auto& visit) const {
    tree_.for_each_near(model_.domain, box, distance, [&](const BoxTree::Branch& leaf) {
      if (leaf.value != foreign) visit(*blocks_[leaf.value]);
    });
  }

  /// Whether some block is so full that it should not wait for the next regular replan.
  bool overfull() const;

  /// Cuts the region anew and moves agents, but not letters, to their new blocks. Blocks whose boxes
  /// stay are untouched, and those whose boxes change little keep most of their agents. Returns whether
  /// anything changed; if so, call link() before the next step.
  bool replan(const Layout& layout, const Evict& evict = {});

  /// Says that agents were added to blocks but not to their rims, so that link() must make them all.
  void distrust_rims() { linked_serials_ = 0; }
  /// Sets each block's `border`, `near_rims` and `read_zones`, and makes the rims of `state` that need it.
  void link(const Layout& layout, uint64_t state, Workers& workers);

 private:
  static constexpr uint32_t foreign = ~uint32_t{0};

  double target_agents() const;
  std::unique_ptr<Block> block_for(const Box& box);
  void evict_strays(Block& block, const Evict& evict);
  void rehouse(Block& block, const Evict& evict);

  const Model& model_;
  NodeIndex self_;
  size_t block_agents_, threads_;
  BoxTree tree_;  ///< leaves hold places in blocks_
  std::vector<std::unique_ptr<Block>> blocks_;
  uint64_t version_ = 0, next_serial_ = 0;
  uint64_t linked_serials_ = 0;  ///< blocks with lower serials have been linked before
};

}  // namespace halo
