// What a vault does about damaged copies, full disks and lost machines.
#include <gmock/gmock.h>

#include "unit/checkpoint/vaults.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

auto flip(size_t at) {
  return [at](Bytes& bytes) { bytes[at] ^= std::byte{4}; };
}

TEST(VaultFault, EachCorruptionIsNoticedReadAroundAndRepaired) {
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
    Vaults vaults(2);
    Manifest part = vaults.save(0).part;
    const size_t held = vaults.inventory(0).size();

    vaults.damage(part.pieces[1], 0, change);

    const Restored restored = vaults.restore(vaults[0], part.pieces);
    EXPECT_EQ(restored.digest, part.digest);
    ASSERT_EQ(restored.result.faults.size(), 1);
    EXPECT_EQ(restored.result.faults[0].text(), "the copy of " + part.pieces[1].name + " on n0 is damaged");
    EXPECT_EQ(vaults.inventory(0).size(), held - 1);

    EXPECT_EQ(vaults.verify(part.pieces).faults.size(), 1);

    std::erase(part.pieces[1].holders, "n0");
    const RepairResult repaired = vaults.repair(part.pieces);
    EXPECT_EQ(repaired.failure, "");
    EXPECT_TRUE(vaults.verify(repaired.pieces).faults.empty());
    EXPECT_EQ(vaults.inventory(0).size(), held);
  }
}

TEST(VaultFault, CopiesDamagedInDifferentEntriesStillGiveAll) {
  Vaults vaults(3);
  const Manifest part = vaults.save(0).part;
  const Piece& piece = *std::ranges::max_element(part.pieces, {}, &Piece::bytes);
  vaults.damage(piece, 0, flip(0));
  vaults.damage(piece, 1, [](Bytes& bytes) {
    const ByteView all = bytes;
    flip(bytes.size() - 1 - PieceIndex::tail_bytes(all.last(PieceIndex::trailer_bytes), all.size()))(bytes);
  });
  EXPECT_EQ(vaults.restore(vaults[2], part.pieces).digest, part.digest);
  const CheckResult check = vaults.verify(part.pieces);
  EXPECT_EQ(check.faults.size(), 2);
  EXPECT_EQ(check.digest, part.digest);
}

TEST(VaultFault, SaysWhetherAPieceIsLostOrOnlyOutOfReach) {
  Vaults vaults(3);
  const Manifest part = vaults.save(0).part;
  const Piece& piece = part.pieces[0];
  vaults.machine(0).drive().remove(piece.name);
  vaults.machine(piece.holders[1]).pause();
  RestoreResult result = vaults.restore(vaults[0], part.pieces).result;
  EXPECT_THAT(result.failure, HasSubstr(piece.name));
  EXPECT_FALSE(result.lost);

  vaults.machine(piece.holders[1]).resume();
  vaults.damage(piece, 1, flip(9));
  result = vaults.restore(vaults[0], part.pieces).result;
  EXPECT_THAT(result.failure, HasSubstr(piece.name));
  EXPECT_TRUE(result.lost);
  EXPECT_THAT(vaults.verify(part.pieces).unreadable, testing::ElementsAre(piece.name));
}

TEST(VaultFault, VerifyFindsAnOldDisk) {
  Vaults vaults(3);
  vaults.save_all({Vaults::run, 1, 1});
  const sim::Drive::Image old = vaults.machine(1).drive().durable();
  const Manifest manifest = vaults.save_all({Vaults::run, 2, 1});
  vaults.machine(1).cut_power();
  vaults.machine(1).drive().restore(old);
  vaults.machine(1).start();
  const auto check = vaults.verify(manifest.pieces);
  EXPECT_EQ(check.faults.size(), std::ranges::count_if(manifest.pieces, [](const Piece& piece) {
              return std::ranges::count(piece.holders, "n1") != 0;
            }));
  for (const CopyFault& fault : check.faults) EXPECT_EQ(fault.kind, CopyFault::Kind::missing);
  EXPECT_TRUE(check.unreadable.empty());
}

TEST(VaultFault, CopiesGoElsewhereWhenADiskIsFullOrSilent) {
  const std::vector<std::function<void(sim::Machine&)>> troubles = {
      [](sim::Machine& machine) { machine.drive().capacity_bytes = 5000; },
      [](sim::Machine& machine) { machine.world().after(10ms, [&] { machine.drive().capacity_bytes = 0; }); },
      [](sim::Machine& machine) { machine.faults.disk_slowdown = 1e7; },
  };
  for (const auto& trouble : troubles) {
    for (const size_t troubled : {0, 1}) {  // the saver's own disk, and a peer's
      Vaults vaults(3);
      trouble(vaults.machine(troubled));
      const SaveResult saved = vaults.save(0);
      ASSERT_EQ(saved.failure, "");
      EXPECT_EQ(count_copies(saved.part.pieces, vaults.holders).machines, 2);
      EXPECT_TRUE(vaults.verify(saved.part.pieces).faults.empty());
    }
  }
}

