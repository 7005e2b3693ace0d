// When metadata files are on the disks, and what they protect.
#include <set>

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

using testing::ElementsAre;
using testing::IsEmpty;

uint64_t progress_on(sim::Machine& machine, uint64_t run) {
  const std::shared_ptr<const Bytes> file = machine.drive().durable(metadata_file_path(run));
  return file ? decode_metadata_file(*file).head().progress() : 0;
}

/// A later sketch replaces an earlier one, so each is listed as all the changes of its run that it has.
std::set<std::string> files_on(sim::Machine& machine) {
  std::set<std::string> paths;
  for (const Disk::Entry& file : machine.drive().list(std::string(checkpoint_store_folder))) {
    if (!is_sketch(file.path)) {
      paths.insert(file.path);
      continue;
    }
    const std::string prefix = name_prefix(id_in_name(file.path).value());
    for (uint64_t change = 0; change <= std::stoull(file.path.substr(prefix.size())); ++change)
      paths.insert(fmt::format("{}{}.sketch", prefix, change));
  }
  return paths;
}

bool is_metadata_file(const std::string& path) { return path.starts_with(metadata_files_folder); }

Metadata stored_metadata(SmallCluster& cluster) {
  return parse_metadata(MetadataLog(cluster.world.newest_store().state().list(metadata_key)).plain());
}

/// Of the run's last save, as the store lists it.
std::vector<Shard> last_shards(SmallCluster& cluster) {
  return files_on_disks(cluster.world, *find_run(stored_metadata(cluster))).saves.back().shards;
}

/// Cuts the power, and has the store hold `metadata`. Nodes here have no keepers, so this begins no timeline.
void put_back(SmallCluster& cluster, size_t nodes, const Metadata& metadata) {
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).cut_power();
  cluster.world.run_for(10s);
  StoreState& store = cluster.world.newest_store().state();
  Store::Transaction change{.puts = {{metadata_key, encode_metadata(metadata)}}};
  for (const Store::Entry& metadata_file : store.list(metadata_key + "/").entries)
    change.removals.push_back(metadata_file.key);
  store.commit(change);
}

TEST(MetadataFiles, AreOnEveryNodeWhenAStepIsAnnounced) {
  for (const size_t nodes : {3, 70}) {
    SmallCluster cluster(nodes);
    cluster.machine(1).faults.disk_slowdown = 100;
    const uint64_t run = cluster.submit(gossips(30)).value.run();
    for (size_t node = 0; node < nodes; ++node)
      EXPECT_TRUE(cluster.machine(node).drive().durable(metadata_file_path(run)));
    const Transcript& told = cluster.watch();
    for (size_t heard = 1; heard <= 3; ++heard) {
      cluster.await([&] { return told.saved.size() >= heard; });
      for (size_t node = 0; node < nodes; ++node)
        EXPECT_GT(progress_on(cluster.machine(node), run), told.saved.back().step()) << node;
    }
  }
}

TEST(MetadataFiles, ARunShowsItsNewLastStepAlthoughTheLatestSaveCannotBeTold) {
  SmallCluster cluster(3);
  cluster.run_until_saved(gossips(300), 20);
  cluster.machine(0).faults.disk_fails = cluster.machine(1).faults.disk_fails = is_metadata_file;
  cluster.world.run_for(60s);
  cluster.client().resume(0, 400, [](const auto&) {});
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.status().runs(0).definition().steps(), 400);
}

TEST(MetadataFiles, OneDiskThatTakesNoneHoldsNothingUpButNoStepIsAnnouncedWithOnlyOneCopy) {
  SmallCluster cluster(3);
  cluster.machine(0).faults.disk_fails = is_metadata_file;
  const Transcript& told = cluster.run_until_saved(gossips(300), 20);
  cluster.machine(1).faults.disk_fails = is_metadata_file;
  cluster.world.run_for(60s);
  const RunStatus run = cluster.status().runs(0);
  EXPECT_EQ(run.phase(), RUN_ACTIVE);
  EXPECT_THAT(run.reason(), testing::HasSubstr("metadata file"));
  EXPECT_EQ(run.saved_step(), told.saved.back().step());
  EXPECT_EQ(progress_on(cluster.machine(2), run.run()), run.saved_step() + 11);
  EXPECT_LT(told.saved.back().step(), progress_on(cluster.machine(1), run.run()));

  cluster.machine(0).faults.disk_fails = nullptr;
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(MetadataFiles, ARunIsNotShownAsDoneUntilItsLastIsOnTwoMachines) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(200);
  definition.set_save_every(100);
  const Transcript& told = cluster.run_until_saved(definition, 100);
  for (const size_t node : {0, 1}) cluster.machine(node).faults.disk_fails = is_metadata_file;
  cluster.world.run_for(60s);
  const RunStatus run = cluster.status().runs(0);
  ASSERT_EQ(progress_on(cluster.machine(2), run.run()), 201);
  EXPECT_EQ(run.phase(), RUN_ACTIVE);
  EXPECT_THAT(run.kept_steps(), ElementsAre(100));
  EXPECT_THAT(run.warning(), testing::HasSubstr("metadata file"));

  cluster.machine(0).faults.disk_fails = nullptr;
  cluster.expect_right_ending(told);
}

