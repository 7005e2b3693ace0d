// What the real keepers and the coordinator make, together, of a node whose disk hangs or takes no writes.
#include "cluster/metadata_file.hpp"
#include "cluster/node/folder_id.hpp"
#include "cluster/node_table.hpp"
#include "keeper/protocol/register_state.hpp"
#include "keeper/recovery.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::Contains;
using testing::Not;

class FailingDisk : public testing::Test {
 protected:
  static constexpr size_t nodes = 4;

  void SetUp() override {
    cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
    cluster.await([&] { return voters().size() == nodes; });
  }

  /// By the newest metadata on any disk.
  std::set<Address> voters() {
    keeping::RegisterState newest;
    for (size_t node = 0; node < nodes; ++node) {
      const Bytes* bytes = cluster.machine(node).drive().find(keeping::saved_path);
      const keeping::RegisterState metadata =
          bytes ? keeping::decode_saved(*bytes).register_state() : keeping::RegisterState();
      if (metadata.version() > newest.version()) newest = metadata;
    }
    return keeping::voters_of(newest);
  }

  SmallCluster cluster{nodes, {}, SmallCluster::Keepers::agreed};
};

/// The parameter is when the disk begins to hang, within the period at which an idle voter tries it.
class HungDisk : public FailingDisk, public testing::WithParamInterface<int> {};

TEST_P(HungDisk, AnotherMachineCanGoOnceTheNodeHasNoticed) {
  cluster.world.run_for(GetParam() * 1s);
  const std::vector<sim::Machine*> followers = cluster.followers();
  bool has_noticed = false;
  cluster.world.on_send = [&](sim::Machine& from, const Address&, Lane lane, ByteView message) {
    if (&from != followers[0] || lane != Lane::control) return;
    const wire::Envelope envelope = wire::open(message);
    has_noticed |= envelope.has_heartbeat() && envelope.heartbeat().status().free_disk_bytes() == 0;
  };
  followers[0]->faults.disk_hangs = true;
  cluster.await([&] { return has_noticed; });
  cluster.world.on_send = nullptr;
  cluster.world.run_for(500ms);
  EXPECT_THAT(voters(), Not(Contains(followers[0]->address())));
  followers[1]->crash();
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));
}

INSTANTIATE_TEST_SUITE_P(AtAnyTime, HungDisk, testing::Range(0, 30, 3));

/// The parameter is the node that is drained.
class DrainWithoutMark : public FailingDisk, public testing::WithParamInterface<size_t> {
 protected:
  void drain() {
    const auto request = [&](Client& client, auto done) { client.drain(draining_node.address(), done); };
    ASSERT_FALSE(cluster.ask<ClusterStatus>(request).refusal);
  }

  void drain_and_switch_off() {
    draining_node.faults.disk_fails = [](const std::string&) { return true; };
    drain();
    draining_node.cut_power();
    draining_node.faults = {};
    ASSERT_FALSE(draining_node.drive().find(std::string(drain_mark_path)));
  }

  void note_metadata() {
    for (size_t node = 0; node < nodes; ++node)
      metadata[node] = *cluster.machine(node).drive().find(keeping::saved_path);
  }

  /// After a power cut, every node has the metadata that was noted.
  void put_back_metadata() {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
    for (size_t node = 0; node < nodes; ++node) {
      ASSERT_FALSE(cluster.machine(node).drive().replace(keeping::saved_path, metadata[node]));
      cluster.machine(node).start();
    }
  }

  void recover_on_one_machine() {
    const sim::Machine& survivor = cluster.machine((GetParam() + 1) % nodes);
    std::vector<Address> gone{draining_node.address()};
    for (const size_t other : {2, 3}) {
      sim::Machine& machine = cluster.machine((GetParam() + other) % nodes);
      machine.crash();
      gone.push_back(machine.address());
    }
    bool works = false;
    sim::Machine& terminal = cluster.world.add_client("operator");
    terminal.process().emplace<Recovery>(terminal.process().loop(), terminal.process().network(),
                                         std::vector{survivor.address()}, gone,
                                         [&](const std::string& obstacle) { works = obstacle.empty(); });
    cluster.await([&] { return works; });
    terminal.crash();
    cluster.await([&] { return voters().size() == 1; });
  }

  NodeStatus::State state_of_draining_node() {
    cluster.world.run_for(1min);
    const ClusterStatus status = cluster.status();
    const auto found = std::ranges::find(status.nodes(), draining_node.address(), &NodeStatus::name);
    if (found == status.nodes().end()) throw std::runtime_error("the node has not joined");
    return found->state();
  }

  /// Before it has reached the coordinator.
  bool gets_a_seat_at_a_new_address(const sim::Drive::Image& disk) {
    sim::Machine& moved = cluster.add_node();
    moved.cut_power();
    moved.drive().restore(disk);
    moved.faults.cut_from_store = true;
    moved.start();
    return cluster.world.run_until([&] { return voters().contains(moved.address()); }, 1min);
  }

