// A register state that is out of date, and seems to have a quorum, must not take the place of the newest
// one.
#include <gmock/gmock.h>

#include <optional>

#include "unit/keeper/simulated_cluster.hpp"

namespace halo::keeping {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using Nodes = std::vector<size_t>;

class StaleRegisterState : public testing::TestWithParam<int> {
 protected:
  /// The nodes from `running` on have never been started.
  SimulatedCluster& begin(size_t nodes, size_t keepers, size_t running) {
    cluster_.emplace(GetParam(), nodes, keepers, keepers == 2 ? 1 : 3);
    for (size_t late = running; late < nodes; ++late) (*cluster_)[late].cut_power();
    EXPECT_TRUE(cluster_->progresses(0));
    cluster_->world.run_for(15s);
    return *cluster_;
  }

  void start(const Nodes& nodes) {
    for (const size_t node : nodes) (*cluster_)[node].start();
  }

  void join(const Nodes& nodes) {
    start(nodes);
    for (const size_t node : nodes) EXPECT_TRUE(cluster_->progresses(node, 1min));
    cluster_->world.run_for(15s);
  }

  /// A killed node refuses connections. One without power lets them hang.
  void end(size_t node) { GetParam() % 2 == 0 ? (*cluster_)[node].crash() : (*cluster_)[node].cut_power(); }

  void drain_and_wipe(size_t node) {
    EXPECT_TRUE(cluster_->drain(node));
    end(node);
    (*cluster_)[node].drive().restore({});
  }

  /// Every voter that is running then has the newest committed value.
  void pause_committed_values() {
    for (auto& node : cluster_->nodes) node.persists = false;
    cluster_->world.run_for(15s);
  }

  void expect_progress(const Nodes& nodes) {
    for (auto& node : cluster_->nodes) node.persists = true;
    for (const size_t node : nodes) EXPECT_TRUE(cluster_->progresses(node, 2min)) << "node " << node;
  }

  void TearDown() override {
    if (cluster_) {
      EXPECT_THAT(cluster_->violations, IsEmpty());
    }
  }

