// A node that cannot list or open its files may have any of them.
#include "cluster/record.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

void fail_reads(sim::Machine& machine, std::errc error) {
  machine.faults.read_fails = [error](const std::string&) { return make_error_code(error); };
}

class FailingReads : public testing::TestWithParam<std::errc> {};

INSTANTIATE_TEST_SUITE_P(Errors, FailingReads,
                         testing::Values(std::errc::too_many_files_open, std::errc::io_error));

TEST_P(FailingReads, NoHolderIsDrainedUntilItsCopiesHaveBeenMadeElsewhere) {
  SmallCluster cluster(5);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const auto catalogue =
      cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
  RunFiles files = RunFiles::of(catalogue.value.run);
  const Piece& model = files.model;  // which cannot be recomputed
  for (const std::string& holder : model.holders) fail_reads(*cluster.world.find(holder), GetParam());
  cluster.world.run_for(1min);

  std::optional<Answer<ClusterStatus>> answer;
  cluster.client().drain(model.holders.back(), [&](Answer<ClusterStatus> given) { answer = given; });
  cluster.world.run_for(3min);
  ASSERT_FALSE(answer);
  EXPECT_THAT(cluster.reasons_to_wait, testing::Contains(testing::HasSubstr("cannot tell")));

  for (sim::Machine& machine : cluster.world.machines()) machine.faults.read_fails = nullptr;
  cluster.await([&] { return answer.has_value(); });
  EXPECT_FALSE(answer->refusal);
}

TEST_P(FailingReads, ARunDoesNotGoBackBeyondItsSavedStepWhileTheyLast) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(2000), 30);
  const uint64_t saved = told.saved.back().step();
  for (size_t node = 0; node < 3; ++node) fail_reads(cluster.machine(node), GetParam());
  cluster.followers().front()->restart();
  cluster.world.run_for(2min);
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).faults.read_fails = nullptr;
  cluster.await([&] { return told.saved.back().step() > saved + 50; });
  for (const Rollback& rollback : told.rollbacks) EXPECT_GE(rollback.from_step(), saved);
}

}  // namespace
}  // namespace halo
