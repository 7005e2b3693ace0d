// The save before the last, which a run falls back on.
#include <spdlog/sinks/ringbuffer_sink.h>

#include <set>

#include "small_cluster.hpp"

namespace halo {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::set<uint64_t> steps_on(const std::vector<sim::Machine*>& machines) {
  std::set<uint64_t> steps;
  for (sim::Machine* machine : machines) {
    for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
      if (!is_blob(file.path)) steps.insert(id_in_name(file.path).value().step);
    }
  }
  return steps;
}

RunDefinition rarely_saved() {
  RunDefinition definition = gossips(500);
  (*definition.mutable_settings())["agents"] = "60";
  definition.set_save_every(150);
  return definition;
}

TEST(PreviousSave, AnyTwoMachinesCanBeLostAtTheCostOfOneSave) {
  constexpr size_t nodes = 5;
  std::multiset<uint64_t> went_back_to;
  for (size_t one = 0; one < nodes; ++one) {
    for (size_t other = 0; other < one; ++other) {
      SmallCluster cluster(nodes);
      const Transcript& told = cluster.run_until_saved(rarely_saved(), 300);
      ASSERT_EQ(told.saved.back().step(), 300);
      for (const size_t lost : {one, other}) cluster.machine(lost).cut_power();
      cluster.expect_right_ending(told);
      went_back_to.insert(std::ranges::min(told.rollbacks, {}, &Rollback::from_step).from_step());
    }
  }
  EXPECT_EQ(went_back_to.count(300), 5);
  EXPECT_EQ(went_back_to.count(150), 5);
}

TEST(PreviousSave, OutlivesTheEndOfARunOnFourMachinesAndLaterRunsToo) {
  SmallCluster cluster(4);
  const std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2), &cluster.machine(3)};
  cluster.expect_right_ending(cluster.run_until_saved(gossips(30), 30));
  cluster.world.run_for(5s);
  EXPECT_THAT(steps_on(all), ElementsAre(20, 30));
  cluster.expect_right_ending(cluster.run_until_saved(gossips(5), 5));
  cluster.world.run_for(5s);
  EXPECT_THAT(steps_on(all), ElementsAre(5, 20, 30));
}

TEST(PreviousSave, OutlivesTheReplacementOfMachines) {
  SmallCluster cluster(4);
  std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2), &cluster.machine(3)};
  const auto shards_of = [&](uint64_t step) {
    std::set<std::string> shards;
    for (sim::Machine* machine : all) {
      for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
        if (!is_blob(file.path) && id_in_name(file.path).value().step == step) shards.insert(file.path);
      }
    }
    return shards.size();
  };
  cluster.expect_right_ending(cluster.run_until_saved(gossips(30), 30));
  ASSERT_EQ(shards_of(20), 4);
  for (size_t node = 0; node < 3; ++node) {
    sim::Machine* draining_node = std::exchange(all[node], &cluster.add_node());
    cluster.world.run_for(30s);
    const auto drain = [&](Client& client, auto done) { client.drain(draining_node->address(), done); };
    ASSERT_FALSE(cluster.ask<ClusterStatus>(drain).refusal);
    draining_node->cut_power();
    cluster.world.run_for(1min);
  }
  ASSERT_EQ(shards_of(30), 4);
  EXPECT_EQ(shards_of(20), 4);

  const std::vector<sim::Machine*> four = all;
  for (size_t one = 0; one < four.size(); ++one) {
    for (size_t other = 0; other < one; ++other) {
      all = {four[one], four[other]};
      EXPECT_TRUE(shards_of(30) == 4 || shards_of(20) == 4) << "with only " << one << " and " << other;
    }
  }
}

TEST(PreviousSave, IsOnOtherPairsAgainOnceADrainedMachineOfFourIsReplaced) {
  SmallCluster cluster(4);
  std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2), &cluster.machine(3)};
  const auto is_whole = [](uint64_t step, const std::vector<sim::Machine*>& machines) {
    std::set<std::string> shards;
    for (sim::Machine* machine : machines) {
      for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
        if (!is_blob(file.path) && id_in_name(file.path).value().step == step) shards.insert(file.path);
      }
    }
    return shards.size() == 4;
  };
  cluster.expect_right_ending(cluster.run_until_saved(gossips(30), 30));
  const auto drain = [&](Client& client, auto done) { client.drain(all[0]->address(), done); };
  ASSERT_FALSE(cluster.ask<ClusterStatus>(drain).refusal);
  all[0]->cut_power();
  all[0] = &cluster.add_node();
  cluster.world.run_for(5min);
  ASSERT_TRUE(is_whole(30, all) && is_whole(20, all));

  for (size_t one = 0; one < all.size(); ++one) {
    for (size_t other = 0; other < one; ++other) {
      const std::vector left{all[one], all[other]};
      EXPECT_TRUE(is_whole(30, left) || is_whole(20, left)) << "with only " << one << " and " << other;
    }
  }
}

