// When a drain returns, the copies that stand in for the drained node's can really be read.
#include "cluster/metadata.hpp"
#include "cluster/node/folder_id.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

/// A finished run, and a shard of its last step, whose first replica is to be drained.
class DrainedCopies : public testing::Test {
 protected:
  void SetUp() override {
    cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
    const auto catalogue =
        cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
    shard = RunFiles::of(catalogue.value.run).saves.back().shards.at(0);
    sound = *replica(0).drive().find(shard.name);
  }

  sim::Machine& replica(size_t copy) { return *cluster.world.find(shard.replicas.at(copy)); }

  void rot(sim::Machine& machine) {
    Bytes bytes = sound;
    bytes[0] ^= std::byte{1};
    ASSERT_FALSE(machine.drive().replace(shard.name, std::move(bytes)));
  }

  Answer<ClusterStatus> drain(const sim::Machine& machine) {
    return cluster.ask<ClusterStatus>(
        [&](Client& client, auto done) { client.drain(machine.address(), done); });
  }

  void expect_two_sound_copies_after_the_drain() {
    ASSERT_FALSE(drain(replica(0)).refusal);
    replica(0).drive().remove(shard.name);
    const auto has_it = [&](sim::Machine& machine) {
      return !machine.drive().read_error(shard.name) &&
             std::ranges::equal(*machine.drive().find(shard.name), sound);
    };
    EXPECT_GE(std::ranges::count_if(cluster.world.machines(), has_it), 2);
  }

  /// A third replica gets a copy while the second is away.
  void make_a_third_copy() {
    replica(1).crash();
    cluster.world.run_for(30s);
    replica(1).start();
    cluster.world.run_for(5s);
  }

  SmallCluster cluster{4, {.checkpoint_store = {.scrub_rest = 1h}}};  // so only the drain can find the damage
  Shard shard;
  Bytes sound;
};

TEST_F(DrainedCopies, ARottenCopyThatNobodyHasReadDoesNotCount) {
  make_a_third_copy();
  rot(replica(1));
  expect_two_sound_copies_after_the_drain();
}

TEST_F(DrainedCopies, ACopyThatMayNotBeReadDoesNotCount) {
  replica(1).drive().refuse_reads(shard.name, make_error_code(std::errc::permission_denied));
  expect_two_sound_copies_after_the_drain();
}

TEST_F(DrainedCopies, ACopyThatRottedWhileItsNodeWasDownDoesNotCount) {
  make_a_third_copy();
  replica(1).cut_power();
  rot(replica(1));
  replica(1).start();
  cluster.world.run_for(5s);
  expect_two_sound_copies_after_the_drain();
}

TEST_F(DrainedCopies, TheDrainedNodesOwnDamagedCopyIsReplacedFirst) {
  rot(replica(0));
  cluster.ask<bool>([&](Client& client, auto done) {
    auto replicas = std::make_shared<Replicas>(Replicas{{shard.replicas[0], shard.replicas[0]}});
    auto job = std::make_shared<CheckpointStore::JobPtr>();
    *job = client.checkpoint_store().verify({shard}, nullptr, replicas, [job, done](const CheckResult&) {
      done({});
      job->reset();
    });
  });
  for (sim::Machine& machine : cluster.world.machines()) {
    if (&machine == &replica(0) || &machine == &replica(1)) continue;
    machine.faults.disk_fails = [](const std::string&) { return true; };
    cluster.world.after(1min, [&machine] { machine.faults.disk_fails = nullptr; });
  }
  expect_two_sound_copies_after_the_drain();
}

TEST_F(DrainedCopies, ADrainedNodeThatRestartsIsGivenNothing) {
  sim::Machine& draining_node = replica(0);
  ASSERT_FALSE(drain(draining_node).refusal);
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).cut_power();
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).start();
  const size_t files = draining_node.drive().list(std::string(checkpoint_store_folder)).size();
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));
  EXPECT_LE(draining_node.drive().list(std::string(checkpoint_store_folder)).size(), files);
  const ClusterStatus status = cluster.status();
  EXPECT_EQ(std::ranges::count(status.nodes(), NodeStatus::DRAINED, &NodeStatus::state), 1);
}

/// The node cannot tell this from a disk that was wiped, used, and then went back.
TEST_F(DrainedCopies, ADrainedDiskThatWasAwayIsStillDrained) {
  sim::Machine& draining_node = replica(0);
  ASSERT_FALSE(drain(draining_node).refusal);
  const sim::Drive::Image drained = draining_node.drive().durable();
  for (const auto& [disk, count] : {std::pair(sim::Drive::Image(), 0), std::pair(drained, 1)}) {
    draining_node.cut_power();
    draining_node.drive().restore(disk);
    draining_node.start();
    cluster.world.run_for(1min);
    const ClusterStatus status = cluster.status();
    EXPECT_EQ(std::ranges::count(status.nodes(), NodeStatus::DRAINED, &NodeStatus::state), count);
  }
}