/// The parameter is the run's last step.
class MetadataFilesOfStep30 : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, MetadataFilesOfStep30, testing::Values(30, 100));

/// Of five machines with three copies, any three have every shard. The other two could take no further save,
/// so the processors are slow meanwhile.
TEST_P(MetadataFilesOfStep30, TheStepWaitsForSlowDisksThatHoldAWholeCopyOfIt) {
  SmallCluster cluster(5);
  RunDefinition definition = gossips(GetParam());
  definition.set_copies(3);
  const Transcript& told = cluster.run_until_saved(definition, 10);
  const uint64_t run = cluster.status().runs(0).run();
  cluster.await([&] { return last_saved_step(*find_run(stored_metadata(cluster))) == 30; });
  for (const size_t node : {0, 1, 2}) cluster.machine(node).faults.disk_hangs = true;
  for (size_t node = 0; node < 5; ++node) cluster.machine(node).faults.compute_slowdown = 200;
  cluster.world.run_for(15s);
  for (size_t node = 0; node < 5; ++node)
    ASSERT_EQ(progress_on(cluster.machine(node), run), node < 3 ? 21 : 31);
  EXPECT_EQ(told.saved.back().step(), 20);
  EXPECT_EQ(cluster.status().runs(0).saved_step(), 20);

  for (const size_t node : {0, 1, 2}) cluster.machine(node).faults.disk_hangs = false;
  for (size_t node = 0; node < 5; ++node) cluster.machine(node).faults.compute_slowdown = 1;
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(MetadataFiles, AStepWaitsForNoDiskThatHoldsOnlyPartOfItNorForGoodForOneThatHoldsAll) {
  for (const uint32_t copies : {2, 4}) {
    SmallCluster cluster(4);
    RunDefinition definition = gossips(30);
    definition.set_copies(copies);
    const Transcript& told = cluster.run_until_saved(definition, 10);
    cluster.await([&] { return last_saved_step(*find_run(stored_metadata(cluster))) == 30; });
    cluster.followers()[0]->faults.disk_hangs = true;
    cluster.world.run_for(10s);
    EXPECT_EQ(told.saved.back().step(), copies == 2 ? 30 : 20);
    cluster.expect_right_ending(told);
  }
}

TEST(MetadataFiles, DisksThatTakeNoneGetNoFurtherShards) {
  SmallCluster cluster(4);
  const Transcript& told = cluster.run_until_saved(gossips(50), 10);
  for (const size_t node : {0, 2}) cluster.machine(node).faults.disk_fails = is_metadata_file;
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
  cluster.machine(1).crash();
  cluster.add_node();
  cluster.world.run_for(30s);
  for (const Shard& shard : last_shards(cluster)) {
    for (size_t node = 0; node < 5; ++node)
      EXPECT_EQ(files_on(cluster.machine(node)).contains(shard.name), node != 0 && node != 2) << node;
  }
}

TEST(MetadataFiles, ADiskThatTakesNoneStillGetsTheCopiesThatCanGoNowhereElse) {
  SmallCluster cluster(3);
  cluster.machine(0).faults.disk_fails = is_metadata_file;
  RunDefinition definition = gossips(30);
  definition.set_copies(3);
  cluster.expect_right_ending(cluster.run_until_saved(definition, 30));
}

/// The successor cannot tell the two cases apart.
TEST(MetadataFiles, ASuccessorTellsOfNoStepWithOneMetadataFileAndOfNoneBeforeTheLastThatWasAnnounced) {
  for (const bool is_announced : {false, true}) {
    SmallCluster cluster(3);
    RunDefinition definition = gossips(200);
    definition.set_save_every(100);
    const Transcript& told = cluster.run_until_saved(definition, 100);
    sim::Machine& coordinator = cluster.coordinator();
    sim::Machine& failing = *cluster.followers()[0];
    failing.faults.disk_fails = is_metadata_file;
    if (!is_announced) coordinator.faults.disk_fails = is_metadata_file;
    cluster.world.run_for(60s);
    ASSERT_EQ(told.saved.back().step(), is_announced ? 200 : 100);

    coordinator.crash();
    cluster.world.after(60s, [&] { failing.faults.disk_fails = nullptr; });
    const RunStatus run = cluster.status().runs(0);
    EXPECT_EQ(run.saved_step(), 200);
    EXPECT_EQ(progress_on(failing, run.run()), 201);
  }
}

TEST(MetadataFiles, OneThatIsLostOrDamagedIsWrittenAgain) {
  SmallCluster cluster(3);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  const uint64_t run = cluster.status().runs(0).run();
  cluster.machine(0).drive().remove(metadata_file_path(run));
  for (const size_t node : {1, 2})
    cluster.machine(node).drive().flip_bit(metadata_file_path(run), cluster.world.random());
  cluster.machine(2).restart();
  cluster.world.run_for(30s);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(progress_on(cluster.machine(node), run), 11);
}

TEST(MetadataFiles, StaleMetadataDeletesNoLaterSaveEvenWithoutThem) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(gossips(100), 10);
  Metadata stale = stored_metadata(cluster);
  cluster.expect_right_ending(told);
  cluster.world.run_for(5s);
  latest_run(stale).set_phase(RUN_STOPPED);
  put_back(cluster, 3, stale);
  const std::set<std::string> before = files_on(cluster.machine(0));
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).drive().remove(metadata_file_path(latest_run(stale).id()));
    cluster.machine(node).start();
  }
  cluster.world.run_for(3min);
  EXPECT_EQ(cluster.status().runs(0).saved_step(), 10);
  EXPECT_THAT(files_on(cluster.machine(0)), testing::IsSupersetOf(before));
}