TEST(PreviousSave, GetsBackTheCopiesThatWereLostWithADisk) {
  constexpr size_t nodes = 6;
  SmallCluster cluster(nodes);
  const auto is_whole_without = [&](uint64_t step, const std::set<size_t>& lost) {
    std::set<std::string> shards;
    for (size_t node = 0; node < nodes; ++node) {
      if (lost.contains(node)) continue;
      for (const Disk::Entry& file :
           cluster.machine(node).drive().list(std::string(checkpoint_store_folder))) {
        if (!is_blob(file.path) && id_in_name(file.path).value().step == step) shards.insert(file.path);
      }
    }
    return shards.size() == nodes;
  };
  const auto outlives_any_two = [&] {
    for (size_t one = 0; one < nodes; ++one) {
      for (size_t other = 0; other < one; ++other) {
        if (!is_whole_without(30, {one, other}) && !is_whole_without(20, {one, other})) return false;
      }
    }
    return true;
  };
  cluster.expect_right_ending(cluster.run_until_saved(gossips(30), 30));
  ASSERT_TRUE(outlives_any_two());
  sim::Machine& mended = *cluster.followers().back();
  mended.cut_power();
  mended.drive().restore({});
  mended.start();
  cluster.world.run_for(5min);
  bool lacks_copies = false;
  for (size_t node = 0; node < nodes; ++node) {
    ASSERT_TRUE(is_whole_without(30, {node}));
    lacks_copies |= !is_whole_without(20, {node});
  }
  EXPECT_FALSE(lacks_copies);
  EXPECT_TRUE(outlives_any_two());
}

TEST(PreviousSave, HoldsUpNoDrainIfItCannotBeMoved) {
  SmallCluster cluster(5);
  cluster.expect_right_ending(cluster.run_until_saved(gossips(30), 30));
  for (size_t node = 0; node < 5; ++node) {
    cluster.machine(node).faults.read_fails = [](const std::string& path) {
      const std::optional<SaveId> id = id_in_name(path);
      return id && id->step == 20 ? make_error_code(std::errc::too_many_files_open) : std::error_code();
    };
  }
  const Address draining_node = cluster.followers()[0]->address();
  const Duration began = cluster.world.now();
  const auto drain = [&](Client& client, auto done) { client.drain(draining_node, done); };
  EXPECT_FALSE(cluster.ask<ClusterStatus>(drain).refusal);
  EXPECT_LT(cluster.world.now() - began, 1min);
}

/// Returns the rollbacks of a run whose first save needs the room of an earlier run's previous one.
/// Each disk holds so many `eighths` of what it has after the earlier run. If it `may_not_fit`, it may end
/// instead, and say so.
std::vector<Rollback> rollbacks_of_a_larger_run(const std::string& agents,
                                                std::array<uint64_t, 4> eighths = {14, 14, 14, 14},
                                                bool may_not_fit = false) {
  SmallCluster cluster(4);
  const std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2), &cluster.machine(3)};
  RunDefinition definition = gossips(30);
  (*definition.mutable_settings())["agents"] = "3000";
  cluster.expect_right_ending(cluster.run_until_saved(definition, 30));
  cluster.world.run_for(5s);
  for (size_t node = 0; node < all.size(); ++node) {
    sim::Drive& drive = all[node]->drive();
    drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes() * eighths[node] / 8;
  }
  cluster.world.run_for(5s);
  (*definition.mutable_settings())["agents"] = agents;
  definition.set_steps(7);
  const Transcript& told = cluster.run_until_saved(definition, 7);
  if (may_not_fit && told.saved.empty()) {
    EXPECT_THAT(told.ending->reason(), testing::HasSubstr("disks are too small"));
    EXPECT_THAT(steps_on(all), testing::Contains(30));
    return {};
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(steps_on(all), ElementsAre(7, 30));
  return told.rollbacks;
}

