// What a checkpoint store does about damaged copies, full disks and lost machines.
#include <gmock/gmock.h>

#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

auto flip(size_t at) {
  return [at](Bytes& bytes) { bytes[at] ^= std::byte{4}; };
}

TEST(CheckpointStoreFault, EachCorruptionIsNoticedReadAroundAndRepaired) {
  const auto from_end = [](size_t back) {
    return [back](Bytes& bytes) { bytes[bytes.size() - back] ^= std::byte{1}; };
  };
  const std::map<std::string, std::function<void(Bytes&)>> corruptions = {
      {"entry", flip(100)},
      {"index", from_end(60)},
      {"magic", from_end(32)},
      {"version", from_end(24)},
      {"entry count", from_end(20)},
      {"length", from_end(16)},
      {"index checksum", from_end(1)},
      {"cut short", [](Bytes& bytes) { bytes.resize(bytes.size() - 1); }},
      {"emptied", [](Bytes& bytes) { bytes.clear(); }},
      {"zeroed", [](Bytes& bytes) { bytes.assign(bytes.size(), std::byte{}); }},
  };
  for (const auto& [what, change] : corruptions) {
    SCOPED_TRACE(what);
    CheckpointStores stores(2);
    Manifest part = stores.save(0).part;
    const size_t held = stores.inventory(0).size();

    stores.damage(part.shards[1], 0, change);

    const Restored restored = stores.restore(stores[0], part.shards);
    EXPECT_EQ(restored.digest, part.digest);
    ASSERT_EQ(restored.result.faults.size(), 1);
    EXPECT_EQ(restored.result.faults[0].text(), "the copy of " + part.shards[1].name + " on n0 is damaged");
    EXPECT_EQ(stores.inventory(0).size(), held - 1);

    EXPECT_EQ(stores.verify(part.shards).faults.size(), 1);

    std::erase(part.shards[1].replicas, "n0");
    const RepairResult repaired = stores.repair(part.shards);
    EXPECT_EQ(repaired.failure, "");
    EXPECT_TRUE(stores.verify(repaired.shards).faults.empty());
    EXPECT_EQ(stores.inventory(0).size(), held);
  }
}

TEST(CheckpointStoreFault, CopiesDamagedInDifferentEntriesStillGiveAll) {
  CheckpointStores stores(3);
  const Manifest part = stores.save(0).part;
  const Shard& shard = *std::ranges::max_element(part.shards, {}, &Shard::bytes);
  stores.damage(shard, 0, flip(0));
  stores.damage(shard, 1, [](Bytes& bytes) {
    const ByteView all = bytes;
    flip(bytes.size() - 1 - ShardIndex::tail_bytes(all.last(ShardIndex::trailer_bytes), all.size()))(bytes);
  });
  EXPECT_EQ(stores.restore(stores[2], part.shards).digest, part.digest);
  const CheckResult check = stores.verify(part.shards);
  EXPECT_EQ(check.faults.size(), 2);
  EXPECT_EQ(check.digest, part.digest);
}

TEST(CheckpointStoreFault, SaysWhetherAShardIsLostOrOnlyOutOfReach) {
  CheckpointStores stores(3);
  const Manifest part = stores.save(0).part;
  const Shard& shard = part.shards[0];
  stores.machine(0).drive().remove(shard.name);
  stores.machine(shard.replicas[1]).pause();
  RestoreResult result = stores.restore(stores[0], part.shards).result;
  EXPECT_THAT(result.failure, HasSubstr(shard.name));
  EXPECT_FALSE(result.lost);

  stores.machine(shard.replicas[1]).resume();
  stores.damage(shard, 1, flip(9));
  result = stores.restore(stores[0], part.shards).result;
  EXPECT_THAT(result.failure, HasSubstr(shard.name));
  EXPECT_TRUE(result.lost);
  EXPECT_THAT(stores.verify(part.shards).unreadable, testing::ElementsAre(shard.name));
}

TEST(CheckpointStoreFault, VerifyFindsAnOldDisk) {
  CheckpointStores stores(3);
  stores.save_all({CheckpointStores::run, 1, 1});
  const sim::Drive::Image old = stores.machine(1).drive().durable();
  const Manifest manifest = stores.save_all({CheckpointStores::run, 2, 1});
  stores.machine(1).cut_power();
  stores.machine(1).drive().restore(old);
  stores.machine(1).start();
  const auto check = stores.verify(manifest.shards);
  EXPECT_EQ(check.faults.size(), std::ranges::count_if(manifest.shards, [](const Shard& shard) {
              return std::ranges::count(shard.replicas, "n1") != 0;
            }));
  for (const CopyFault& fault : check.faults) EXPECT_EQ(fault.kind, CopyFault::Kind::missing);
  EXPECT_TRUE(check.unreadable.empty());
}

