// Where the sketch of a run is kept, if some data folders are in memory.
#include "checkpoint/manifest.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

std::set<std::string> sketches_on(sim::Machine& machine) {
  std::set<std::string> paths;
  for (const Disk::Entry& file : machine.drive().list(std::string(checkpoint_store_folder))) {
    if (is_sketch(file.path)) paths.insert(file.path);
  }
  return paths;
}

TEST(SketchPlaces, ADiskThatWasAwayGetsTheLatestSketchThoughFiveMachinesHaveIt) {
  SmallCluster cluster(7, {.allows_memory = true});
  for (size_t node = 2; node < 7; ++node) {
    cluster.machine(node).faults.medium = Medium::memory;
    cluster.machine(node).restart();
  }
  cluster.world.run_for(30s);
  const Transcript& told = cluster.run_until_saved(gossips(60), 10);
  sim::Machine& away = cluster.machine(&cluster.coordinator() == &cluster.machine(0) ? 1 : 0);
  ASSERT_EQ(sketches_on(away).size(), 1);
  away.cut_power();
  cluster.await([&] { return told.ending.has_value(); });
  cluster.world.run_for(2min);
  away.start();
  cluster.world.run_for(5min);
  std::set<std::string> all;
  for (size_t node = 0; node < 7; ++node) all.merge(sketches_on(cluster.machine(node)));
  EXPECT_EQ(all.size(), 1);
  for (size_t node = 0; node < 2; ++node) EXPECT_EQ(sketches_on(cluster.machine(node)), all);
}

}  // namespace
}  // namespace halo
