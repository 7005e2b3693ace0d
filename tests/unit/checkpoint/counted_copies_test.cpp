// A checkpoint store lists no copy that it has failed to read, whatever the error, and also after a restart.
#include <gmock/gmock.h>

#include "unit/checkpoint/checkpoint_stores.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

/// Node 0 has a copy of each shard. The tests harm its copy of one.
class CountedCopies : public testing::Test {
 protected:
  sim::Drive& drive() { return stores.machine(0).drive(); }

  /// The index stays sound, so only a reading of the entries shows this. A second call undoes it.
  void flip_a_bit() {
    stores.damage(shard, 0, [](Bytes& bytes) { bytes[0] ^= std::byte{1}; });
  }

  bool is_listed() { return std::ranges::count(stores.inventory(0), shard.name, &Shard::name) != 0; }

  void expect_only_that_copy_unlisted() {
    EXPECT_FALSE(is_listed());
    EXPECT_EQ(stores.inventory(0).size(), part.shards.size() - 1);
  }

  void expect_repair_in_place() {
    Shard lacking = shard;
    std::erase(lacking.replicas, "n0");
    EXPECT_EQ(stores.repair({lacking}).failure, "");
    EXPECT_THAT(stores.verify({shard}).faults, IsEmpty());
    EXPECT_TRUE(is_listed());
  }

  CheckpointStores stores{2};
  Manifest part = stores.save(0).part;
  Shard shard = part.shards[1];
};

TEST_F(CountedCopies, AnyErrorOfReadingUnlistsACopyUntilItReadsAgain) {
  for (const int error :
       {EACCES, EPERM, EIO, EISDIR, ELOOP, ESTALE, EUCLEAN, EBADMSG, ENXIO, EMFILE, ENOMEM}) {
    SCOPED_TRACE(error);
    drive().refuse_reads(shard.name, {error, std::generic_category()});
    stores.world.run_for(1min);
    expect_only_that_copy_unlisted();
    drive().refuse_reads(shard.name, {});
    stores.world.run_for(1min);
    EXPECT_TRUE(is_listed());
  }
}

TEST_F(CountedCopies, ACopyThatMayNotBeReadIsReplaced) {
  drive().refuse_reads(shard.name, make_error_code(std::errc::permission_denied));
  stores.world.run_for(1min);
  expect_repair_in_place();
}

TEST_F(CountedCopies, ADamagedCopyIsNamedAsUnreadableOnlyWhileItsFileIsThere) {
  flip_a_bit();
  stores.world.run_for(1min);
  EXPECT_THAT(stores[0].unreadable(), testing::ElementsAre(shard.name));
  drive().remove(shard.name);
  stores.world.run_for(1min);
  EXPECT_THAT(stores[0].unreadable(), IsEmpty());
}

TEST_F(CountedCopies, ALackOfFileHandlesDoesNotMakeAShardLost) {
  for (const size_t node : {0, 1})
    stores.machine(node).drive().refuse_reads(shard.name, make_error_code(std::errc::too_many_files_open));
  EXPECT_FALSE(stores.restore(stores[0], {shard}).result.lost);
  drive().refuse_reads(shard.name, {});
  EXPECT_TRUE(is_listed());
}

TEST_F(CountedCopies, ADamagedCopyStaysUnlistedAfterRestarts) {
  flip_a_bit();
  stores.world.run_for(1min);
  stores.machine(0).restart();
  expect_only_that_copy_unlisted();
  stores.cut_all_power();
  expect_only_that_copy_unlisted();
  expect_repair_in_place();
  stores.cut_all_power();
  EXPECT_TRUE(is_listed());
}

TEST_F(CountedCopies, ACopyThatWasUnreadableAtTheStartIsReadInFullBeforeItIsListed) {
  flip_a_bit();
  drive().refuse_reads(shard.name, make_error_code(std::errc::permission_denied));
  stores.machine(0).restart();
  expect_only_that_copy_unlisted();
  drive().refuse_reads(shard.name, {});
  expect_only_that_copy_unlisted();
  flip_a_bit();
  stores.world.run_for(1min);
  EXPECT_TRUE(is_listed());
}

TEST_F(CountedCopies, ADamagedCopyStaysUnlistedOnADiskThatTakesNoWrites) {
  flip_a_bit();
  stores.machine(0).faults.disk_fails = [](const std::string& path) { return !id_in_name(path); };
  stores.world.run_for(1min);
  stores.machine(0).restart();
  expect_only_that_copy_unlisted();
}

TEST_F(CountedCopies, ADamagedCopyStaysUnlistedIfTheNodesOtherFilesAreDamagedToo) {
  flip_a_bit();
  stores.world.run_for(1min);
  for (const auto& [path, bytes] : drive().durable()) {
    if (!id_in_name(path)) drive().flip_bit(path, stores.world.random());
  }
  stores.machine(0).restart();
  expect_only_that_copy_unlisted();
}

