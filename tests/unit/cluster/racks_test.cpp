// Copies that were made while only one rack was there.
#include <set>

#include "small_cluster.hpp"

namespace halo {
namespace {

TEST(Racks, ARackThatComesLaterGetsACopyOfAllThatIsNeeded) {
  SmallCluster cluster(4, {.rack = "a"});
  const auto needed_on = [&](size_t first, size_t end) {
    std::multiset<std::string> names;
    for (size_t node = first; node < end; ++node) {
      for (const Disk::Entry& file :
           cluster.machine(node).drive().list(std::string(checkpoint_store_folder))) {
        if (is_blob(file.path) || id_in_name(file.path).value().step == 30) names.insert(file.path);
      }
    }
    return names;
  };
  cluster.expect_right_ending(cluster.run_until_saved(gossips(30), 30));
  cluster.options.rack = std::string("b");
  cluster.add_node();
  cluster.add_node();
  cluster.world.run_for(2min);
  const auto in_first_rack = needed_on(0, 4);
  ASSERT_FALSE(in_first_rack.empty());
  for (const std::string& name : in_first_rack) EXPECT_EQ(needed_on(4, 6).count(name), 1) << name;
}

TEST(Racks, ARackThatWasFullGetsItsCopiesOnceItHasRoom) {
  SmallCluster cluster(4, {.rack = "a"});
  RunDefinition definition = gossips(30);
  (*definition.mutable_settings())["agents"] = "3000";
  cluster.expect_right_ending(cluster.run_until_saved(definition, 30));
  const auto shards_on = [](sim::Machine& machine) {
    return std::ranges::count_if(machine.drive().list(std::string(checkpoint_store_folder)),
                                 [](const Disk::Entry& file) {
                                   return !is_blob(file.path) && id_in_name(file.path).value().step == 30;
                                 });
  };
  cluster.options.rack = std::string("b");
  sim::Machine& other = cluster.add_node();
  other.drive().capacity_bytes = CheckpointSettings().reserve_bytes + 20'000;
  cluster.world.run_for(2min);
  ASSERT_EQ(cluster.status().nodes_size(), 5);
  ASSERT_EQ(shards_on(other), 0);
  int64_t in_first_rack = 0;
  for (size_t node = 0; node < 4; ++node) in_first_rack += shards_on(cluster.machine(node));
  EXPECT_EQ(in_first_rack, 8);
  other.drive().capacity_bytes = 1 << 30;
  cluster.world.run_for(5min);
  EXPECT_GE(shards_on(other), 4);
}

}  // namespace
}  // namespace halo