TEST(PreviousSave, OfAnEarlierRunMakesWayForAFirstSaveThatWouldNotFit) {
  EXPECT_THAT(rollbacks_of_a_larger_run("4000"), IsEmpty());
}

TEST(PreviousSave, AndTheFirstSaveWaitsUntilItIsGone) {
  for (const char* agents : {"4400", "4900"}) EXPECT_THAT(rollbacks_of_a_larger_run(agents), IsEmpty());
}

/// Two of its shards are more than one of the disks has room for, even after the deletion. That may cost one
/// try, and the others have the room.
TEST(PreviousSave, AFirstSaveThatDoesNotFitOneDiskCostsOneTry) {
  EXPECT_LE(rollbacks_of_a_larger_run("5000").size(), 1);
  // The disks then have room for one, two, three and three of the save's eight copies.
  std::array<uint64_t, 4> eighths{11, 16, 21, 21};
  for (size_t turn = 0; turn < eighths.size(); ++turn) {
    EXPECT_LE(rollbacks_of_a_larger_run("5000", eighths).size(), 1) << turn;
    std::rotate(eighths.begin(), eighths.begin() + 1, eighths.end());
  }
  for (const auto& full :
       {std::array<uint64_t, 4>{8, 8, 27, 27}, {8, 27, 8, 27}, {11, 11, 16, 27}, {27, 11, 11, 16}})
    EXPECT_LE(rollbacks_of_a_larger_run("5000", full).size(), 1) << full[0] << ' ' << full[1];
}

TEST(PreviousSave, AndSoDoesOneThatOnlyJustFitsThemAll) {
  EXPECT_LE(rollbacks_of_a_larger_run("5220").size(), 1);
}

TEST(PreviousSave, ALargerOneCostsNoMoreOrEndsTheRunForLackOfRoom) {
  for (const char* agents : {"5280", "5400", "5490", "5600"})
    EXPECT_LE(rollbacks_of_a_larger_run(agents, {14, 14, 14, 14}, /*may_not_fit=*/true).size(), 1) << agents;
}

TEST(PreviousSave, ThoseOfEarlierRunsTakeNoMoreRoomThanIsLeft) {
  SmallCluster cluster(4);
  const std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2), &cluster.machine(3)};
  RunDefinition definition = gossips(30);
  (*definition.mutable_settings())["agents"] = "3000";
  cluster.expect_right_ending(cluster.run_until_saved(definition, 30));
  definition.set_steps(0);
  (*definition.mutable_settings())["agents"] = "20";
  const Transcript& small = cluster.run_until_saved(definition, 0);
  cluster.expect_right_ending(small);
  cluster.world.run_for(5s);
  EXPECT_THAT(steps_on(all), ElementsAre(0, 20, 30));
  for (sim::Machine* machine : all) {
    sim::Drive& drive = machine->drive();
    drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes() * 5 / 4;
  }
  cluster.world.run_for(5s);
  cluster.ask<RunStatus>([&](Client& client, auto done) { client.resume(small.ending->run(), 5, done); });
  cluster.expect_right_ending(cluster.watch());
  cluster.world.run_for(5s);
  EXPECT_THAT(steps_on(all), ElementsAre(0, 5, 30));
}

/// Four machines and a finished run. No disk has room for another shard.
class PreviousSaveOnFullDisks : public testing::Test {
 protected:
  void finish_run(uint64_t steps) {
    RunDefinition definition = gossips(steps);
    (*definition.mutable_settings())["agents"] = "3000";
    cluster.expect_right_ending(cluster.run_until_saved(definition, steps));
    cluster.world.run_for(5s);
    for (size_t node = 0; node < 4; ++node) leave_room(cluster.machine(node), 1000);
    cluster.world.run_for(5s);
    staying = cluster.followers();
    draining_node = std::exchange(staying[0], &cluster.coordinator());
  }

  static void leave_room(sim::Machine& machine, uint64_t bytes) {
    machine.drive().capacity_bytes =
        CheckpointSettings().reserve_bytes + machine.drive().used_bytes() + bytes;
  }

  /// As `halo drain --timeout=20`.
  std::string drain() {
    sim::Process& process = terminal.restart();
    Client& client = process.emplace<Client>(
        process.loop(), process.network(),
        ClientOptions{.nodes = {staying[0]->address()}, .patience = 20s, .watches_give_up = true});
    outcome.reset();
    client.drain(draining_node->address(),
                 [this](const auto& answer) { outcome = answer.refusal ? answer.refusal->text : "drained"; });
    cluster.world.run_until([this] { return outcome.has_value(); }, 60s);
    return outcome.value_or("still waiting");
  }