TEST(CheckpointStoreFault, CopiesGoElsewhereWhenADiskIsFullOrSilent) {
  const std::vector<std::function<void(sim::Machine&)>> troubles = {
      [](sim::Machine& machine) { machine.drive().capacity_bytes = 5000; },
      [](sim::Machine& machine) { machine.world().after(10ms, [&] { machine.drive().capacity_bytes = 0; }); },
      [](sim::Machine& machine) { machine.faults.disk_slowdown = 1e7; },
  };
  for (const auto& trouble : troubles) {
    for (const size_t troubled : {0, 1}) {  // the saver's own disk, and a peer's
      CheckpointStores stores(3);
      trouble(stores.machine(troubled));
      const SaveResult saved = stores.save(0);
      ASSERT_EQ(saved.failure, "");
      EXPECT_EQ(count_copies(saved.part.shards, stores.replicas).machines, 2);
      EXPECT_TRUE(stores.verify(saved.part.shards).faults.empty());
    }
  }
}

TEST(CheckpointStoreFault, SlowDisksEverywhereOnlyDelayASave) {
  CheckpointStores stores(2);
  for (const size_t node : {0, 1}) stores.machine(node).faults.disk_slowdown = 400;
  EXPECT_EQ(stores.save(0).failure, "");
}

TEST(CheckpointStoreFault, ASaveWithTooFewMachinesFailsAndSaysWhy) {
  CheckpointStores stores(2);
  stores.machine(1).drive().capacity_bytes = 0;
  EXPECT_THAT(stores.save(0).failure, HasSubstr("no room"));

  stores.machine(1).drive().capacity_bytes = 1 << 30;
  stores.replicas[1].machine = stores.replicas[0].machine;
  EXPECT_THAT(stores.save(0).failure, HasSubstr("2 machines"));
  stores.redundancy.share_machines = true;
  const CopyCount count = count_copies(stores.save(0).part.shards, stores.replicas);
  EXPECT_EQ(count.copies, 2);
  EXPECT_EQ(count.machines, 1);
}

TEST(CheckpointStoreFault, AnotherNodeAtAReplicasAddressIsNotTakenForIt) {
  CheckpointStores stores(3);
  stores.replicas = {stores.replicas[0], {.name = "n1", .address = "n2:1", .machine = "n1"}};
  EXPECT_THAT(stores.save(0).failure, HasSubstr("another node"));
}

TEST(CheckpointStoreFault, AConfirmedFileNeverChanges) {
  for (Duration head_start = 0ms; head_start < 300ms; head_start += 9ms) {
    SCOPED_TRACE(head_start.count());
    CheckpointStores stores(2);
    SaveOrder one = stores.save_order(0, {CheckpointStores::run, 0, 0}), other = one;
    std::ranges::reverse(other.chunks);
    std::vector<SaveResult> results;
    const auto note = [&](SaveResult result) { results.push_back(std::move(result)); };
    const CheckpointStore::JobPtr first = stores.client().save(one, note);
    stores.world.run_for(head_start);
    const CheckpointStore::JobPtr second = stores[1].save(other, note);
    stores.world.run_for(1min);
    for (const size_t node : {0, 1}) stores.machine(node).restart();
    stores.world.run_for(1s);

    ASSERT_EQ(results.size(), 2);
    EXPECT_TRUE(!results[0].failure.empty() || !results[1].failure.empty());
    EXPECT_TRUE(head_start < 250ms || results[0].failure.empty());
    for (const SaveResult& result : results) {
      EXPECT_EQ(stores.restore(stores[0], result.part.shards).digest, result.part.digest);
      for (const CopyFault& fault : stores.verify(result.part.shards).faults) ADD_FAILURE() << fault.text();
    }
  }
}

TEST(CheckpointStoreFault, DamageIsFoundThoughNobodyReadsAndACopyThatReadsWellAgainCounts) {
  CheckpointStores stores(2);
  const Manifest part = stores.save(0).part;
  const Shard& shard = part.shards[1];
  for (const size_t at : {size_t{0}, shard.bytes / 2, shard.bytes - 1}) {
    stores.damage(shard, 0, flip(at));
    stores.world.run_for(1min);
    EXPECT_FALSE(stores[0].holds(shard.name));
    EXPECT_EQ(stores[0].held().size(), part.shards.size() - 1);
    stores.damage(shard, 0, flip(at));
    stores.world.run_for(1min);
    EXPECT_TRUE(stores[0].holds(shard.name));
  }
}

TEST(CheckpointStoreFault, WhatADeadSenderLeftIsDeleted) {
  CheckpointStores stores(2);
  const CheckpointStore::JobPtr job =
      stores[0].save(stores.save_order(0, {CheckpointStores::run, 1, 1}), [](const auto&) {});
  sim::Drive& drive = stores.machine(1).drive();
  ASSERT_TRUE(stores.world.run_until([&] { return !drive.list("incoming").empty(); }, 1min));
  stores.machine(0).pause();
  stores.world.run_for(10min);
  stores.inventory(1);
  EXPECT_TRUE(drive.list("incoming").empty());
}