 private:
  std::optional<SimulatedCluster> cluster_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StaleRegisterState, testing::Range(0, 6));

TEST_P(StaleRegisterState, RecoverAtAVoterThatWasAwayFindsItsSuccessor) {
  SimulatedCluster& cluster = begin(4, 3, 3);
  end(0);
  join({3});
  pause_committed_values();
  for (const size_t destroyed : {1, 2}) end(destroyed);
  cluster.world.run_for(GetParam() * 7s);

  start({0});
  EXPECT_TRUE(cluster.recover({"n1", "n2"}, 0, 1min));
  expect_progress({0, 3});
}

TEST_P(StaleRegisterState, RecoverWaitsForEveryKnownNodeThatIsNotDeclaredGone) {
  SimulatedCluster& cluster = begin(4, 3, 4);
  end(3);
  cluster.world.run_for(15s);
  end(0);
  join({3});
  pause_committed_values();
  for (const size_t node : {1, 2, 3}) end(node);

  start({0});
  EXPECT_FALSE(cluster.recover({"n1", "n2"}, 0, 10min));
  EXPECT_THAT(cluster.nodes[0].waiting, HasSubstr(cluster.address(3)));
  start({3});
  expect_progress({0, 3});
}

TEST_P(StaleRegisterState, RecoverNeedNotBeToldOfDrainedNodes) {
  SimulatedCluster& cluster = begin(7, 3, 7);
  for (const size_t node : {6, 5, 4, 0}) drain_and_wipe(node);
  pause_committed_values();
  for (const size_t destroyed : {1, 2}) end(destroyed);
  cluster.world.run_for(10s);

  EXPECT_TRUE(cluster.recover({"n1", "n2"}, 3));
  expect_progress({3});
}

TEST_P(StaleRegisterState, OldDiskAndWipedFormerVoterGiveWayToVotersThatJoinedLater) {
  SimulatedCluster& cluster = begin(4, 2, 2);
  const sim::Drive::Image old = cluster[0].drive().durable();
  join({2, 3});
  drain_and_wipe(1);
  expect_progress({2});

  end(0);
  cluster[0].drive().restore(old);
  cluster.world.run_for(GetParam() * 7s);
  start({0, 1});
  expect_progress({0, 1, 2, 3});
}

TEST_P(StaleRegisterState, VotersThatTheWipedNodesFilesNameAreAwaitedForAnyTime) {
  SimulatedCluster& cluster = begin(4, 2, 2);
  const sim::Drive::Image old = cluster[0].drive().durable();
  join({2, 3});
  drain_and_wipe(1);
  cluster.nodes[1].known.voters = {cluster.address(0), cluster.address(2), cluster.address(3)};
  expect_progress({2});

  cluster.cut_all_power();
  cluster[0].drive().restore(old);
  start({0, 1});
  EXPECT_FALSE(cluster.progresses(0, 10min));
  EXPECT_THAT(cluster.nodes[0].waiting, HasSubstr(cluster.address(2)));
  start({2, 3});
  expect_progress({0, 1, 2, 3});
}

TEST_P(StaleRegisterState, NobodyWaitsForAnAddressThatADamagedDiskHasMadeUp) {
  SimulatedCluster& cluster = begin(3, 3, 3);
  cluster.cut_all_power();
  sim::Drive::Image image = cluster[0].drive().durable();
  Bytes hints = *image.at(hints_path);
  *std::ranges::find(hints, std::byte{'n'}) = std::byte{'o'};
  cluster[0].drive().restore({{hints_path, std::make_shared<const Bytes>(hints)}});
  start({0, 1, 2});
  expect_progress({0, 1, 2});
}

/// Committed values are lost here, which only the runs' metadata files make up for. With a keeper alive, the
/// two leaders would meet there.
TEST_P(StaleRegisterState, TwoSidesThatBothWentOnBecomeOneThoughNoKeeperIsLeft) {
  SimulatedCluster cluster(GetParam(), 7, 2, 1);
  ASSERT_TRUE(cluster.progresses(0));
  cluster.world.run_for(15s);
  for (const size_t keeper : {0, 1}) {
    ASSERT_TRUE(cluster.drain(keeper));
    cluster[keeper].cut_power();
  }
  cluster.world.run_for(15s);
  sim::Machine& terminal = cluster.world.add_client("operator");
  cluster.world.partition({&cluster[2], &cluster[3], &terminal});
  cluster.world.run_for(15s);
  sim::Process& process = terminal.process();
  process.emplace<Recovery>(process.loop(), process.network(), std::vector{cluster.address(2)},
                            std::vector<std::string>{"n4", "n5", "n6"}, [](const std::string&) {});
  ASSERT_TRUE(cluster.progresses(2, 1min) && cluster.progresses(4));
  const auto store_of = [&](size_t node) { return cluster.saved(node).register_state().store_id(); };
  ASSERT_NE(store_of(2), store_of(4));

  cluster.world.heal();
  cluster.world.run_for(1min);
  for (size_t node = 2; node < 7; ++node) {
    EXPECT_EQ(store_of(node), store_of(2)) << node;
    EXPECT_TRUE(cluster.progresses(node)) << node;
  }
}

TEST_P(StaleRegisterState, ADiskFromBeforeTheFirstGenerationBeginsAnotherClusterId) {
  SimulatedCluster cluster(GetParam(), 2, 2, 1);
  const auto has_synced_a_register_state = [&] {
    const auto bytes = cluster[0].drive().durable(saved_path);
    return bytes && decode_saved(*bytes).register_state().has_version();
  };
  ASSERT_TRUE(cluster.world.run_until(has_synced_a_register_state, 30s));
  const sim::Drive::Image old = cluster[0].drive().durable();
  ASSERT_EQ(decode_saved(*old.at(saved_path)).register_state().generation(), 0U);
  ASSERT_TRUE(cluster.progresses(0));
  const uint64_t bootstrapped = cluster.saved(0).bootstrapped();

  cluster.cut_all_power();
  cluster[0].drive().restore(old);
  cluster[1].drive().restore({});
  for (const size_t node : {0, 1}) cluster[node].start();
  ASSERT_TRUE(cluster.progresses(0));
  EXPECT_NE(cluster.saved(0).register_state().cluster_id(), bootstrapped);
}

}  // namespace
}  // namespace halo::keeping
