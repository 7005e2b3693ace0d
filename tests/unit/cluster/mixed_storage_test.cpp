// Clusters whose nodes have their data on disks, in memory and on shared storage. What clients are told is
// held against the drives themselves.
#include "checkpoint/server/intake.hpp"
#include "cluster/metadata.hpp"
#include "small_cluster.hpp"

namespace halo {
namespace {

using enum Medium;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class MixedStorage : public testing::Test {
 protected:
  enum class Memory : uint8_t { refused, allowed };

  void begin(const std::vector<Medium>& media, Memory word = Memory::refused) {
    cluster.emplace(media.size(), NodeOptions{.allows_memory = word == Memory::allowed});
    nodes = 0;
    for (const Medium medium : media) cluster->machine(nodes++).faults.medium = medium;
  }

  void add(Medium medium) {
    cluster->add_node().faults.medium = medium;
    ++nodes;
  }

  /// Within a minute. The submission goes on afterwards.
  bool confirms_a_run() {
    is_confirmed = false;
    cluster->client().submit({gossips(20), bytes_of("gossips")},
                             [this](const auto& answer) { is_confirmed = !answer.refusal; });
    cluster->world.run_for(1min);
    return is_confirmed;
  }

  /// The fewest places that outlive a power cut, of any file of the step. 0 if it has no file.
  size_t durable_places_of(uint64_t step) {
    std::map<std::string, std::set<size_t>> places;
    for (size_t node = 0; node < nodes; ++node) {
      sim::Machine& machine = cluster->machine(node);
      for (const auto& [name, bytes] : machine.drive().durable()) {
        const std::optional<SaveId> id = id_in_name(name);
        if (!id || id->step != step || id->is_recording) continue;
        places[name];
        if (machine.faults.medium != memory)
          places[name].insert(machine.faults.medium == shared ? nodes : node);
      }
    }
    size_t fewest = places.empty() ? 0 : nodes;
    for (const auto& [name, of_file] : places) fewest = std::min(fewest, of_file.size());
    return fewest;
  }

  void refuse_shards(size_t node) {
    cluster->machine(node).faults.disk_fails = [](const std::string& path) {
      return !path.starts_with("entries");
    };
  }

  void refuse_metadata_files(size_t node) {
    cluster->machine(node).faults.disk_fails = [](const std::string& path) {
      return path.starts_with("entries");
    };
  }

  std::set<std::string> files_on(size_t node) {
    std::set<std::string> names;
    for (const auto& [name, bytes] : cluster->machine(node).drive().durable()) {
      if (id_in_name(name)) names.insert(name);
    }
    return names;
  }

  RunMetadata catalogue() {
    return cluster->ask<RunCatalogue>([](Client& client, auto done) { client.catalogue(0, done); }).value.run;
  }

  std::optional<SmallCluster> cluster;
  size_t nodes = 0;
  bool is_confirmed = false;
};

struct Mixture {
  std::vector<Medium> media;
  uint32_t machines;
  Storage storage;
};
void PrintTo(const Mixture& mixture, std::ostream* out) {
  for (const Medium medium : mixture.media) *out << "dms"[static_cast<int>(medium)];
}

class Mixtures : public MixedStorage, public testing::WithParamInterface<Mixture> {};
INSTANTIATE_TEST_SUITE_P(Of, Mixtures,
                         testing::Values(Mixture{{disk, disk, disk, memory}, 2, STORAGE_DISK},
                                         Mixture{{memory, memory, disk, disk}, 2, STORAGE_DISK},
                                         Mixture{{memory, disk, memory}, 1, STORAGE_DISK},
                                         Mixture{{disk, disk, disk, shared, shared}, 2, STORAGE_DISK},
                                         Mixture{{shared, shared, disk}, 2, STORAGE_DISK},
                                         Mixture{{shared, memory, memory}, 1, STORAGE_SHARED},
                                         Mixture{{shared, shared, shared}, 1, STORAGE_SHARED},
                                         Mixture{{memory, memory, memory}, 2, STORAGE_MEMORY}));

TEST_P(Mixtures, AStepIsAsSafeAsItCanBeAndNoSaferThanIsSaid) {
  const std::vector<Medium>& media = GetParam().media;
  begin(media, std::ssize(media) - std::ranges::count(media, memory) < 2 ? Memory::allowed : Memory::refused);
  const Transcript& told = cluster->run_until_saved(gossips(60), 10);
  for (size_t saves = 1; saves <= 5; ++saves) {
    cluster->await([&] { return told.saved.size() >= saves; });
    const SavedStep& saved = told.saved.back();
    EXPECT_EQ(saved.machines(), GetParam().machines);
    EXPECT_EQ(saved.storage(), GetParam().storage);
    EXPECT_EQ(durable_places_of(saved.step()), saved.storage() == STORAGE_MEMORY ? 0 : saved.machines());
  }
  cluster->expect_right_ending(told);
  EXPECT_EQ(told.ending->machines(), GetParam().machines);
  EXPECT_THAT(told.ending->kept_steps(), ElementsAre(60));
}

TEST_F(MixedStorage, EachSaferStepStaysUntilALaterOneIsAsSafe) {
  begin({disk, disk, memory, memory}, Memory::allowed);
  const Transcript& told = cluster->run_until_saved(gossips(100'000), 20);
  const auto last_on = [&](uint32_t disks) {
    return std::find_if(told.saved.rbegin(), told.saved.rend(),
                        [&](const SavedStep& saved) {
                          return saved.storage() == STORAGE_DISK && saved.machines() == disks;
                        })
        ->step();
  };
  const auto await_saves = [&] {
    cluster->await([&, saves = told.saved.size()] { return told.saved.size() >= saves + 8; });
  };
  for (const size_t node : {0, 1}) {
    refuse_shards(node);
    await_saves();
  }
  ASSERT_EQ(told.saved.back().storage(), STORAGE_MEMORY);
  const uint64_t on_two = last_on(2), on_one = last_on(1);
  EXPECT_EQ(durable_places_of(on_two), 2);
  EXPECT_EQ(durable_places_of(on_one), 1);

  for (const size_t node : {0, 1}) cluster->machine(node).faults.disk_fails = nullptr;
  await_saves();
  cluster->world.run_for(3s);
  EXPECT_EQ(cluster->status().runs(0).kept_steps_size(), 1);
  EXPECT_EQ(durable_places_of(on_two) + durable_places_of(on_one), 0);
}

TEST_F(MixedStorage, RowsOnADiskAreNotReplacedByTheSameInMemory) {
  begin({disk, memory, memory}, Memory::allowed);
  RunDefinition definition = gossips(100'000);
  definition.mutable_recording()->mutable_lineage();
  const Transcript& told = cluster->run_until_saved(definition, 10);
  refuse_shards(0);
  cluster->await([&] { return told.saved.size() >= 5; });
  const SaveId first = segments_of(catalogue()).front();
  EXPECT_TRUE(std::ranges::any_of(cluster->machine(0).drive().durable(), [&](const auto& file) {
    return id_in_name(file.first) == first && is_manifest(file.first);
  }));
}

TEST_F(MixedStorage, AStepInMemoryIsCopiedToDisksThatJoin) {
  begin({memory, memory, memory}, Memory::allowed);
  cluster->expect_right_ending(cluster->run_until_saved(gossips(20), 20));
  for (const size_t disks : {1, 2}) {
    add(disk);
    cluster->world.run_for(20s);
    EXPECT_EQ(durable_places_of(20), disks);
    EXPECT_EQ(cluster->status().runs(0).machines(), disks);
  }
}

TEST_F(MixedStorage, ADrainDoesNotTradeADiskForMemory) {
  begin({memory, memory, disk, disk});
  cluster->expect_right_ending(cluster->run_until_saved(gossips(20), 20));
  bool is_drained = false;
  cluster->client().drain("m3:1", [&](const auto& answer) { is_drained = !answer.refusal; });
  cluster->world.run_for(1min);
  EXPECT_FALSE(is_drained);
  EXPECT_THAT(cluster->reasons_to_wait, Contains(HasSubstr("too few of the other nodes have a disk")));
  add(disk);
  cluster->await([&] { return is_drained; });
  cluster->machine(3).cut_power();
  cluster->machine(3).drive().restore({});
  EXPECT_EQ(durable_places_of(20), 2);
}

TEST_F(MixedStorage, DisksThatRefuseShardsDoNotKeepARunFromMemory) {
  begin({disk, disk, disk, memory, memory}, Memory::allowed);
  const Transcript& told = cluster->run_until_saved(gossips(200), 20);
  for (const size_t node : {0, 1, 2}) refuse_shards(node);
  cluster->expect_right_ending(told);
  EXPECT_LE(told.rollbacks.size(), 1);
}

TEST_F(MixedStorage, NoRunIsConfirmedInMemoryUntilDisksJoin) {
  begin({memory, memory, memory});
  EXPECT_FALSE(confirms_a_run());
  EXPECT_THAT(cluster->reasons_to_wait, Contains(HasSubstr("--allow-memory")));
  add(disk);
  add(disk);
  cluster->await([&] { return is_confirmed; });
  cluster->expect_right_ending(cluster->watch());
}

TEST_F(MixedStorage, NorOnOneDiskOrInOneSharedFolderBesideMemory) {
  for (const Medium medium : {disk, shared}) {
    begin({memory, medium, memory});
    EXPECT_FALSE(confirms_a_run());
    EXPECT_THAT(cluster->reasons_to_wait, Contains(HasSubstr("--allow-memory")));
    add(medium);
    cluster->await([&] { return is_confirmed; });
    const Transcript& told = cluster->watch();
    cluster->expect_right_ending(told);
    for (const SavedStep& saved : told.saved) EXPECT_EQ(saved.copies(), 2);
  }
}

TEST_F(MixedStorage, ANodeAllowsOnlyItsOwnMemory) {
  begin({memory, memory, memory});
  cluster->world.run_for(1s);
  cluster->options.allows_memory = true;
  add(memory);
  EXPECT_FALSE(confirms_a_run());
  add(memory);
  cluster->await([&] { return is_confirmed; });
  cluster->expect_right_ending(cluster->watch());
  cluster->world.run_for(5s);
  for (const size_t node : {0, 1, 2}) {
    for (const size_t allowed : {3, 4}) EXPECT_THAT(files_on(node), testing::IsSubsetOf(files_on(allowed)));
  }
}

TEST_F(MixedStorage, NeitherAStopNorAForgetIsConfirmedOnOneDiskOfTwo) {
  begin({memory, memory, disk, disk});
  cluster->run_until_saved(gossips(100'000), 20);
  const auto note = [&](const auto& answer) { is_confirmed = !answer.refusal; };
  for (const bool forgets : {false, true}) {
    cluster->machine(3).crash();
    cluster->world.run_for(20s);
    is_confirmed = false;
    forgets ? cluster->client().forget(0, note) : cluster->client().stop(0, note, /*at_once=*/true);
    cluster->world.run_for(1min);
    EXPECT_FALSE(is_confirmed) << forgets;
    cluster->machine(3).start();
    cluster->await([&] { return is_confirmed; });
  }
}

TEST_F(MixedStorage, AStepWaitsForADiskThatRefusesItAndIsNotComputedAgain) {
  begin({disk, disk, memory, memory});
  const Transcript& told = cluster->run_until_saved(gossips(200), 20);
  refuse_shards(1);
  cluster->world.run_for(2min);
  EXPECT_LE(told.saved.back().step(), 30);
  EXPECT_THAT(cluster->status().runs(0).reason(), HasSubstr("--allow-memory"));
  cluster->machine(1).faults.disk_fails = nullptr;
  cluster->expect_right_ending(told);
  for (const SavedStep& saved : told.saved) EXPECT_EQ(told_places(saved), 2);
  EXPECT_THAT(told.rollbacks, testing::IsEmpty());
}

TEST_F(MixedStorage, ARunThatLosesOneOfItsTwoDisksWaitsForAnother) {
  begin({memory, memory, disk, disk});
  const Transcript& told = cluster->run_until_saved(gossips(200), 20);
  const auto drain = [](Client& client, auto done) { client.drain("m3:1", done); };
  EXPECT_TRUE(cluster->ask<ClusterStatus>(drain).refusal);
  cluster->machine(3).cut_power();
  cluster->world.run_for(2min);
  EXPECT_FALSE(told.ending);
  add(disk);
  cluster->expect_right_ending(told);
  for (const SavedStep& saved : told.saved) EXPECT_EQ(told_places(saved), 2);
}

TEST_F(MixedStorage, AStepIsNotCalledDurableWhileOnlyMemoryListsIt) {
  begin({memory, memory, memory, disk, disk});
  const Transcript& told = cluster->run_until_saved(gossips(30), 10);
  for (const size_t node : {3, 4}) refuse_metadata_files(node);
  cluster->world.run_for(1min);
  EXPECT_THAT(told.saved_steps(), ElementsAre(10));
  cluster->coordinator().restart();
  cluster->world.run_for(1min);
  EXPECT_THAT(told.saved_steps(), ElementsAre(10));
  for (const size_t node : {3, 4}) cluster->machine(node).faults.disk_fails = nullptr;
  cluster->expect_right_ending(told);
}

TEST_F(MixedStorage, ANewCoordinatorTellsOfTheStepBeforeOneThatHasLostADiskInItsCommit) {
  begin({memory, memory, memory, disk, disk});
  const Transcript& told = cluster->run_until_saved(gossips(30), 10);
  refuse_metadata_files(4);
  cluster->world.run_for(20s);
  sim::Machine& coordinator = cluster->coordinator();
  coordinator.restart();
  cluster->machine(4).crash();
  EXPECT_EQ(cluster->status().runs(0).saved_step(), 10);
  EXPECT_EQ(last_save_of(catalogue()).value().step, 10);
  add(disk);
  cluster->expect_right_ending(told);
}

TEST_F(MixedStorage, WhereMemoryIsAllowedSuchAStepIsToldAsHeldThere) {
  begin({memory, memory, memory, disk, disk}, Memory::allowed);
  const Transcript& told = cluster->run_until_saved(gossips(20), 10);
  for (const size_t node : {3, 4}) refuse_metadata_files(node);
  cluster->expect_right_ending(told);
  EXPECT_EQ(told.saved.back().storage(), STORAGE_MEMORY);
  EXPECT_THAT(told.ending->kept_steps(), ElementsAre(10, 20));
  cluster->coordinator().restart();
  const Transcript& again = cluster->watch();
  cluster->expect_right_ending(again);
  EXPECT_EQ(again.saved.back().storage(), STORAGE_MEMORY);
}

TEST_F(MixedStorage, SharedStorageCarriesARunWhoseOneDiskMissesACommit) {
  begin({shared, shared, shared, disk});
  const Transcript& told = cluster->run_until_saved(gossips(30), 10);
  refuse_metadata_files(3);
  cluster->expect_right_ending(told);
  EXPECT_EQ(told.saved.back().machines(), 1);
}

TEST_F(MixedStorage, ANewCoordinatorTellsOfAConfirmedStepWhileItsDisksAreAway) {
  begin({memory, memory, memory, disk, disk});
  cluster->expect_right_ending(cluster->run_until_saved(gossips(20), 20));
  for (const size_t node : {3, 4}) cluster->machine(node).crash();
  for (const size_t node : {0, 1, 2}) cluster->machine(node).restart();
  EXPECT_EQ(cluster->status().runs(0).saved_step(), 20);
}

TEST_F(MixedStorage, WhatIsRecomputedInMemoryLeavesTheCopiesOnDisks) {
  begin({disk, disk, memory, memory, memory}, Memory::allowed);
  // At first, memory takes no more than the model.
  for (const size_t node : {2, 3, 4}) {
    cluster->machine(node).faults.disk_fails = [](const std::string& path) {
      return id_in_name(final_path(path)).value_or(SaveId()).epoch != 0;
    };
  }
  RunDefinition definition = gossips(3000);
  (*definition.mutable_settings())["agents"] = "20";
  definition.set_save_every(0);
  definition.add_keep_steps(1000);
  definition.mutable_recording()->mutable_lineage();
  cluster->expect_right_ending(cluster->run_until_saved(definition, 3000));
  cluster->world.run_for(10s);
  const RunMetadata before = catalogue();
  ASSERT_GT(before.history().log_segments_size(), 0);
  const std::set<std::string> durable = files_on(0);

  for (const size_t node : {0, 1}) cluster->machine(node).crash();
  for (const size_t node : {2, 3, 4}) cluster->machine(node).faults.disk_fails = nullptr;
  cluster->world.run_for(10min);
  const RunMetadata recomputed = catalogue();
  ASSERT_NE(saves_of(recomputed).back(), saves_of(before).back());
  ASSERT_NE(segments_of(recomputed), segments_of(before));
  ASSERT_NE(RunFiles::of(recomputed).log_segments[0].name, RunFiles::of(before).log_segments[0].name);

  for (const size_t node : {0, 1}) {
    cluster->machine(node).faults.disk_fails = [](const std::string& path) {
      return path.starts_with(incoming_folder);
    };
    cluster->machine(node).start();
  }
  cluster->world.run_for(3min);
  EXPECT_EQ(files_on(0), durable);
  EXPECT_EQ(files_on(1), durable);
  const RunStatus status = cluster->status().runs(0);
  EXPECT_EQ(std::pair(status.storage(), status.machines()), std::pair(STORAGE_DISK, 2U));
  EXPECT_EQ(all_saves_of(catalogue()), all_saves_of(before));
}

}  // namespace
}  // namespace halo
