// Copies that are no longer needed leave the disks, and no others do.
#include "hopeless_gaps.hpp"

namespace halo {
namespace {

class SurplusCopies : public hopeless_gaps::HopelessGaps {
 protected:
  /// The nodes that have each shard of the step.
  std::map<std::string, std::vector<size_t>> shards_of(uint64_t step) {
    std::map<std::string, std::vector<size_t>> shards;
    for (size_t node = 0; node < nodes; ++node) {
      for (const auto& [name, bytes] : cluster.machine(node).drive().durable()) {
        const std::optional<SaveId> id = id_in_name(name);
        if (id && id->step == step && !is_blob(name)) shards[name].push_back(node);
      }
    }
    return shards;
  }

  std::set<size_t> copies_of(uint64_t step) {
    std::set<size_t> copies;
    for (const auto& [name, holders] : shards_of(step)) copies.insert(holders.size());
    return copies;
  }

  void take_away_for_a_minute(size_t node) {
    cluster.machine(node).cut_power();
    cluster.world.run_for(1min);
    cluster.machine(node).start();
  }

  /// Takes the import's manifest off the disks, and gives it.
  sim::Drive::Image lose_manifest_of_import() {
    sim::Drive::Image lost;
    for (size_t node = 0; node < nodes; ++node) {
      sim::Machine& machine = cluster.machine(node);
      machine.cut_power();
      for (const auto& [name, bytes] : machine.drive().durable()) {
        if (is_manifest(name) && id_in_name(name).value().epoch == 0) lost[name] = bytes;
      }
      for (const auto& [name, bytes] : lost) machine.drive().remove(name);
      machine.start();
    }
    return lost;
  }
};

using testing::ElementsAre;

TEST_F(SurplusCopies, GoWhenTheMachineThatWasAwayIsBack) {
  finish_imported_run(30);
  for (size_t node = 0; node < nodes; ++node) {
    take_away_for_a_minute(node);
    for (int look = 0; look < 200; ++look) {
      cluster.world.run_for(500ms);
      ASSERT_GE(*copies_of(0).begin(), 3);
      ASSERT_GE(*copies_of(10).begin(), 2);
    }
    EXPECT_THAT(copies_of(0), ElementsAre(3));
    EXPECT_THAT(copies_of(10), ElementsAre(2));
  }
}

TEST_F(SurplusCopies, OfAnImportThatWasStoredAgainGo) {
  const Submission submission = imported_run(10);
  submit(submission);
  cluster.expect_right_ending(cluster.watch());
  const auto first = shards_of(0);
  lose_manifest_of_import();
  ASSERT_FALSE(submit(submission).refusal);
  cluster.world.run_for(15s);
  EXPECT_EQ(shards_of(0).size(), first.size());
  EXPECT_FALSE(shards_of(0).contains(first.begin()->first));
  EXPECT_THAT(copies_of(0), ElementsAre(3));
}

TEST_F(SurplusCopies, OfAnImportTakeThePlaceOfALaterOneThatIsLost) {
  const Submission submission = imported_run(10);
  submit(submission);
  cluster.expect_right_ending(cluster.watch());
  const auto [name, holders] = *shards_of(0).begin();
  sim::Machine& returning = cluster.machine(holders[0]);
  const sim::Drive::Image old_disk = returning.drive().durable();
  lose_manifest_of_import();
  ASSERT_FALSE(submit(submission).refusal);
  cluster.world.run_for(15s);
  lose_manifest_of_import();
  returning.cut_power();
  returning.drive().restore(old_disk);
  returning.start();
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.status().runs(0).warning(), "");
  EXPECT_THAT(shards_of(0), ElementsAre(testing::Pair(name, testing::SizeIs(3))));
}

}  // namespace
}  // namespace halo
