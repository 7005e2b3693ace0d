// No order to delete a surplus copy takes a needed one, however wrong it is.
#include "checkpoint_stores.hpp"

namespace halo {
namespace {

/// One shard, on all three nodes.
struct ThreeCopies {
  explicit ThreeCopies(uint64_t seed = 1) : stores(3, seed) {
    stores.redundancy.copies = 3;
    shard = stores.save(0).part.shards.at(0);
    std::ranges::sort(shard.replicas);
  }

  CheckpointStore::JobPtr order_deletion(size_t node) {
    Replicas others = stores.replicas;
    others.erase(others.begin() + static_cast<ptrdiff_t>(node));
    return stores.client().delete_surplus(shard, others, stores.replicas[node], [](const std::string&) {});
  }

  size_t files_after_a_while() {
    stores.world.run_for(std::chrono::minutes(1));
    return std::ranges::count_if(shard.replicas, [&](const std::string& name) {
      return stores.machine(name).drive().find(shard.name) != nullptr;
    });
  }

  CheckpointStores stores;
  Shard shard;
};

TEST(SurplusCopy, GoesIfTheOthersAreSound) {
  ThreeCopies copies;
  const auto job = copies.order_deletion(0);
  EXPECT_EQ(copies.files_after_a_while(), 2);
}

TEST(SurplusCopy, StaysIfAnotherIsDamagedOrAway) {
  for (const bool is_away : {false, true}) {
    ThreeCopies copies;
    const auto flip = [](Bytes& bytes) { bytes[bytes.size() / 2] ^= std::byte{1}; };
    is_away ? copies.stores.machine(2).cut_power() : copies.stores.damage(copies.shard, 2, flip);
    const auto job = copies.order_deletion(0);
    EXPECT_EQ(copies.files_after_a_while(), 3);
    copies.shard.replicas.resize(1);
    EXPECT_TRUE(copies.stores.verify({copies.shard}).faults.empty());
  }
}

TEST(SurplusCopy, OrdersThatCrossTakeOneAtMost) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    ThreeCopies copies(seed + 1);
    std::vector<CheckpointStore::JobPtr> jobs(3);
    for (size_t node = 0; node < jobs.size(); ++node) {
      jobs[node] = copies.order_deletion(node);
      copies.stores.world.run_for(std::chrono::microseconds(seed * seed * 20));
    }
    EXPECT_GE(copies.files_after_a_while(), 2) << seed;
  }
}

}  // namespace
}  // namespace halo
