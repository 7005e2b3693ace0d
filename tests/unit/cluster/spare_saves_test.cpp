// Two histories of a run have saved the same step, and meet while the replicas of both saves are away.
#include "cluster/coordinator/facts/registry.hpp"
#include "cluster/metadata_file.hpp"
#include "cluster/timeline.hpp"
#include "model/load.hpp"
#include "platform/sim/store_service.hpp"
#include "reference/reference.hpp"
#include "small_cluster.hpp"
#include "support/stored_manifests.hpp"

namespace halo {
namespace {

using Side = std::vector<size_t>;

/// The parameter is the side whose replicas return. The import and all other saves are lost.
class TwoSavesOfOneStep : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    for (size_t node = 2; node < nodes; ++node) cluster.machine(node).cut_power();
    submit_with_import();
    Metadata stale = stored_metadata();
    cut_power();
    for (const size_t node : sides[1]) copy_files(0, node, checkpoint_store_folder);
    go_on_to_step_20(0);
    std::mt19937_64 random(1);
    begin_timeline(stale, random);
    put_back(stale);
    go_on_to_step_20(1);

    for (const size_t side : {0, 1}) {
      copy_files(sides[side][0], others[side], metadata_files_folder);
      copy_files(sides[side][0], others[side], model);
      for (const size_t node : sides[side]) remove_all_states_but(node, saves[side].id);
    }
    start(others);
    cluster.world.run_for(3min);
  }

  void submit_with_import() {
    Submission submission{gossips(10), bytes_of("gossips")};
    submission.definition.set_import_hash("the reference's first state");
    submission.model =
        load_model(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so", settings_of(submission.definition));
    Reference reference(submission.model, submission.definition.seed());
    reference.generate();
    submission.next_chunk = [chunk = pack(submission.model->world, reference.state())]() mutable {
      return std::exchange(chunk, {});
    };
    cluster.ask<RunStatus>([&](Client& client, auto done) { client.submit(submission, done); });
    await_step(10);
    model = files().model.name;
  }

  void go_on_to_step_20(size_t side) {
    start(sides[side]);
    resume(20);
    saves[side] = files().saves.back();
    cut_power();
  }

  void resume(uint64_t steps) {
    cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(0, steps, done); });
    await_step(steps);
  }

  void await_step(uint64_t step) {
    cluster.await([&] { return last_saved_step(*find_run(stored_metadata())) == step; });
    cluster.world.run_for(10s);
  }

  void start(const Side& side) {
    for (const size_t node : side) cluster.machine(node).start();
  }

  void cut_power() {
    for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
    cluster.world.run_for(10s);
  }

  void copy_files(size_t from, size_t to, std::string_view prefix) {
    sim::Drive::Image image = cluster.machine(to).drive().durable();
    for (const auto& file : cluster.machine(from).drive().durable()) {
      if (file.first.starts_with(prefix)) image.insert(file);
    }
    cluster.machine(to).drive().restore(image);
  }

  void remove_all_states_but(size_t node, const SaveId& save) {
    sim::Drive::Image image = cluster.machine(node).drive().durable();
    std::erase_if(image, [&](const auto& file) {
      return file.first.ends_with(".piece") && id_in_name(file.first) != save;
    });
    cluster.machine(node).drive().restore(image);
  }

  Metadata stored_metadata() {
    return parse_metadata(MetadataLog(cluster.world.newest_store().state().list(metadata_key)).plain());
  }

  void put_back(const Metadata& metadata) {
    StoreState& store = cluster.world.newest_store().state();
    Store::Transaction change{.puts = {{metadata_key, encode_metadata(metadata)}}};
    for (const Store::Entry& entry : store.list(metadata_key + "/").entries)
      change.removals.push_back(entry.key);
    store.commit(change);
  }

  RunFiles files() { return files_on_disks(cluster.world, *find_run(stored_metadata())); }

  size_t copies_of(const Shard& shard) {
    size_t copies = 0;
    for (size_t node = 0; node < nodes; ++node)
      copies += cluster.machine(node).running() && cluster.machine(node).drive().durable(shard.name) ? 1 : 0;
    return copies;
  }

  static constexpr size_t nodes = 6;
  const std::array<Side, 2> sides{Side{0, 1}, Side{2, 3}};
  const Side others{4, 5};
  const Side& returning = sides[GetParam()];
  SmallCluster cluster{nodes};
  std::array<Manifest, 2> saves;
  std::string model;
};

INSTANTIATE_TEST_SUITE_P(, TwoSavesOfOneStep, testing::Values(0, 1));

TEST_P(TwoSavesOfOneStep, TheRunGoesOnFromTheOneThatReturns) {
  start(returning);
  cluster.world.run_for(3min);
  ASSERT_EQ(files().saves.back().id, saves[GetParam()].id);
  resume(30);
  cluster.expect_right_ending(cluster.watch());
}

TEST_P(TwoSavesOfOneStep, AlsoIfItIsWaitingForThem) {
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(0, 30, done); });
  cluster.world.run_for(3min);
  start(returning);
  cluster.expect_right_ending(cluster.watch());
}

TEST_P(TwoSavesOfOneStep, AReaderIsGivenThatOneAsSoonAsItIsThere) {
  start(returning);
  cluster.await([&] { return static_cast<size_t>(cluster.status().nodes_size()) == 4; });
  const auto answer = cluster.ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); });
  EXPECT_EQ(RunFiles::of(answer.value.run).saves.back().id, saves[GetParam()].id);
}

TEST_P(TwoSavesOfOneStep, ADrainMovesWhatHasReturnedOfEither) {
  const std::vector<Shard>& shards = saves[GetParam()].shards;
  ASSERT_GT(shards.size(), 1);
  for (const size_t node : {0, 1}) cluster.machine(returning[node]).drive().remove(shards[node].name);
  sim::Machine& first = cluster.machine(returning[0]);
  first.start();
  cluster.world.run_for(1s);
  EXPECT_FALSE(
      cluster.ask<ClusterStatus>([&](Client& client, auto done) { client.drain(first.address(), done); })
          .refusal);
  first.cut_power();
  cluster.machine(returning[1]).start();
  cluster.world.run_for(1min);
  resume(30);
  cluster.expect_right_ending(cluster.watch());
}

TEST_P(TwoSavesOfOneStep, TheOtherIsDeletedOnceThatOneHasItsCopies) {
  start(returning);
  cluster.world.run_for(1min);
  start(sides[1 - GetParam()]);
  cluster.world.run_for(3min);
  for (const Shard& shard : saves[GetParam()].shards) EXPECT_GE(copies_of(shard), 2);
  for (const Shard& shard : saves[1 - GetParam()].shards) EXPECT_EQ(copies_of(shard), 0);
}

}  // namespace
}  // namespace halo