TEST_F(DrainedCopies, ANodeWhoseDiskTakesNoWritesIsDrained) {
  replica(0).faults.disk_fails = [](const std::string& path) { return !id_in_name(path); };
  expect_two_sound_copies_after_the_drain();
}

/// A node is drained while its disk takes no writes, and is then switched off. The disk recovers.
class UnmarkedDrain : public DrainedCopies {
 protected:
  void drain_and_switch_off(sim::Machine& machine, bool hangs = false) {
    draining_node = &machine;
    if (!hangs) machine.faults.disk_fails = [](const std::string&) { return true; };
    machine.faults.disk_hangs = hangs;
    ASSERT_FALSE(drain(machine).refusal);
    machine.cut_power();
    machine.faults = {};
    ASSERT_FALSE(machine.drive().find(std::string(drain_mark_path)));
  }

  sim::Machine& add_node_that_cannot_write_its_id() {
    sim::Machine& machine = cluster.add_node();
    machine.cut_power();
    machine.drive().restore({});
    machine.faults.disk_fails = [](const std::string&) { return true; };
    machine.start();
    cluster.world.run_for(10s);
    return machine;
  }

  NodeStatus::State state_after_restart() {
    draining_node->restart();
    cluster.world.run_for(30s);
    const ClusterStatus status = cluster.status();
    EXPECT_EQ(status.nodes_size(), cluster.followers().size() + 1);
    return std::ranges::find(status.nodes(), draining_node->address(), &NodeStatus::name)->state();
  }

  sim::Machine* draining_node = nullptr;
};

TEST_F(UnmarkedDrain, OutlivesARestartOfEveryNode) {
  drain_and_switch_off(replica(0));
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).cut_power();
  for (size_t node = 0; node < 4; ++node) cluster.machine(node).start();
  const size_t files = draining_node->drive().list(std::string(checkpoint_store_folder)).size();
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));
  EXPECT_LE(draining_node->drive().list(std::string(checkpoint_store_folder)).size(), files);
  EXPECT_EQ(state_after_restart(), NodeStatus::DRAINED);
}

TEST_F(UnmarkedDrain, EndsWhenTheMarkHasBeenWrittenAndRemoved) {
  drain_and_switch_off(replica(0), /*hangs=*/true);
  EXPECT_EQ(state_after_restart(), NodeStatus::DRAINED);
  draining_node->drive().remove(std::string(drain_mark_path));
  EXPECT_EQ(state_after_restart(), NodeStatus::IDLE);
}

TEST_F(UnmarkedDrain, EndsWhenTheDiskIsWiped) {
  drain_and_switch_off(replica(0));
  draining_node->drive().restore({});
  EXPECT_EQ(state_after_restart(), NodeStatus::IDLE);
  EXPECT_EQ(state_after_restart(), NodeStatus::IDLE);
}

TEST_F(UnmarkedDrain, ADiskThatHasLostOnlyItsMetadataFilesIsNotTakenForWiped) {
  drain_and_switch_off(replica(0));
  for (const Disk::Entry& file : draining_node->drive().list("entries"))
    draining_node->drive().remove(file.path);
  EXPECT_EQ(state_after_restart(), NodeStatus::DRAINED);
}

TEST_F(UnmarkedDrain, ADiskThatNeverTookAWriteIsNotTakenForWiped) {
  sim::Machine& machine = cluster.add_node();
  machine.faults.disk_fails = [](const std::string&) { return true; };
  cluster.world.run_for(10s);
  drain_and_switch_off(machine);
  EXPECT_EQ(state_after_restart(), NodeStatus::DRAINED);
}

TEST_F(UnmarkedDrain, NorIsOneThatCouldNotEvenWriteItsId) {
  sim::Machine& machine = add_node_that_cannot_write_its_id();
  drain_and_switch_off(machine);
  ASSERT_TRUE(machine.drive().durable().empty());
  EXPECT_EQ(state_after_restart(), NodeStatus::DRAINED);
  machine.drive().remove(std::string(drain_mark_path));
  EXPECT_EQ(state_after_restart(), NodeStatus::IDLE);
}