/// Node 1 has part of a shard from node 0, which has crashed.
void interrupt_an_upload(CheckpointStores& stores) {
  CheckpointStore::JobPtr job =
      stores[0].save(stores.save_order(0, {CheckpointStores::run, 1, 1}), [](const auto&) {});
  ASSERT_TRUE(
      stores.world.run_until([&] { return !stores.machine(1).drive().list("incoming").empty(); }, 1min));
  job.reset();
  stores.machine(0).restart();
}

TEST(CheckpointStoreFault, ATemporaryFileThatCannotBeRemovedAtOnceIsRemovedLater) {
  for (const bool is_of_earlier_process : {false, true}) {
    CheckpointStores stores(2);
    interrupt_an_upload(stores);
    sim::Machine& machine = stores.machine(1);
    machine.faults.removals_fail = true;
    if (is_of_earlier_process) machine.restart();
    stores.world.run_for(10min);
    stores.inventory(1);
    ASSERT_FALSE(machine.drive().list("incoming").empty());
    machine.faults.removals_fail = false;
    stores.world.run_for(1min);
    EXPECT_TRUE(machine.drive().list("incoming").empty());
  }
}

TEST(CheckpointStoreFault, ALeftoverThatCannotBeRemovedDoesNotBecomePartOfACopy) {
  CheckpointStores stores(2);
  interrupt_an_upload(stores);
  sim::Machine& machine = stores.machine(1);
  ASSERT_FALSE(machine.drive().replace(machine.drive().list("incoming").at(0).path,
                                       bytes_of(std::string(100'000, 'x'))));
  machine.faults.removals_fail = true;
  machine.restart();
  stores.save(0, {CheckpointStores::run, 1, 1});
  for (const Shard& shard : stores.inventory(1))
    EXPECT_EQ(machine.drive().find(shard.name)->size(), shard.bytes);
}

void cause_a_fault(CheckpointStores& stores, std::mt19937_64& random) {
  sim::Machine& victim = stores.machine(1 + random() % (stores.size() - 1));
  const Duration lasting = 1ms * (1 << random() % 16);
  switch (random() % 6) {
    case 0:
      victim.crash();
      break;
    case 1:
    case 2:
      victim.cut_power();
      break;
    case 3:
      victim.pause();
      break;
    case 4:
      stores.world.cut(victim, stores.machine(0));
      break;
    default:
      victim.drive().capacity_bytes = victim.drive().used_bytes() + random() % 30000;
  }
  stores.world.after(lasting, [&stores, &victim] {
    victim.resume();
    victim.start();
    victim.drive().capacity_bytes = 1 << 30;
    stores.world.heal();
  });
}

/// Whatever a save or an inventory claims must be on the disks after a power cut everywhere.
TEST(CheckpointStoreFault, NoClaimIsFalseUnderRandomFaults) {
  const uint64_t seeds = std::getenv("HALO_LONG") == nullptr ? 300 : 30000;
  uint64_t successes = 0;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    CheckpointStores stores(2 + seed % 4, seed);
    for (int fault = 0; fault < 4; ++fault) {
      stores.world.after(1ms * (random() % 400), [&] { cause_a_fault(stores, random); });
    }
    const SaveResult saved = stores.save(0);
    stores.cut_all_power();
    stores.world.run_for(2min);
    for (size_t node = 0; node < stores.size(); ++node) {
      ASSERT_TRUE(stores.verify(stores.inventory(node)).faults.empty());
    }
    if (!saved.failure.empty()) continue;
    ++successes;
    ASSERT_EQ(count_copies(saved.part.shards, stores.replicas).machines, 2);
    const CheckResult check = stores.verify(saved.part.shards);
    ASSERT_TRUE(check.faults.empty());
    ASSERT_EQ(check.digest, sample::digest(stores.model->world, stores.chunks(0)));
  }
  EXPECT_GT(successes, seeds / 2);
}

TEST(CheckpointStoreFault, LosingAReplicaAtAnyPointOfARestoreOrRepairLosesNothing) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    CheckpointStores stores(4, seed);
    const Manifest manifest = stores.save_all();
    sim::Machine& victim = stores.machine(1 + seed % 3);
    stores.world.after(2ms * seed, [&] { seed % 2 == 0 ? victim.cut_power() : victim.crash(); });
    const Restored restored = stores.restore(stores[0], manifest.shards);
    ASSERT_EQ(restored.result.failure, "");
    ASSERT_EQ(restored.agents, manifest.agents);
    ASSERT_EQ(restored.digest, manifest.digest);

    stores.replicas.erase(stores.replicas.begin() + static_cast<int>(victim.index()));
    const RepairResult repaired = stores.repair(manifest.shards);
    ASSERT_EQ(count_copies(repaired.shards, stores.replicas).machines, 2) << repaired.failure;
    ASSERT_TRUE(stores.verify(repaired.shards).faults.empty());
  }
}

}  // namespace
}  // namespace halo