  bool is_voter() { return voters().contains(draining_node.address()); }

  sim::Machine& draining_node = cluster.machine(GetParam());
  std::array<Bytes, nodes> metadata;
};

TEST_P(DrainWithoutMark, OutlivesMetadataThatGoesBack) {
  note_metadata();
  drain_and_switch_off();
  const size_t files = draining_node.drive().list(std::string(checkpoint_store_folder)).size();
  put_back_metadata();
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));
  EXPECT_LE(draining_node.drive().list(std::string(checkpoint_store_folder)).size(), files);
  EXPECT_EQ(state_of_draining_node(), NodeStatus::DRAINED);
  EXPECT_FALSE(is_voter());
}

TEST_P(DrainWithoutMark, DoesNotReturnWithTheMetadataOnceItHasEnded) {
  drain_and_switch_off();
  note_metadata();
  draining_node.drive().restore({});
  draining_node.start();
  ASSERT_EQ(state_of_draining_node(), NodeStatus::IDLE);
  put_back_metadata();
  EXPECT_EQ(state_of_draining_node(), NodeStatus::IDLE);
  EXPECT_TRUE(is_voter());
}

TEST_P(DrainWithoutMark, WaitsUntilTwoMachinesThatStayHaveItInTheirMetadataFiles) {
  for (const size_t other : {1, 2}) {
    cluster.machine((GetParam() + other) % nodes).faults.disk_fails = [](const std::string& path) {
      return path == metadata_file_path(forgotten_list);
    };
  }
  draining_node.faults.disk_fails = [](const std::string& path) { return path == drain_mark_path; };
  bool has_returned = false;
  cluster.client().drain(draining_node.address(),
                         [&](const auto& answer) { has_returned = !answer.refusal; });
  cluster.world.run_for(1min);
  EXPECT_FALSE(has_returned);
  EXPECT_THAT(cluster.reasons_to_wait, Contains(testing::HasSubstr("disks of two other machines")));
  cluster.machine((GetParam() + 1) % nodes).faults = {};
  cluster.await([&] { return has_returned; });
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeThatHasNotReachedTheCoordinator) {
  drain_and_switch_off();
  draining_node.faults.cut_from_store = true;
  draining_node.start();
  EXPECT_FALSE(cluster.world.run_until([&] { return is_voter(); }, 1min));
}

TEST_P(DrainWithoutMark, KeepsNoOtherNodeAtItsAddressFromASeat) {
  drain_and_switch_off();
  draining_node.drive().restore({});
  cluster.options.name = "successor";
  draining_node.start();
  cluster.await([&] { return is_voter(); });
}

TEST_P(DrainWithoutMark, EndsForAWipedNodeThatIsTheSecondMachineAfterRecover) {
  drain_and_switch_off();
  recover_on_one_machine();
  draining_node.drive().restore({});
  draining_node.start();
  EXPECT_EQ(state_of_draining_node(), NodeStatus::IDLE);
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeThatIsTheSecondMachineAfterRecover) {
  drain_and_switch_off();
  recover_on_one_machine();
  draining_node.start();
  ASSERT_FALSE(cluster.world.run_until([&] { return is_voter(); }, 1min));
  // It has reached no coordinator, but can be put back into service as any drained node can.
  ASSERT_TRUE(draining_node.drive().find(std::string(drain_mark_path)));
  draining_node.drive().remove(std::string(drain_mark_path));
  draining_node.restart();
  EXPECT_EQ(state_of_draining_node(), NodeStatus::IDLE);
  EXPECT_TRUE(is_voter());
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeThatKeepsItsNameAtANewAddress) {
  drain_and_switch_off();
  cluster.options.name = draining_node.address();
  EXPECT_FALSE(gets_a_seat_at_a_new_address(draining_node.drive().durable()));
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeWithANewNameAndAddress) {
  drain_and_switch_off();
  EXPECT_FALSE(gets_a_seat_at_a_new_address(draining_node.drive().durable()));
}

TEST_P(DrainWithoutMark, GivesNoSeatToADiskThatHasGoneBack) {
  const sim::Drive::Image in_service = draining_node.drive().durable();
  drain();
  draining_node.cut_power();
  draining_node.drive().restore(in_service);
  draining_node.faults.cut_from_store = true;
  draining_node.start();
  EXPECT_FALSE(cluster.world.run_until([&] { return is_voter(); }, 1min));
}

TEST_P(DrainWithoutMark, GivesNoSeatToADiskThatHasGoneBackAndHasANewNameAndAddress) {
  const sim::Drive::Image in_service = draining_node.drive().durable();
  drain();
  EXPECT_FALSE(gets_a_seat_at_a_new_address(in_service));
}