TEST_F(UnmarkedDrain, OfSuchADiskOutlivesRestartsWhileItFailsAndEndsWhenTheMarkIsRemoved) {
  for (const bool restarts : {false, true}) {
    draining_node = &add_node_that_cannot_write_its_id();
    ASSERT_FALSE(drain(*draining_node).refusal);
    if (restarts) {
      EXPECT_EQ(state_after_restart(), NodeStatus::DRAINED);
    }
    draining_node->faults = {};
    cluster.world.run_for(30s);
    draining_node->drive().remove(std::string(drain_mark_path));
    EXPECT_EQ(state_after_restart(), NodeStatus::IDLE);
  }
}

/// What ends a drain, and what does not, when disks and names change. The parameter is whether the disk takes
/// writes during the drain.
class LastingDrain : public DrainedCopies, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    DrainedCopies::SetUp();
    draining_node = &replica(0);
    in_service = draining_node->drive().durable();
  }

  void drain_and_switch_off() {
    if (!GetParam()) draining_node->faults.disk_fails = [](const std::string&) { return true; };
    ASSERT_FALSE(drain(*draining_node).refusal);
    draining_node->cut_power();
    draining_node->faults = {};
    cluster.world.run_for(30s);
  }

  NodeStatus::State state_with(sim::Machine& machine, const sim::Drive::Image& disk,
                               const std::string& name = "") {
    machine.cut_power();
    machine.drive().restore(disk);
    cluster.options.name = name;
    machine.start();
    cluster.world.run_for(1min);
    cluster.options.name = "";
    const ClusterStatus status = cluster.status();
    const auto found = std::ranges::find(status.nodes(), machine.address(), &NodeStatus::address);
    if (found == status.nodes().end()) throw std::runtime_error("the node has not joined");
    return found->state();
  }

  static sim::Drive::Image without_mark(sim::Machine& machine) {
    sim::Drive::Image disk = machine.drive().durable();
    disk.erase(std::string(drain_mark_path));
    return disk;
  }

  sim::Machine* draining_node = nullptr;
  sim::Drive::Image in_service;
};

TEST_P(LastingDrain, OutlivesADiskThatGoesBackAndEndsWhenTheMarkIsRemoved) {
  for (int round = 0; round < 2; ++round) {
    in_service = draining_node->drive().durable();
    drain_and_switch_off();
    for (int again = 0; again < 2; ++again)
      EXPECT_EQ(state_with(*draining_node, in_service), NodeStatus::DRAINED);
    EXPECT_EQ(state_with(*draining_node, without_mark(*draining_node)), NodeStatus::IDLE);
    EXPECT_EQ(state_with(*draining_node, draining_node->drive().durable()), NodeStatus::IDLE);
  }
}

TEST_P(LastingDrain, OutlivesAChangeOfName) {
  drain_and_switch_off();
  EXPECT_EQ(state_with(*draining_node, draining_node->drive().durable(), "renamed"), NodeStatus::DRAINED);
  EXPECT_EQ(state_with(*draining_node, in_service), NodeStatus::DRAINED);
}

TEST_P(LastingDrain, OutlivesADiskThatGoesBackUnderAnotherName) {
  drain_and_switch_off();
  EXPECT_EQ(state_with(*draining_node, in_service, "renamed"), NodeStatus::DRAINED);
  EXPECT_EQ(state_with(*draining_node, without_mark(*draining_node), "renamed"), NodeStatus::IDLE);
}

TEST_P(LastingDrain, OutlivesADiskThatGoesBackToBeforeFoldersHadIds) {
  drain_and_switch_off();
  in_service.erase(std::string(folder_id_path));
  in_service.erase(std::string(folder_id_copy_path));
  EXPECT_EQ(state_with(*draining_node, in_service), NodeStatus::DRAINED);
  EXPECT_EQ(state_with(*draining_node, without_mark(*draining_node)), NodeStatus::IDLE);
}

TEST_P(LastingDrain, DoesNotPassToAReplacementWhoseIdIsDamagedOrLost) {
  drain_and_switch_off();
  ASSERT_EQ(state_with(*draining_node, {}), NodeStatus::IDLE);
  for (const std::string_view path : {folder_id_path, folder_id_copy_path, folder_id_path}) {
    ASSERT_FALSE(draining_node->drive().replace(std::string(path), bytes_of("rot")));
    EXPECT_EQ(state_with(*draining_node, draining_node->drive().durable()), NodeStatus::IDLE);
  }
  draining_node->drive().remove(std::string(folder_id_path));
  EXPECT_EQ(state_with(*draining_node, draining_node->drive().durable()), NodeStatus::IDLE);
}