  size_t fewest_copies_of_step(uint64_t step) {
    std::map<std::string, size_t> copies;
    for (sim::Machine* machine : staying) {
      for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
        if (!is_blob(file.path) && id_in_name(file.path).value().step == step) ++copies[file.path];
      }
    }
    const auto count = [](const auto& shard) { return shard.second; };
    return copies.size() < 4 ? 0 : std::ranges::min_element(copies, {}, count)->second;
  }

  SmallCluster cluster{4};
  sim::Machine& terminal = cluster.world.add_client("terminal");
  std::vector<sim::Machine*> staying;
  sim::Machine* draining_node = nullptr;
  std::optional<std::string> outcome;
};

TEST_F(PreviousSaveOnFullDisks, MakesWayForADrain) {
  finish_run(30);
  EXPECT_EQ(drain(), "drained");
  EXPECT_EQ(fewest_copies_of_step(30), 2);
}

TEST_F(PreviousSaveOnFullDisks, MakesWayForTheCopiesOfALostMachine) {
  finish_run(30);
  draining_node->cut_power();
  cluster.world.run_for(60s);
  EXPECT_EQ(fewest_copies_of_step(30), 2);
}

TEST_F(PreviousSaveOnFullDisks, StaysIfTheCopiesFailForAnotherReason) {
  finish_run(30);
  for (sim::Machine* machine : staying) {
    leave_room(*machine, 1 << 30);
    machine->faults.disk_fails = [](const std::string& path) { return path.find(".piece") != path.npos; };
  }
  EXPECT_THAT(drain(), testing::HasSubstr("cannot write to its disk"));
  EXPECT_THAT(steps_on(staying), ElementsAre(20, 30));
}

TEST_F(PreviousSaveOnFullDisks, WithNoneToMakeWayADrainSaysWhyAndHeedsItsTimeout) {
  finish_run(5);
  EXPECT_THAT(drain(), testing::HasSubstr("room"));
  for (sim::Machine* machine : staying) leave_room(*machine, 1 << 30);
  EXPECT_EQ(drain(), "drained");
  EXPECT_EQ(fewest_copies_of_step(5), 2);
}

TEST(PreviousSave, NoOlderStatesPileUpWhileALostSaveIsRecomputed) {
  SmallCluster cluster(3);
  const std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2)};
  const Transcript& told = cluster.run_until_saved(gossips(420), 400);
  for (sim::Machine* machine : all) machine->cut_power();
  for (sim::Machine* machine : all) {
    for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder))) {
      if (!is_blob(file.path)) machine->drive().remove(file.path);
    }
    machine->start();
  }
  size_t most_steps = 0;
  while (!told.ending) {
    cluster.world.run_for(100ms);
    most_steps = std::max(most_steps, steps_on(all).size());
    ASSERT_LT(cluster.world.now(), 10min);
  }
  cluster.expect_right_ending(told);
  EXPECT_LE(most_steps, 5);
}

TEST(PreviousSave, NorDoTheStatesThatAreStoredForJoinsAndTheLatestIsRestored) {
  SmallCluster cluster(3);
  cluster.world.conditions().compute = {50ms, 150ms};
  RunDefinition definition = gossips(600);
  definition.set_save_every(300);
  std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2)};
  const Transcript& told = cluster.run_until_saved(definition, 300);
  const size_t saves = steps_on(all).size();
  uint64_t before_last_join = 0;
  for (int join = 0; join < 4; ++join) {
    before_last_join = told.progress;
    all.push_back(&cluster.add_node());
    // One must stay while the next is being stored, but there are never more, and not for long.
    EXPECT_FALSE(cluster.world.run_until([&] { return steps_on(all).size() > saves + 2; }, 15s));
    EXPECT_TRUE(cluster.world.run_until([&] { return steps_on(all).size() == saves + 1; }, 2s));
    ASSERT_EQ(told.saved.back().step(), 300);
  }
  all[3]->cut_power();  // The later ones may still be waiting for work.
  // A rollback names the last saved step, also if the run goes on from a later state.
  const auto log = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(10'000);
  const auto usual_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", log));
  cluster.expect_right_ending(told);
  spdlog::set_default_logger(usual_logger);
  EXPECT_EQ(told.rollbacks.size(), 1);
  constexpr std::string_view begins = "begins at step ";
  std::vector<uint64_t> restored;
  for (const std::string& line : log->last_formatted()) {
    if (const size_t at = line.find(begins); at != line.npos)
      restored.push_back(std::stoull(line.substr(at + begins.size())));
  }
  ASSERT_GT(before_last_join, 300);
  EXPECT_THAT(restored, ElementsAre(testing::Ge(before_last_join)));
}

