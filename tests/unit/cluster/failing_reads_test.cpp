// A node that cannot list or open its files may have any of them.
#include "cluster/metadata.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

struct Fault {
  std::errc error;
  bool of_listings, of_shards;
};

constexpr Fault no_file_handles{std::errc::too_many_files_open, true, true};
constexpr Fault bad_folder{std::errc::io_error, true, false};
constexpr Fault bad_disk{std::errc::io_error, true, true};
constexpr Fault forbidden_files{std::errc::permission_denied, false, true};

void fail_reads(sim::Machine& machine, Fault fault) {
  machine.faults.read_fails = [fault](const std::string& path) {
    const bool fails =
        path == checkpoint_store_folder ? fault.of_listings : id_in_name(path) && fault.of_shards;
    return fails ? make_error_code(fault.error) : std::error_code();
  };
}

using FailingReads = testing::TestWithParam<Fault>;
using HiddenCopies = FailingReads;

INSTANTIATE_TEST_SUITE_P(Errors, FailingReads,
                         testing::Values(no_file_handles, bad_folder, bad_disk, forbidden_files));
INSTANTIATE_TEST_SUITE_P(Errors, HiddenCopies, testing::Values(no_file_handles, bad_folder, bad_disk));

TEST_P(FailingReads, NoReplicaIsDrainedUntilItsCopiesHaveBeenMadeElsewhere) {
  SmallCluster cluster(5);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const auto catalogue =
      cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
  RunFiles files = RunFiles::of(catalogue.value.run);
  const Shard& model = files.model;  // which cannot be recomputed
  for (sim::Machine& machine : cluster.world.machines()) {
    fail_reads(machine, GetParam());
    // Otherwise the nodes would store the model again from their memory, and recompute the rest.
    machine.faults.disk_fails = [](const std::string& path) { return path.starts_with("incoming"); };
  }
  cluster.world.run_for(1min);

  std::optional<Answer<ClusterStatus>> answer;
  cluster.client().drain(model.replicas.back(), [&](Answer<ClusterStatus> given) { answer = given; });
  cluster.world.run_for(3min);
  ASSERT_FALSE(answer);
  EXPECT_THAT(cluster.reasons_to_wait, testing::Contains(testing::HasSubstr(" cannot ")));

  for (sim::Machine& machine : cluster.world.machines()) machine.faults = {};
  cluster.await([&] { return answer.has_value(); });
  EXPECT_FALSE(answer->refusal);
}

TEST_P(HiddenCopies, ARunDoesNotGoBackBeyondItsSavedStepWhileTheyLast) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(2000), 30);
  const uint64_t saved = told.saved.back().step();
  for (size_t node = 0; node < 3; ++node) {
    fail_reads(cluster.machine(node), GetParam());
    cluster.machine(node).restart();
  }
  cluster.world.run_for(2min);
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).faults.read_fails = nullptr;
  cluster.await([&] { return told.saved.back().step() > saved + 50; });
  for (const Rollback& rollback : told.rollbacks) EXPECT_GE(rollback.from_step(), saved);
}

}  // namespace
}  // namespace halo