/// An upgrade gives up a million for each earlier submission. These are too many to go through at all.
TEST(MetadataFiles, AreNotSoughtForEachIdThatWasGivenUp) {
  SmallCluster cluster(3);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  Metadata upgraded = stored_metadata(cluster);
  IdSet::Range& ids = *upgraded.mutable_lost_runs()->add_ranges();
  ids.set_first(1);
  ids.set_last(std::min(latest_run(upgraded).id() - 1, uint64_t{1} << 40));
  ASSERT_GT(ids.last(), 1'000'000'000);
  put_back(cluster, 3, upgraded);
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).start();
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));
}

TEST(MetadataFiles, ProtectARunThatStaleMetadataHasAbandonedAsAnUpload) {
  SmallCluster cluster(4);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(10), 10));
  Metadata stale = stored_metadata(cluster);
  const uint64_t run = latest_run(stale).id();
  stale.clear_runs();
  stale.add_uploads(run);
  put_back(cluster, 4, stale);
  for (const size_t node : {0, 1}) {
    cluster.machine(node).drive().restore({});
    cluster.machine(node).start();
  }
  cluster.expect_right_ending(cluster.run_until_saved(gossips(20), 20));

  const std::set<std::string> before = files_on(cluster.machine(2));
  for (const size_t node : {2, 3}) cluster.machine(node).start();
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.status().runs(0).run(), run);
  EXPECT_THAT(files_on(cluster.machine(2)), testing::IsSupersetOf(before));
}

TEST(MetadataFiles, AClientThatIsAheadOfStaleMetadataSeesNoStepTwiceAndMissesNoRow) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(400);
  definition.set_save_every(100);
  const Transcript& told = cluster.run_until_saved(definition, 100);
  Metadata stale = stored_metadata(cluster);
  cluster.await([&] { return told.saved.back().step() == 200; });
  latest_run(stale).mutable_definition()->set_save_every(30);
  put_back(cluster, 3, stale);
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).drive().remove(metadata_file_path(latest_run(stale).id()));
    cluster.machine(node).start();
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.saved_steps(), ElementsAre(100, 200, 210, 240, 270, 300, 330, 360, 390, 400));
}

/// Five machines, and a submission whose first replicas take its files but no metadata files.
class MetadataFilesOfASubmission : public testing::Test {
 protected:
  static constexpr size_t nodes = 5;
  static constexpr std::string_view model_file = ".blob", import_file = ".piece";

