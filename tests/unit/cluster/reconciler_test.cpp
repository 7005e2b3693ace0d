// Where copies should be, and that they get there.
#include "cluster/coordinator/upkeep/copy_policy.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

class CopyPolicy : public testing::Test {
 protected:
  CopyPolicy() {
    std::mt19937_64 random(1);
    for (Site& site : sites) {
      site.name = site.machine = std::to_string(all.size());
      site.name_key = site.machine_key = random();
      all.push_back(&site);
    }
  }

  const Site* place_of(const LocatedFile& file) const { return place(want, file, around, all, {}, {}); }

  std::array<Site, 6> sites;
  std::vector<const Site*> all;
  Want want{.id = {1, 10, 1}, .copies = 2, .places = 3};
  SiteChoices around;
};

TEST_F(CopyPolicy, TheLastCopyOfAnImportIsTheMostUrgent) {
  const LocatedFile last{"", "0-0.piece", 10, 0, {&sites[0]}},
      pair{"", "0-0.piece", 10, 0, {&sites[0], &sites[1]}};
  EXPECT_EQ(lack_of(want, last, around), Lack::last_copy);
  EXPECT_EQ(lack_of(want, pair, around), Lack::none);
  want = {.id = {1}, .worth = Want::Worth::irreplaceable, .copies = 3, .places = 4};
  EXPECT_EQ(lack_of(want, last, around), Lack::last_irreplaceable_copy);
  EXPECT_EQ(lack_of(want, pair, around), Lack::copies);
}

TEST_F(CopyPolicy, NewCopiesSpreadEvenlyOverTheSoundDisksThatShareNoShardOfTheOtherSave) {
  sites[1].last_resort = true;
  around.add_fatal_pair({&sites[0], &sites[2]});
  std::ranges::sort(around.fatal_pairs);
  std::map<std::string, int> copies;
  for (uint32_t part = 0; part < 900; ++part)
    ++copies[place_of({"", shard_name(want.id, part, 0), 10, 0, {&sites[0]}})->name];
  ASSERT_EQ(copies.size(), 3);
  for (const char* name : {"3", "4", "5"}) EXPECT_NEAR(copies[name], 300, 60);
}

TEST_F(CopyPolicy, ACopyThatNothingRequiresLeavesRoomForTheNextSaves) {
  for (Site& site : sites) site.free_bytes = 1000;
  around.ample_bytes = 995;
  const LocatedFile file{"", "0-0.piece", 10, 0, {&sites[0]}};
  EXPECT_NE(place_of(file), nullptr);
  want.worth = Want::Worth::optional;
  EXPECT_EQ(place_of(file), nullptr);
}

TEST_F(CopyPolicy, NoDiskMakesTheCopiesOnSharedStorageSurplus) {
  for (const size_t site : {0, 1, 2}) {
    sites[site].medium = Medium::shared;
    sites[site].free_bytes = site;
  }
  const auto surplus_among = [&](const Holders& holders) {
    return surplus_holder(want, {"", "0-0.piece", 10, 0, holders}, around);
  };
  want.durable_places = 2;
  EXPECT_EQ(surplus_among({&sites[0], &sites[1], &sites[3]}), nullptr);
  EXPECT_THAT(surplus_among({&sites[0], &sites[3], &sites[4]}), testing::AnyOf(&sites[3], &sites[4]));
  EXPECT_EQ(surplus_among({&sites[0], &sites[1], &sites[2], &sites[3]}), &sites[0]);
}

TEST(Reconciler, MovesASaveThatIsOnlyBeingRead) {
  SmallCluster cluster(5);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const auto catalogue =
      cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
  const Manifest read = RunFiles::of(catalogue.value.run).saves.at(0);
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 30, done); });
  cluster.expect_right_ending(cluster.watch());
  const std::vector<sim::Machine*> followers = cluster.followers();
  for (sim::Machine* machine : std::span(followers).first(3)) {
    cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.drain(machine->address(), done); });
    machine->cut_power();
  }
  for (const Shard& shard : read.shards)
    EXPECT_TRUE(followers.back()->drive().durable(shard.name)) << shard.name;
}

TEST(Reconciler, ADrainedNodeThatIsLeftRunningShowsAsDrainedThroughEpochsAndCoordinators) {
  SmallCluster cluster(5);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const Address drained = cluster.followers()[0]->address();
  cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.drain(drained, done); });
  cluster.coordinator().cut_power();
  cluster.ask<RunStatus>([](Client& client, auto done) { client.resume(0, 20, done); });
  for (ClusterStatus status; status.runs().empty() || status.runs(0).phase() == RUN_ACTIVE;) {
    status = cluster.status();
    for (const NodeStatus& node : status.nodes())
      ASSERT_EQ(node.state() == NodeStatus::DRAINED, node.address() == drained) << node.ShortDebugString();
  }
}

}  // namespace
}  // namespace halo
