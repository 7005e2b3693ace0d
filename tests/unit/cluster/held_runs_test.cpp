// `forget` takes nothing that a reader, or a machine that is away, may need.
#include "checkpoint/hold.hpp"
#include "cluster/metadata.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::Contains;
using testing::HasSubstr;

struct HeldRuns : testing::Test {
  HeldRuns() {
    cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
    catalogue = cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); }).value;
  }

  ~HeldRuns() override { Hold::reader = 0; }

  void hold() {
    sim::Process& process = reader.process();
    bool is_placed = false;
    process.emplace<Hold>(process.loop(), process.network(), catalogue.replicas, *last_save_of(catalogue.run),
                          [&] { is_placed = true; });
    cluster.await([&] { return is_placed; });
    cluster.world.run_for(2s);
  }

  void forget(uint64_t run) {
    cluster.client().forget(run, [this](const auto& answer) { is_forgotten = !answer.refusal; });
  }

  bool has_files(uint64_t run) {
    for (size_t node = 0; node < 4; ++node) {
      for (const auto& [name, bytes] : cluster.machine(node).drive().durable()) {
        if (name.starts_with(run_folder(run))) return true;
      }
    }
    return false;
  }

  SmallCluster cluster{4, {}, SmallCluster::Keepers::agreed};
  sim::Machine& reader = cluster.world.add_client("reader");
  RunCatalogue catalogue;
  bool is_forgotten = false;
};

TEST_F(HeldRuns, AForgetWaitsForAReader) {
  hold();
  forget(catalogue.run.id());
  cluster.world.run_for(1min);
  EXPECT_FALSE(is_forgotten);
  EXPECT_THAT(cluster.reasons_to_wait, Contains(HasSubstr("is being read")));
  reader.crash();
  cluster.world.run_for(5s);
  EXPECT_TRUE(is_forgotten);
  EXPECT_FALSE(has_files(catalogue.run.id()));
}

TEST_F(HeldRuns, ASubmissionThatForgetsWaitsForEveryReaderButItself) {
  Hold::reader = 1;
  hold();
  reader.pause();
  Hold::reader = 2;
  const Submission next{
      .definition = gossips(20), .plugin = bytes_of("gossips"), .forget_earlier_runs = true, .command = 1};
  cluster.client().submit(next, [this](const auto& answer) { is_forgotten = !answer.refusal; });
  cluster.world.run_for(10s);
  EXPECT_FALSE(is_forgotten);
  reader.crash();
  cluster.await([&] { return is_forgotten; });
}

TEST_F(HeldRuns, TheFilesOfARunThatIsForgottenStayUntilItsReaderEnds) {
  Hold::reader = 1;
  hold();
  const Submission next{
      .definition = gossips(20), .plugin = bytes_of("gossips"), .forget_earlier_runs = true, .command = 1};
  ASSERT_FALSE(cluster.ask<RunStatus>([&](Client& client, auto done) { client.submit(next, done); }).refusal);
  cluster.world.run_for(70s);
  EXPECT_TRUE(has_files(catalogue.run.id()));
  reader.crash();
  cluster.world.run_for(2s);
  EXPECT_FALSE(has_files(catalogue.run.id()));
}

TEST_F(HeldRuns, FilesOfNoRunAreNotForgottenWhileAMachineIsAway) {
  constexpr uint64_t stray = 12345;
  const CheckpointStore::JobPtr storing = cluster.client().checkpoint_store().store_blob(
      {stray}, bytes_of("a model"), catalogue.replicas, {.copies = 4}, [](const SaveResult&) {});
  cluster.world.run_for(30s);
  cluster.machine(3).cut_power();
  cluster.world.run_for(30s);
  forget(stray);
  cluster.world.run_for(1min);
  EXPECT_FALSE(is_forgotten);
  EXPECT_THAT(cluster.reasons_to_wait, Contains(HasSubstr("may have confirmed")));
  cluster.machine(3).start();
  cluster.await([&] { return is_forgotten && !has_files(stray); });
}

}  // namespace
}  // namespace halo