  void submit(bool imports) {
    Submission submission{gossips(20), bytes_of("gossips")};
    if (imports) {
      submission.definition.set_import_hash("the reference's first state");
      submission.model =
          load_model(HALO_BUILD_DIR "/lib/halo/test_models/gossips.so", settings_of(submission.definition));
      Reference reference(submission.model, submission.definition.seed());
      reference.generate();
      submission.next_chunk = [chunk = pack(submission.model->world, reference.state())]() mutable {
        return std::exchange(chunk, {});
      };
    }
    sim::Process& process = cluster.world.add_client("submitter").process();
    const ClientOptions options{.nodes = {"m0:1", "m1:1", "m2:1", "m3:1", "m4:1"}};
    process.emplace<Client>(process.loop(), process.network(), options)
        .submit(submission, [this](auto given) { answer = given; });

    const std::string_view file = imports ? import_file : model_file;
    cluster.await([&] { return replicas_of(file).size() == (imports ? 3 : 2); });
    replicas = replicas_of(file);
    for (sim::Machine* replica : replicas) replica->faults.disk_fails = is_metadata_file;
    cluster.await([&] { return find_run(stored_metadata(cluster)) != nullptr; });
    run = find_run(stored_metadata(cluster))->id();
  }

  std::vector<sim::Machine*> replicas_of(std::string_view file) {
    const auto is_it = [&](const std::string& path) {
      return path.ends_with(file) && id_in_name(path).value().epoch == 0;
    };
    std::vector<sim::Machine*> found;
    for (size_t node = 0; node < nodes; ++node) {
      sim::Machine& machine = cluster.machine(node);
      if (machine.running() && std::ranges::any_of(files_on(machine), is_it)) found.push_back(&machine);
    }
    return found;
  }

  bool is_guarded(std::string_view file) {
    return std::ranges::any_of(replicas_of(file), [&](sim::Machine* replica) {
      return replica->drive().durable(metadata_file_path(run)) != nullptr;
    });
  }

  void expect_confirmation_and_right_ending(std::string_view file) {
    ASSERT_TRUE(cluster.world.run_until([&] { return answer.has_value(); }, 5min))
        << cluster.status().runs(0).reason();
    EXPECT_FALSE(answer->refusal);
    EXPECT_TRUE(is_guarded(file));
    cluster.expect_right_ending(cluster.watch());
  }

  SmallCluster cluster{nodes};
  std::vector<sim::Machine*> replicas;
  uint64_t run = 0;
  std::optional<Answer<RunStatus>> answer;
};

TEST_F(MetadataFilesOfASubmission,
       ItIsNotConfirmedUntilReplicasOfItsImportThatDiedBeforeTheMetadataFileAreBack) {
  submit(/*imports=*/true);
  for (sim::Machine* replica : replicas) replica->crash();
  cluster.world.run_for(60s);
  ASSERT_FALSE(answer);
  for (sim::Machine* replica : replicas) {
    replica->faults.disk_fails = nullptr;
    replica->start();
  }
  expect_confirmation_and_right_ending(import_file);
}

TEST_F(MetadataFilesOfASubmission, NothingIsConfirmedOrSavedWhileNoReplicaOfItsImportHasTheMetadataFile) {
  submit(/*imports=*/true);
  const auto has_gone_on = [&] { return answer || find_run(stored_metadata(cluster))->has_last_saved(); };
  ASSERT_TRUE(!cluster.world.run_until(has_gone_on, 60s) || is_guarded(import_file));
  for (sim::Machine* replica : replicas) replica->faults.disk_fails = nullptr;
  expect_confirmation_and_right_ending(import_file);
}

TEST_F(MetadataFilesOfASubmission, ItsClientGivesTheModelAgainIfTheReplicasDiedBeforeTheMetadataFile) {
  submit(/*imports=*/false);
  for (sim::Machine* replica : replicas) replica->crash();
  expect_confirmation_and_right_ending(model_file);
}

TEST_F(MetadataFilesOfASubmission, ItGoesOnThoughTheReplicasOfItsModelTakeNone) {
  submit(/*imports=*/false);
  expect_confirmation_and_right_ending(model_file);
}

TEST_F(MetadataFilesOfASubmission, ItGoesOnThoughTheReplicasOfItsImportTakeNone) {
  submit(/*imports=*/true);
  expect_confirmation_and_right_ending(import_file);
}

TEST_F(MetadataFilesOfASubmission, ItsClientGivesTheModelAgainEachTimeItIsLost) {
  submit(/*imports=*/false);
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).faults.disk_fails = is_metadata_file;
  for (int loss = 0; loss < 2; ++loss) {
    for (size_t node = 0; node < nodes; ++node) {
      cluster.machine(node).crash();
      cluster.machine(node).drive().remove(blob_name({run}, view_of("gossips")));
      cluster.machine(node).start();
    }
    cluster.world.run_for(30s);
  }
  for (size_t node = 0; node < nodes; ++node) cluster.machine(node).faults.disk_fails = nullptr;
  expect_confirmation_and_right_ending(model_file);
}

}  // namespace
}  // namespace halo
