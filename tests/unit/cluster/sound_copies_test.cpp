// Copies count only while they are there, leave the disks that lose them, and are put together if all are
// damaged.
#include "cluster/metadata.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

/// The parameter is the number of machines.
class SoundCopies : public testing::TestWithParam<size_t> {
 protected:
  RunFiles files() {
    return RunFiles::of(
        cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); }).value.run);
  }

  void choose(const Shard& chosen) {
    shard = chosen;
    sound = *replica(0).drive().find(shard.name);
  }

  /// Chooses a shard of its last step that the coordinator does not hold, if there is one.
  void finish_a_run() {
    cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
    cluster.world.run_for(5s);
    const RunFiles all = files();
    for (const Shard& one : all.saves.back().shards) {
      choose(one);
      if (std::ranges::count(one.replicas, cluster.coordinator().address()) == 0) return;
    }
  }

  sim::Machine& replica(size_t copy) { return *cluster.world.find(shard.replicas.at(copy)); }

  bool has_it(sim::Machine& machine) {
    const Bytes* file = machine.drive().find(shard.name);
    return file != nullptr && std::ranges::equal(*file, sound);
  }

  size_t sound_copies() {
    return std::ranges::count_if(cluster.world.machines(), [&](sim::Machine& one) { return has_it(one); });
  }

  void rot(sim::Machine& machine, size_t offset) {
    Bytes bytes = sound;
    bytes[offset] ^= std::byte{1};
    ASSERT_FALSE(machine.drive().replace(shard.name, std::move(bytes)));
  }

  SmallCluster cluster{GetParam()};
  Shard shard;
  Bytes sound;
};

using ReplacedDisk = SoundCopies;
using BadDisk = SoundCopies;
using DamagedCopies = SoundCopies;

INSTANTIATE_TEST_SUITE_P(Machines, ReplacedDisk, testing::Values(5));
INSTANTIATE_TEST_SUITE_P(Machines, BadDisk, testing::Values(3, 4));
INSTANTIATE_TEST_SUITE_P(Machines, DamagedCopies, testing::Values(2, 4));

TEST_P(ReplacedDisk, StatusCountsNoCopyThatHadJustBeenMadeOnIt) {
  finish_a_run();
  for (int round = 0; round < 8; ++round) {
    std::vector<sim::Machine*> replicas = cluster.followers();
    std::erase_if(replicas, [&](sim::Machine* one) { return !has_it(*one); });
    sim::Machine& machine = *replicas.at(round % replicas.size());
    machine.crash();
    machine.drive().restore({});
    while (cluster.status().nodes_size() == 5) cluster.world.run_for(10ms);
    machine.start();
    for (ClusterStatus status; status.nodes_size() < 5 || status.runs(0).copies() < 2;) {
      cluster.world.run_for(10ms);
      status = cluster.status();
    }
    ASSERT_GE(sound_copies(), 2) << "in round " << round;
  }
}

/// Each machine in turn, since the choice of a place depends on their order.
TEST_P(BadDisk, ACopyThatItDamagedGoesElsewhere) {
  finish_a_run();
  for (size_t node = 0; node + 2 < GetParam(); ++node) {
    const auto bad = std::ranges::find_if(cluster.world.machines(), [&](auto& one) { return has_it(one); });
    rot(*bad, 0);
    cluster.await([&] { return sound_copies() == 2; });
    EXPECT_FALSE(has_it(*bad));
  }
}

TEST_P(BadDisk, ACopyThatItLosesAgainAndAgainGoesElsewhere) {
  finish_a_run();
  for (const size_t copy : {0, 1}) {
    for (int loss = 0; loss < 2 && has_it(replica(copy)); ++loss) {
      replica(copy).drive().remove(shard.name);
      cluster.await([&] { return sound_copies() == 2; });
      cluster.world.run_for(5s);
    }
    EXPECT_FALSE(has_it(replica(copy)));
    if (GetParam() == 3) break;
  }
}

TEST_P(BadDisk, LaterSavesDoNotCountOnIt) {
  finish_a_run();
  rot(replica(0), 0);
  cluster.world.run_for(1min);
  RunDefinition next = gossips(10);
  next.set_seed(8);
  ASSERT_FALSE(cluster.submit(next).refusal);
  cluster.world.run_for(1min);
  const RunFiles all = files();
  for (const Shard& one : all.saves.at(0).shards)
    EXPECT_THAT(one.replicas, testing::Not(testing::Contains(shard.replicas[0])));
}

TEST_P(DamagedCopies, ThoseOfAModelArePutTogetherWhereverTheyDiffer) {
  finish_a_run();
  for (const bool in_entry : {true, false}) {
    choose(files().model);
    const size_t first = in_entry ? 0 : sound.size() - 40;
    for (size_t copy = 0; copy < shard.replicas.size(); ++copy)
      rot(replica(copy), first + copy * (in_entry ? 2 : 10));
    // No node may have the model in memory.
    for (size_t node = 0; node < GetParam(); ++node) cluster.machine(node).restart();
    cluster.world.run_for(2min);
    ASSERT_GE(sound_copies(), 2);
  }
}

TEST_P(DamagedCopies, ARunGoesOnFromTheStepThatTheyHold) {
  RunDefinition definition = gossips(4000);
  definition.set_save_every(1000);
  const Transcript& told = cluster.run_until_saved(definition, 1000);
  choose(files().saves.back().shards.at(0));
  for (size_t node = 0; node < GetParam(); ++node) cluster.machine(node).cut_power();
  rot(replica(0), 0);
  rot(replica(1), sound.size() - 1);
  for (size_t node = 0; node < GetParam(); ++node) cluster.machine(node).start();
  cluster.await([&] { return told.saved.back().step() > 1000; });
  for (const Rollback& rollback : told.rollbacks) EXPECT_EQ(rollback.from_step(), 1000);
}

}  // namespace
}  // namespace halo