TEST(PreviousSave, IsKeptUntilTheRunIsDoneIfThereIsRoom) {
  for (const bool roomy : {true, false}) {
    SmallCluster cluster(3);
    const std::vector all{&cluster.machine(0), &cluster.machine(1), &cluster.machine(2)};
    const Transcript& told = cluster.run_until_saved(rarely_saved(), 150);
    for (sim::Machine* machine : all) {
      uint64_t save_bytes = 0;
      for (const Disk::Entry& file : machine->drive().list(std::string(checkpoint_store_folder)))
        save_bytes += file.bytes;
      // Enough for two saves beside the run's metadata file, but not for three.
      if (!roomy)
        machine->drive().capacity_bytes =
            CheckpointSettings().reserve_bytes + machine->drive().used_bytes() + save_bytes * 3 / 2;
    }
    cluster.await([&] { return told.saved.back().step() == 300; });
    for (sim::Machine* machine : all) machine->faults.compute_slowdown = 100;
    cluster.world.run_for(5s);
    EXPECT_EQ(steps_on(all), roomy ? (std::set<uint64_t>{150, 300}) : std::set<uint64_t>{300});
    for (sim::Machine* machine : all) machine->faults = {}, machine->drive().capacity_bytes = 1 << 30;
    cluster.expect_right_ending(told);
    cluster.world.run_for(5s);
    EXPECT_THAT(steps_on(all), ElementsAre(500));
    EXPECT_THAT(told.rollbacks, IsEmpty());
  }
}

TEST(PreviousSave, IsDeletedBeforeTheNextBeginsOnDisksThatHoldOnlyTwo) {
  SmallCluster cluster(3);
  RunDefinition definition = gossips(60);
  (*definition.mutable_settings())["agents"] = "3000";
  definition.set_save_every(2);
  const Transcript& told = cluster.run_until_saved(definition, 2);
  for (size_t node = 0; node < 3; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    uint64_t of_saves = 0, of_first = 0;
    for (const Disk::Entry& file : drive.list(std::string(checkpoint_store_folder))) {
      if (is_blob(file.path)) continue;
      of_saves += file.bytes;
      if (id_in_name(file.path).value().step == 2) of_first += file.bytes;
    }
    drive.capacity_bytes =
        CheckpointSettings().reserve_bytes + drive.used_bytes() - of_saves + of_first * 11 / 4;
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

/// Beside the last save, the disks have room for 1.7, 1.7, 2.7 and 2.7 of the next one's eight parts.
TEST(PreviousSave, ASaveIsCutToFitDisksThatWholePartsWouldNot) {
  SmallCluster cluster(4);
  RunDefinition definition = gossips(4);
  (*definition.mutable_settings())["agents"] = "14000";
  definition.set_block_agents(100);
  definition.set_save_every(2);
  cluster.world.conditions().compute = {1s, 2s};
  const Transcript& told = cluster.run_until_saved(definition, 2);
  uint64_t bytes = 0;
  for (size_t node = 0; node < 4; ++node) bytes += cluster.machine(node).drive().used_bytes();
  for (size_t node = 0; node < 4; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    drive.capacity_bytes =
        CheckpointSettings().reserve_bytes + drive.used_bytes() + bytes / 8 * (node < 2 ? 17 : 27) / 10;
  }
  cluster.expect_right_ending(told);
  EXPECT_THAT(told.rollbacks, IsEmpty());
}

TEST(PreviousSave, MakesWayWhenTheDisksFillUp) {
  SmallCluster cluster(3);
  const Transcript& told = cluster.run_until_saved(rarely_saved(), 300);
  for (size_t node = 0; node < 3; ++node) {
    sim::Drive& drive = cluster.machine(node).drive();
    drive.capacity_bytes = CheckpointSettings().reserve_bytes + drive.used_bytes() * 6 / 5;
  }
  cluster.await([&] { return told.ending || told.saved.back().step() == 450; });
  EXPECT_EQ(told.saved.back().step(), 450);
}

}  // namespace
}  // namespace halo