TEST(VaultFault, SlowDisksEverywhereOnlyDelayASave) {
  Vaults vaults(2);
  for (const size_t node : {0, 1}) vaults.machine(node).faults.disk_slowdown = 400;
  EXPECT_EQ(vaults.save(0).failure, "");
}

TEST(VaultFault, ASaveWithTooFewMachinesFailsAndSaysWhy) {
  Vaults vaults(2);
  vaults.machine(1).drive().capacity_bytes = 0;
  EXPECT_THAT(vaults.save(0).failure, HasSubstr("no room"));

  vaults.machine(1).drive().capacity_bytes = 1 << 30;
  vaults.holders[1].machine = vaults.holders[0].machine;
  EXPECT_THAT(vaults.save(0).failure, HasSubstr("2 machines"));
  vaults.redundancy.share_machines = true;
  const CopyCount count = count_copies(vaults.save(0).part.pieces, vaults.holders);
  EXPECT_EQ(count.copies, 2);
  EXPECT_EQ(count.machines, 1);
}

TEST(VaultFault, AnotherNodeAtAHoldersAddressIsNotTakenForIt) {
  Vaults vaults(3);
  vaults.holders = {vaults.holders[0], {.name = "n1", .address = "n2:1", .machine = "n1"}};
  EXPECT_THAT(vaults.save(0).failure, HasSubstr("another node"));
}

TEST(VaultFault, AConfirmedFileNeverChanges) {
  for (Duration head_start = 0ms; head_start < 300ms; head_start += 9ms) {
    SCOPED_TRACE(head_start.count());
    Vaults vaults(2);
    SaveOrder one = vaults.save_order(0, {Vaults::run, 0, 0}), other = one;
    std::ranges::reverse(other.parcels);
    std::vector<SaveResult> results;
    const auto note = [&](SaveResult result) { results.push_back(std::move(result)); };
    const Vault::JobPtr first = vaults.client().save(one, note);
    vaults.world.run_for(head_start);
    const Vault::JobPtr second = vaults[1].save(other, note);
    vaults.world.run_for(1min);
    for (const size_t node : {0, 1}) vaults.machine(node).restart();
    vaults.world.run_for(1s);

    ASSERT_EQ(results.size(), 2);
    EXPECT_TRUE(!results[0].failure.empty() || !results[1].failure.empty());
    EXPECT_TRUE(head_start < 250ms || results[0].failure.empty());
    for (const SaveResult& result : results) {
      EXPECT_EQ(vaults.restore(vaults[0], result.part.pieces).digest, result.part.digest);
      for (const CopyFault& fault : vaults.verify(result.part.pieces).faults) ADD_FAILURE() << fault.text();
    }
  }
}

TEST(VaultFault, DamageIsFoundThoughNobodyReadsAndACopyThatReadsWellAgainCounts) {
  Vaults vaults(2);
  const Manifest part = vaults.save(0).part;
  const Piece& piece = part.pieces[1];
  for (const size_t at : {size_t{0}, piece.bytes / 2, piece.bytes - 1}) {
    vaults.damage(piece, 0, flip(at));
    vaults.world.run_for(1min);
    EXPECT_FALSE(vaults[0].holds(piece.name));
    EXPECT_EQ(vaults[0].held().size(), part.pieces.size() - 1);
    vaults.damage(piece, 0, flip(at));
    vaults.world.run_for(1min);
    EXPECT_TRUE(vaults[0].holds(piece.name));
  }
}

TEST(VaultFault, WhatADeadSenderLeftIsDeleted) {
  Vaults vaults(2);
  const Vault::JobPtr job = vaults[0].save(vaults.save_order(0, {Vaults::run, 1, 1}), [](const auto&) {});
  sim::Drive& drive = vaults.machine(1).drive();
  ASSERT_TRUE(vaults.world.run_until([&] { return !drive.list("incoming").empty(); }, 1min));
  vaults.machine(0).pause();
  vaults.world.run_for(10min);
  vaults.inventory(1);
  EXPECT_TRUE(drive.list("incoming").empty());
}