TEST_F(CountedCopies, DamageIsFoundByANodeThatRestartsTwiceAMinute) {
  flip_a_bit();
  for (int restart = 0; restart < 4; ++restart) {
    stores.machine(0).restart();
    stores.world.run_for(30s);
  }
  expect_only_that_copy_unlisted();
}

TEST_F(CountedCopies, AnotherShardOfTheSameLengthIsNotListedAsTheCopy) {
  stores.damage(shard, 0, [](Bytes& bytes) {
    const ByteView all = bytes;
    const size_t tail_bytes = ShardIndex::tail_bytes(all.last(ShardIndex::trailer_bytes), all.size());
    ShardIndex index = ShardIndex::parse(all.last(tail_bytes));
    index.entries[0].box = everywhere;
    bytes.resize(bytes.size() - tail_bytes);
    bytes.append(index.serialise());
  });
  stores.world.run_for(1min);
  EXPECT_EQ(std::ranges::count(stores.inventory(0), shard.index_checksum, &Shard::index_checksum), 0);
}

TEST_F(CountedCopies, ARepeatedUploadIsNotConfirmedByADamagedCopy) {
  flip_a_bit();
  const SaveResult again = stores.save(0);
  EXPECT_EQ(again.failure, "");
  EXPECT_THAT(stores.verify(again.part.shards).faults, IsEmpty());
}

TEST_F(CountedCopies, CopiesThatAreDamagedInOneEntryAreReadTogether) {
  const Digest digest = stores.restore(stores.client(), {shard}).digest;
  for (size_t offset = 0; offset < 12; ++offset)
    stores.damage(shard, offset / 3 % 2,
                  [&](Bytes& bytes) { bytes[offset * 2 + offset / 3 * 9] ^= std::byte{1}; });
  const Restored restored = stores.restore(stores.client(), {shard});
  EXPECT_EQ(restored.result.failure, "");
  EXPECT_EQ(restored.digest, digest);
  EXPECT_THAT(stores.verify({shard}).faults, testing::SizeIs(2));
}

TEST_F(CountedCopies, RunsOfZerosThatMeetAreFilledFromTheOtherCopy) {
  for (const size_t copy : {0, 1})
    stores.damage(shard, copy,
                  [&](Bytes& bytes) { std::fill_n(&bytes[100 + copy * 200], 200, std::byte{0}); });
  EXPECT_EQ(stores.restore(stores.client(), {shard}).result.failure, "");
}

TEST_F(CountedCopies, DamageMayPassFromOneCopyToTheOtherSeveralTimes) {
  for (size_t place = 0; place < 10; ++place)
    stores.damage(shard, place % 2, [&](Bytes& bytes) { bytes[place * 10] ^= std::byte{1}; });
  EXPECT_EQ(stores.restore(stores.client(), {shard}).result.failure, "");
}

TEST_F(CountedCopies, DamageMayPassFromOneCopyToTheOtherAllAlongAChunk) {
  const Digest digest = stores.restore(stores.client(), {shard}).digest;
  for (size_t place = 0; place * 70 < shard.bytes; ++place)
    stores.damage(shard, place % 2, [&](Bytes& bytes) { bytes[place * 70] ^= std::byte{1}; });
  const Restored restored = stores.restore(stores.client(), {shard});
  EXPECT_EQ(restored.result.failure, "");
  EXPECT_EQ(restored.digest, digest);
}

TEST_F(CountedCopies, SectorsOfNoiseMayMeet) {
  for (size_t sector = 0; sector * 512 < shard.bytes; ++sector) {
    stores.damage(shard, sector % 2, [&](Bytes& bytes) {
      for (size_t at = sector * 512; at < std::min(bytes.size(), sector * 512 + 512); ++at)
        bytes[at] ^= std::byte{0x5a};
    });
  }
  EXPECT_EQ(stores.restore(stores.client(), {shard}).result.failure, "");
}

TEST_F(CountedCopies, CopiesThatAreDamagedInTheSameByteAreLost) {
  flip_a_bit();
  stores.damage(shard, 1, [](Bytes& bytes) { bytes[0] ^= std::byte{2}; });
  EXPECT_TRUE(stores.restore(stores.client(), {shard}).result.lost);
}

TEST_F(CountedCopies, VerifyAndTheScrubberFindDamageBeneathThePageCache) {
  const auto rot_beneath_the_cache = [&](const Shard& one, size_t from_end) {
    Bytes bytes = *drive().find(one.name);
    bytes[bytes.size() - from_end] ^= std::byte{1};
    stores.machine(0).faults.beneath_cache[one.name] = std::move(bytes);
  };
  rot_beneath_the_cache(shard, shard.bytes);
  EXPECT_THAT(stores.verify({shard}).faults, testing::SizeIs(1));
  shard = part.shards[0];
  rot_beneath_the_cache(shard, 1);
  stores.world.run_for(30s);  // for the first pass
  EXPECT_FALSE(is_listed());
}

}  // namespace
}  // namespace halo
