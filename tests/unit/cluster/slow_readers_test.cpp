// A reader finishes, however slow it or its link is, and whichever nodes restart meanwhile.
#include "checkpoint/hold.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

RunCatalogue catalogue_of(SmallCluster& cluster) {
  return cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); }).value;
}

Manifest last_save(const RunCatalogue& catalogue) { return RunFiles::of(catalogue.run).saves.back(); }

/// Of every copy of the last save.
CheckResult verify(SmallCluster& cluster, const RunCatalogue& catalogue) {
  std::optional<CheckResult> result;
  const CheckpointStore::JobPtr job = cluster.client().checkpoint_store().verify(
      last_save(catalogue).shards, nullptr, catalogue.replicas, [&](CheckResult given) { result = given; });
  cluster.await([&] { return result.has_value(); });
  return *result;
}

/// Returns why the last save cannot be read, or "".
std::string read(SmallCluster& cluster, const RunCatalogue& catalogue) {
  std::optional<std::string> failure;
  const auto drop = [](const Bytes&, const std::function<void()>& freed) { freed(); };
  const CheckpointStore::JobPtr job = cluster.client().checkpoint_store().restore(
      {last_save(catalogue).shards, {everywhere}, catalogue.replicas, drop},
      [&](const RestoreResult& result) { failure = result.failure; });
  cluster.await([&] { return failure.has_value(); });
  return *failure;
}

class HeldSave : public testing::Test {
 protected:
  HeldSave() {
    RunDefinition definition = gossips(1'000'000);
    (*definition.mutable_settings())["agents"] = "20";
    definition.set_save_every(50);
    told = &cluster.run_until_saved(definition, 50);
    catalogue = catalogue_of(cluster);
    bool is_placed = false;
    sim::Process& process = reader.process();
    process.emplace<Hold>(process.loop(), process.network(), catalogue.replicas, last_save(catalogue).id,
                          [&] { is_placed = true; });
    cluster.await([&] { return is_placed; });
    cluster.world.find("client")->process().network().reset_connections();  // It would keep the save too.
  }

  void go_on_for(Duration time) {
    cluster.world.run_for(time);
    const size_t saves = told->saved.size();
    cluster.await([&] { return told->saved.size() > saves + 3; });
  }

  SmallCluster cluster{4};
  sim::Machine& reader = cluster.world.add_client("reader");
  const Transcript* told = nullptr;
  RunCatalogue catalogue;
};

TEST_F(HeldSave, OutlastsAReadersPauseAndItsCoordinator) {
  reader.pause();
  go_on_for(2 * Hold::grace);
  cluster.coordinator().restart();
  go_on_for(2 * Hold::grace);
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
}

TEST_F(HeldSave, OutlastsARestartOfEachNodeInTurn) {
  for (size_t node = 0; node < 4; ++node) {
    cluster.machine(node).restart();
    go_on_for(Hold::grace / 2);
  }
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
}

TEST_F(HeldSave, WhoseReaderEndsWhileThereIsNoCoordinatorHoldsNoForgetUp) {
  const uint64_t run = catalogue.run.id();
  go_on_for(5s);
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.stop(run, done); });
  sim::Machine& coordinator = cluster.coordinator();
  cluster.world.store().available = false;
  coordinator.crash();
  reader.crash();
  cluster.world.run_for(2 * Hold::grace);
  cluster.world.store().available = true;
  coordinator.start();
  EXPECT_FALSE(
      cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.forget(run, done); }).refusal);
}

/// No node then has the reader's connection, and the coordinator has changed.
class UnseenHold : public HeldSave {
 protected:
  UnseenHold() {
    reader.pause();
    for (size_t turn = 0; turn < 8; ++turn) {
      cluster.machine(turn % 4).restart();
      go_on_for(Hold::grace / 2);
    }
    go_on_for(2 * Hold::grace);
  }

  bool is_deleted() {
    return verify(cluster, catalogue).unreadable.size() == last_save(catalogue).shards.size();
  }
};

TEST_F(UnseenHold, KeepsItsSaveUntilTheReaderWakesAndEnds) {
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
  reader.resume();
  go_on_for(Hold::grace);
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
  reader.crash();
  go_on_for(2 * Hold::grace);
  EXPECT_TRUE(is_deleted());
}

TEST_F(UnseenHold, KeepsItsRunFromBeingForgottenUntilTheReaderWakesAndEnds) {
  const uint64_t run = catalogue.run.id();
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.stop(run, done); });
  bool is_forgotten = false;
  cluster.client().forget(run, [&](const auto&) { is_forgotten = true; });
  cluster.world.run_for(2 * Hold::grace);
  cluster.coordinator().restart();
  cluster.world.run_for(2 * Hold::grace);
  ASSERT_FALSE(is_forgotten);
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
  reader.resume();
  cluster.world.run_for(Hold::grace);
  reader.crash();
  cluster.await([&] { return is_forgotten; });
}

