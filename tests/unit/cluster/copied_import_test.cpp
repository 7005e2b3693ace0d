// A run whose first state the nodes copy from an earlier run's save, while one of them fails.
#include "model/load.hpp"
#include "reference/reference.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

TEST(CopiedImport, GoesOnToTheSameBitsWhicheverMachineLosesItsPowerAndWhen) {
  for (size_t trial = 0; trial < 12; ++trial) {
    SCOPED_TRACE(trial);
    SmallCluster cluster(4);
    cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
    const RunCatalogue origin =
        cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); }).value;

    Submission rest{.definition = gossips(20), .plugin = bytes_of("gossips"), .forget_earlier_runs = true};
    rest.definition.set_first_step(10);
    rest.definition.set_import_hash("step 10");
    rest.model = load_model(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so", settings_of(rest.definition));
    rest.saved_state = {
        .state = RunFiles::of(origin.run).saves.back(), .model = rest.model, .is_on_nodes = true};

    sim::Machine& victim = cluster.machine(trial % 4);
    cluster.world.on_send = [&, left = 14 + 4 * trial](auto&, auto&, Lane lane, ByteView) mutable {
      if (lane == Lane::bulk && left != 0 && --left == 0) victim.cut_power();
    };
    const auto answer = cluster.ask<RunStatus>([&](Client& client, auto done) { client.submit(rest, done); });
    ASSERT_FALSE(answer.refusal) << answer.refusal->text;
    EXPECT_FALSE(victim.powered());

    const Transcript& told = cluster.watch();
    cluster.await([&] { return told.ending.has_value(); });
    Reference reference(rest.model, rest.definition.seed());
    reference.generate();
    for (int step = 0; step < 20; ++step) reference.step();
    EXPECT_EQ(told.ending->digest(), reference.digest().hex());
    cluster.world.on_send = nullptr;
  }
}

}  // namespace
}  // namespace halo