/// Node 1 has part of a piece from node 0, which has crashed.
void interrupt_an_upload(Vaults& vaults) {
  Vault::JobPtr job = vaults[0].save(vaults.save_order(0, {Vaults::run, 1, 1}), [](const auto&) {});
  ASSERT_TRUE(
      vaults.world.run_until([&] { return !vaults.machine(1).drive().list("incoming").empty(); }, 1min));
  job.reset();
  vaults.machine(0).restart();
}

TEST(VaultFault, ATemporaryFileThatCannotBeRemovedAtOnceIsRemovedLater) {
  for (const bool is_of_earlier_process : {false, true}) {
    Vaults vaults(2);
    interrupt_an_upload(vaults);
    sim::Machine& machine = vaults.machine(1);
    machine.faults.removals_fail = true;
    if (is_of_earlier_process) machine.restart();
    vaults.world.run_for(10min);
    vaults.inventory(1);
    ASSERT_FALSE(machine.drive().list("incoming").empty());
    machine.faults.removals_fail = false;
    vaults.world.run_for(1min);
    EXPECT_TRUE(machine.drive().list("incoming").empty());
  }
}

TEST(VaultFault, ALeftoverThatCannotBeRemovedDoesNotBecomePartOfACopy) {
  Vaults vaults(2);
  interrupt_an_upload(vaults);
  sim::Machine& machine = vaults.machine(1);
  ASSERT_FALSE(machine.drive().replace(machine.drive().list("incoming").at(0).path,
                                       bytes_of(std::string(100'000, 'x'))));
  machine.faults.removals_fail = true;
  machine.restart();
  vaults.save(0, {Vaults::run, 1, 1});
  for (const Piece& piece : vaults.inventory(1))
    EXPECT_EQ(machine.drive().find(piece.name)->size(), piece.bytes);
}

void cause_a_fault(Vaults& vaults, std::mt19937_64& random) {
  sim::Machine& victim = vaults.machine(1 + random() % (vaults.size() - 1));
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
      vaults.world.cut(victim, vaults.machine(0));
      break;
    default:
      victim.drive().capacity_bytes = victim.drive().used_bytes() + random() % 30000;
  }
  vaults.world.after(lasting, [&vaults, &victim] {
    victim.resume();
    victim.start();
    victim.drive().capacity_bytes = 1 << 30;
    vaults.world.heal();
  });
}

/// Whatever a save or an inventory claims must be on the disks after a power cut everywhere.
TEST(VaultFault, NoClaimIsFalseUnderRandomFaults) {
  const uint64_t seeds = std::getenv("HALO_LONG") == nullptr ? 300 : 30000;
  uint64_t successes = 0;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Vaults vaults(2 + seed % 4, seed);
    for (int fault = 0; fault < 4; ++fault) {
      vaults.world.after(1ms * (random() % 400), [&] { cause_a_fault(vaults, random); });
    }
    const SaveResult saved = vaults.save(0);
    vaults.cut_all_power();
    vaults.world.run_for(2min);
    for (size_t node = 0; node < vaults.size(); ++node) {
      ASSERT_TRUE(vaults.verify(vaults.inventory(node)).faults.empty());
    }
    if (!saved.failure.empty()) continue;
    ++successes;
    ASSERT_EQ(count_copies(saved.part.pieces, vaults.holders).machines, 2);
    const CheckResult check = vaults.verify(saved.part.pieces);
    ASSERT_TRUE(check.faults.empty());
    ASSERT_EQ(check.digest, sample::digest(vaults.model->world, vaults.parcels(0)));
  }
  EXPECT_GT(successes, seeds / 2);
}

TEST(VaultFault, LosingAHolderAtAnyPointOfARestoreOrRepairLosesNothing) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Vaults vaults(4, seed);
    const Manifest manifest = vaults.save_all();
    sim::Machine& victim = vaults.machine(1 + seed % 3);
    vaults.world.after(2ms * seed, [&] { seed % 2 == 0 ? victim.cut_power() : victim.crash(); });
    const Restored restored = vaults.restore(vaults[0], manifest.pieces);
    ASSERT_EQ(restored.result.failure, "");
    ASSERT_EQ(restored.agents, manifest.agents);
    ASSERT_EQ(restored.digest, manifest.digest);

    vaults.holders.erase(vaults.holders.begin() + static_cast<int>(victim.index()));
    const RepairResult repaired = vaults.repair(manifest.pieces);
    ASSERT_EQ(count_copies(repaired.pieces, vaults.holders).machines, 2) << repaired.failure;
    ASSERT_TRUE(vaults.verify(repaired.pieces).faults.empty());
  }
}

}  // namespace
}  // namespace halo