TEST_P(LastingDrain, OfAFolderWhoseIdWasDamagedOutlivesAChangeOfName) {
  in_service.erase(std::string(folder_id_path));
  in_service.erase(std::string(folder_id_copy_path));
  ASSERT_EQ(state_with(*draining_node, in_service), NodeStatus::IDLE);
  ASSERT_FALSE(draining_node->drive().replace(std::string(folder_id_path), bytes_of("rot")));
  draining_node->drive().remove(std::string(folder_id_copy_path));
  ASSERT_EQ(state_with(*draining_node, draining_node->drive().durable()), NodeStatus::IDLE);
  in_service = draining_node->drive().durable();
  drain_and_switch_off();
  EXPECT_EQ(state_with(*draining_node, in_service, "renamed"), NodeStatus::DRAINED);
}

TEST_P(LastingDrain, OutlivesAStartBeforeTheDiskWasMounted) {
  drain_and_switch_off();
  const sim::Drive::Image drained = draining_node->drive().durable();
  EXPECT_EQ(state_with(*draining_node, {}), NodeStatus::IDLE);
  EXPECT_EQ(state_with(*draining_node, drained), NodeStatus::DRAINED);
}

TEST_P(LastingDrain, DoesNotPassToANodeThatTakesTheName) {
  drain_and_switch_off();
  const sim::Drive::Image drained = draining_node->drive().durable();
  EXPECT_EQ(state_with(replica(1), replica(1).drive().durable(), draining_node->address()), NodeStatus::IDLE);
  EXPECT_EQ(state_with(*draining_node, drained, "renamed"), NodeStatus::DRAINED);
}

TEST_P(LastingDrain, DoesNotPassToAMachineFromTheSameImage) {
  sim::Machine& clone = cluster.add_node();
  ASSERT_EQ(state_with(clone, in_service), NodeStatus::IDLE);
  drain_and_switch_off();
  EXPECT_EQ(state_with(clone, clone.drive().durable()), NodeStatus::IDLE);
  EXPECT_EQ(state_with(*draining_node, draining_node->drive().durable()), NodeStatus::DRAINED);
  EXPECT_EQ(state_with(cluster.add_node(), in_service), NodeStatus::IDLE);
}

TEST_P(LastingDrain, OutlivesDamageToEveryFile) {
  drain_and_switch_off();
  for (const auto& [path, file] : draining_node->drive().durable())
    ASSERT_FALSE(draining_node->drive().replace(path, bytes_of("rot")));
  EXPECT_EQ(state_with(*draining_node, draining_node->drive().durable()), NodeStatus::DRAINED);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutMark, LastingDrain, testing::Bool());

/// The node is cut off as it begins to leave, so only its next process can tell of the drain.
TEST_F(DrainedCopies, ADrainThatARestartInterruptedOutlivesADiskThatGoesBack) {
  sim::Machine& draining_node = *cluster.followers()[0];
  const sim::Drive::Image in_service = draining_node.drive().durable();
  bool has_returned = false;
  cluster.client().drain(draining_node.address(),
                         [&](const auto& answer) { has_returned = !answer.refusal; });
  draining_node.faults.disk_fails = [&](const std::string& path) {
    if (path == drain_mark_path) cluster.world.partition({&draining_node});
    return false;
  };
  cluster.await([&] { return draining_node.drive().durable().contains(std::string(drain_mark_path)); });
  cluster.world.run_for(1s);
  ASSERT_FALSE(has_returned);
  draining_node.cut_power();
  draining_node.faults = {};
  cluster.world.heal();
  draining_node.start();
  cluster.world.run_for(30s);
  ASSERT_FALSE(drain(draining_node).refusal);

  draining_node.cut_power();
  draining_node.drive().restore(in_service);
  draining_node.start();
  cluster.world.run_for(1min);
  const ClusterStatus status = cluster.status();
  EXPECT_EQ(std::ranges::count(status.nodes(), NodeStatus::DRAINED, &NodeStatus::state), 1);
}

TEST(DrainingNode, ThatAloneHasTheModelStoresItOnOthersAndNotOnItself) {
  constexpr size_t nodes = 4;
  SmallCluster cluster(nodes);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  sim::Machine& drained = *cluster.followers()[0];
  cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.drain(drained.address(), done); });
  const auto catalogue =
      cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
  const std::string model = parse_shard(view_of(catalogue.value.run.model())).name;
  for (size_t node = 0; node < nodes; ++node) {
    cluster.machine(node).drive().remove(model);
    if (&cluster.machine(node) != &drained) cluster.machine(node).restart();
  }
  cluster.world.run_for(1min);
  EXPECT_FALSE(drained.drive().find(model));
  EXPECT_GE(cluster.status().runs(0).machines(), 2);
}

}  // namespace
}  // namespace halo