TEST_F(UnseenHold, WhoseReaderHasEndedHoldsAForgetUpOnlyForAWhile) {
  const uint64_t run = catalogue.run.id();
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.stop(run, done); });
  reader.crash();
  const Duration asked = cluster.world.now();
  EXPECT_FALSE(
      cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.forget(run, done); }).refusal);
  EXPECT_LT(cluster.world.now() - asked, 2min);
}

TEST_F(UnseenHold, IsNotEndedByAnotherReaderOfItsSave) {
  sim::Machine& other = cluster.world.add_client("other");
  other.process().emplace<Hold>(other.process().loop(), other.process().network(), catalogue.replicas,
                                last_save(catalogue).id, [] {});
  go_on_for(5s);
  other.crash();
  go_on_for(2 * Hold::grace);
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
}

TEST_F(UnseenHold, GivesWayWhenTheDisksAreShortOfRoom) {
  ASSERT_FALSE(is_deleted());
  for (size_t node = 0; node < 4; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes();
  }
  cluster.world.run_for(Hold::grace);
  EXPECT_TRUE(is_deleted());
}

TEST_F(HeldSave, OutlastsItsConnections) {
  reader.process().network().reset_connections();
  go_on_for(2 * Hold::grace);
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
}

TEST_F(HeldSave, IsDeletedOnceTheReadersMachineIsGone) {
  go_on_for(Hold::grace);
  reader.cut_power();
  go_on_for(2 * Hold::grace);
  EXPECT_EQ(verify(cluster, catalogue).unreadable.size(), last_save(catalogue).shards.size());
}

TEST(Catalogues, KeepTheirSaveUntilTheyHaveArrived) {
  SmallCluster cluster(3);
  cluster.run_until_saved(gossips(1'000'000), 10);
  const auto bytes = static_cast<int64_t>(catalogue_of(cluster).run.ByteSizeLong());
  Duration& per_byte = cluster.world.find("client")->faults.per_byte_in;
  per_byte = 2 * Hold::grace / bytes;
  const RunCatalogue catalogue = catalogue_of(cluster);
  per_byte = {};
  EXPECT_EQ(read(cluster, catalogue), "");
}

class FinishedRun : public testing::Test {
 protected:
  FinishedRun() {
    cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));
    catalogue = catalogue_of(cluster);
  }

  SmallCluster cluster{3};
  RunCatalogue catalogue;
};

TEST_F(FinishedRun, IsReadAlthoughEveryReplicaIsAwayForAWhile) {
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).crash();
    cluster.world.after(Hold::grace / 2, [this, node] { cluster.machine(node).start(); });
  }
  EXPECT_EQ(read(cluster, catalogue), "");
}

TEST_F(FinishedRun, VerifiesAlthoughAReplicaRestarts) {
  sim::Machine& replica = *cluster.world.find(last_save(catalogue).shards[0].replicas[0]);
  replica.crash();
  cluster.world.after(5s, [&] { replica.start(); });
  EXPECT_THAT(verify(cluster, catalogue).faults, IsEmpty());
}

TEST_F(FinishedRun, IsGivenUpIfNoReplicaReturns) {
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).cut_power();
  const Duration start = cluster.world.now();
  EXPECT_THAT(read(cluster, catalogue), HasSubstr("no replica answers"));
  EXPECT_LT(cluster.world.now() - start, 2 * Hold::grace);
}

TEST_F(FinishedRun, IsReadOverALinkOnWhichOneAnswerTakesMinutes) {
  cluster.world.find("client")->faults.per_byte_in =
      Duration(100s) / static_cast<int64_t>(last_save(catalogue).bytes() / 3);
  EXPECT_EQ(read(cluster, catalogue), "");
}

TEST_F(FinishedRun, IsListedAndWatchedOverSuchALink) {
  cluster.world.find("client")->faults.per_byte_in =
      Duration(100s) / static_cast<int64_t>(catalogue.run.ByteSizeLong());
  EXPECT_EQ(catalogue_of(cluster).run.id(), catalogue.run.id());
  cluster.expect_right_ending(cluster.watch());
}

TEST(Watches, GiveUpOnlyIfTheyAreToldTo) {
  SmallCluster cluster(2);
  const Transcript& patient = cluster.run_until_saved(gossips(100000), 10);
  sim::Process& process = cluster.world.add_client("hasty").process();
  auto& client =
      process.emplace<Client>(process.loop(), process.network(),
                              ClientOptions{.nodes = {"m0:1"}, .patience = 5s, .watches_give_up = true});
  std::optional<Refusal> refusal;
  client.watch({.ended = [&](const Answer<RunStatus>& answer) { refusal = answer.refusal; }});
  cluster.world.run_for(10s);
  ASSERT_FALSE(refusal);
  for (size_t node = 0; node < 2; ++node) cluster.machine(node).cut_power();
  cluster.world.run_for(200s);
  EXPECT_THAT(refusal.value().text, HasSubstr("no coordinator has answered for 5 s"));
  EXPECT_FALSE(patient.ending);
}

}  // namespace
}  // namespace halo