TEST_P(DrainWithoutMark, KeepsNoMachineFromASeatWhoseImageIsKnownToBeShared) {
  const sim::Drive::Image image = draining_node.drive().durable();
  sim::Machine& clone = cluster.add_node();
  clone.cut_power();
  clone.drive().restore(image);
  clone.start();
  cluster.world.run_for(1min);
  drain();
  EXPECT_TRUE(gets_a_seat_at_a_new_address(image));
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeWhoseIdIsMissing) {
  drain_and_switch_off();
  cluster.options.name = draining_node.address();
  sim::Drive::Image disk = draining_node.drive().durable();
  disk.erase(std::string(folder_id_path));
  EXPECT_FALSE(gets_a_seat_at_a_new_address(disk));
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeThatHasLostItsIdAndKeepsItsNameAtANewAddress) {
  drain_and_switch_off();
  cluster.options.name = draining_node.address();
  ASSERT_FALSE(draining_node.drive().replace(std::string(folder_id_path), bytes_of("rot")));
  EXPECT_FALSE(gets_a_seat_at_a_new_address(draining_node.drive().durable()));
}

TEST_P(DrainWithoutMark, GivesNoSeatWhileMetadataThatHasGoneBackIsNotRepaired) {
  note_metadata();
  drain_and_switch_off();
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).faults.cut_from_store = true;
  put_back_metadata();
  cluster.world.run_for(1min);
  EXPECT_FALSE(is_voter());
}

TEST_P(DrainWithoutMark, GivesNoSeatToANodeWhoseRowHasLeftTheMetadata) {
  drain_and_switch_off();
  // Another node brings word of a thousand later drains.
  sim::Machine& other = cluster.machine((GetParam() + 1) % nodes);
  other.cut_power();
  const std::string path = metadata_file_path(forgotten_list);
  MetadataFile list = decode_metadata_file(*other.drive().find(path));
  NodeTable table = list.nodes();
  for (uint64_t id = 0; id < 1000; ++id)
    raise_state(table, 1, new_folder_id(id), "other", NodeTable::DRAINED);
  put_nodes(list, table);
  ASSERT_FALSE(other.drive().replace(path, encode_metadata_file(list)));
  other.start();
  cluster.world.run_for(1min);
  draining_node.faults.cut_from_store = true;
  draining_node.start();
  EXPECT_FALSE(cluster.world.run_until([&] { return is_voter(); }, 1min));
}

INSTANTIATE_TEST_SUITE_P(OfEachNode, DrainWithoutMark, testing::Range<size_t>(0, 4));

/// Of five machines with a finished run, only 1 and 2 are left. The first `drained` of those had been
/// drained.
void recover_on_two_machines(SmallCluster& cluster, size_t drained) {
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  std::vector<Address> survivors, gone;
  for (const size_t node : {1, 2}) {
    survivors.push_back(cluster.machine(node).address());
    if (node > drained) continue;
    const auto request = [&](Client& client, auto done) { client.drain(survivors.back(), done); };
    ASSERT_FALSE(cluster.ask<ClusterStatus>(request).refusal);
  }
  for (const size_t node : {0, 3, 4}) {
    cluster.machine(node).crash();
    gone.push_back(cluster.machine(node).address());
  }
  std::string obstacle = "none has been told";
  sim::Process& terminal = cluster.world.add_client("operator").process();
  auto& recovery = terminal.emplace<Recovery>(terminal.loop(), terminal.network(), survivors, gone,
                                              [&](const std::string& latest) { obstacle = latest; });
  if (drained == survivors.size()) {
    cluster.world.run_for(3min);
    ASSERT_THAT(obstacle, testing::HasSubstr("--seat-drained"));
    recovery.seat_drained_nodes();
  }
  ASSERT_TRUE(cluster.world.run_until([&] { return obstacle.empty(); }, 3min));
  terminal.machine().crash();
}

TEST(DrainedSurvivors, DoNotKeepTheOneThatStaysFromAnswering) {
  SmallCluster cluster{5, {}, SmallCluster::Keepers::agreed};
  ASSERT_NO_FATAL_FAILURE(recover_on_two_machines(cluster, 1));
  cluster.world.run_for(1min);
  const ClusterStatus status = cluster.status();
  EXPECT_EQ(status.nodes_size(), 2);
  ASSERT_EQ(status.runs_size(), 1);
  EXPECT_EQ(status.runs(0).saved_step(), 10);
}

TEST(DrainedSurvivors, RecoverTheClusterUntilOtherMachinesComeAndTakeTheirSeats) {
  SmallCluster cluster{5, {}, SmallCluster::Keepers::agreed};
  ASSERT_NO_FATAL_FAILURE(recover_on_two_machines(cluster, 2));
  const auto drained = [&] {
    const ClusterStatus status = cluster.status();
    return std::ranges::count(status.nodes(), NodeStatus::DRAINED, &NodeStatus::state);
  };
  EXPECT_EQ(drained(), 0) << "they hold the only metadata";
  cluster.add_node();
  cluster.add_node();
  cluster.world.run_for(2min);
  EXPECT_EQ(drained(), 2);
}

}  // namespace
}  // namespace halo
