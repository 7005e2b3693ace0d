// A vault lists no copy that it has failed to read, whatever the error, and also after a restart.
#include <gmock/gmock.h>

#include "unit/checkpoint/vaults.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

/// Node 0 has a copy of each piece. The tests harm its copy of one.
class CountedCopies : public testing::Test {
 protected:
  sim::Drive& drive() { return vaults.machine(0).drive(); }

  /// The index stays sound, so only a reading of the entries shows this. A second call undoes it.
  void flip_a_bit() {
    vaults.damage(piece, 0, [](Bytes& bytes) { bytes[0] ^= std::byte{1}; });
  }

  bool is_listed() { return std::ranges::count(vaults.inventory(0), piece.name, &Piece::name) != 0; }

  void expect_only_that_copy_unlisted() {
    EXPECT_FALSE(is_listed());
    EXPECT_EQ(vaults.inventory(0).size(), part.pieces.size() - 1);
  }

  void expect_repair_in_place() {
    Piece lacking = piece;
    std::erase(lacking.holders, "n0");
    EXPECT_EQ(vaults.repair({lacking}).failure, "");
    EXPECT_THAT(vaults.verify({piece}).faults, IsEmpty());
    EXPECT_TRUE(is_listed());
  }

  Vaults vaults{2};
  Manifest part = vaults.save(0).part;
  Piece piece = part.pieces[1];
};

TEST_F(CountedCopies, AnyErrorOfReadingUnlistsACopyUntilItReadsAgain) {
  for (const int error :
       {EACCES, EPERM, EIO, EISDIR, ELOOP, ESTALE, EUCLEAN, EBADMSG, ENXIO, EMFILE, ENOMEM}) {
    SCOPED_TRACE(error);
    drive().refuse_reads(piece.name, {error, std::generic_category()});
    vaults.world.run_for(1min);
    expect_only_that_copy_unlisted();
    drive().refuse_reads(piece.name, {});
    vaults.world.run_for(1min);
    EXPECT_TRUE(is_listed());
  }
}

TEST_F(CountedCopies, ACopyThatMayNotBeReadIsReplaced) {
  drive().refuse_reads(piece.name, make_error_code(std::errc::permission_denied));
  vaults.world.run_for(1min);
  expect_repair_in_place();
}

TEST_F(CountedCopies, ADamagedCopyIsNamedAsUnreadableOnlyWhileItsFileIsThere) {
  flip_a_bit();
  vaults.world.run_for(1min);
  EXPECT_THAT(vaults[0].unreadable(), testing::ElementsAre(piece.name));
  drive().remove(piece.name);
  vaults.world.run_for(1min);
  EXPECT_THAT(vaults[0].unreadable(), IsEmpty());
}

TEST_F(CountedCopies, ALackOfFileHandlesDoesNotMakeAPieceLost) {
  for (const size_t node : {0, 1})
    vaults.machine(node).drive().refuse_reads(piece.name, make_error_code(std::errc::too_many_files_open));
  EXPECT_FALSE(vaults.restore(vaults[0], {piece}).result.lost);
  drive().refuse_reads(piece.name, {});
  EXPECT_TRUE(is_listed());
}

TEST_F(CountedCopies, ADamagedCopyStaysUnlistedAfterRestarts) {
  flip_a_bit();
  vaults.world.run_for(1min);
  vaults.machine(0).restart();
  expect_only_that_copy_unlisted();
  vaults.cut_all_power();
  expect_only_that_copy_unlisted();
  expect_repair_in_place();
  vaults.cut_all_power();
  EXPECT_TRUE(is_listed());
}

TEST_F(CountedCopies, ACopyThatWasUnreadableAtTheStartIsReadInFullBeforeItIsListed) {
  flip_a_bit();
  drive().refuse_reads(piece.name, make_error_code(std::errc::permission_denied));
  vaults.machine(0).restart();
  expect_only_that_copy_unlisted();
  drive().refuse_reads(piece.name, {});
  expect_only_that_copy_unlisted();
  flip_a_bit();
  vaults.world.run_for(1min);
  EXPECT_TRUE(is_listed());
}

TEST_F(CountedCopies, ADamagedCopyStaysUnlistedOnADiskThatTakesNoWrites) {
  flip_a_bit();
  vaults.machine(0).faults.disk_fails = [](const std::string& path) { return !id_in_name(path); };
  vaults.world.run_for(1min);
  vaults.machine(0).restart();
  expect_only_that_copy_unlisted();
}

TEST_F(CountedCopies, ADamagedCopyStaysUnlistedIfTheNodesOtherFilesAreDamagedToo) {
  flip_a_bit();
  vaults.world.run_for(1min);
  for (const auto& [path, bytes] : drive().durable()) {
    if (!id_in_name(path)) drive().flip_bit(path, vaults.world.random());
  }
  vaults.machine(0).restart();
  expect_only_that_copy_unlisted();
}

TEST_F(CountedCopies, DamageIsFoundByANodeThatRestartsTwiceAMinute) {
  flip_a_bit();
  for (int restart = 0; restart < 4; ++restart) {
    vaults.machine(0).restart();
    vaults.world.run_for(30s);
  }
  expect_only_that_copy_unlisted();
}

TEST_F(CountedCopies, AnotherPieceOfTheSameLengthIsNotListedAsTheCopy) {
  vaults.damage(piece, 0, [](Bytes& bytes) {
    const ByteView all = bytes;
    const size_t tail_bytes = PieceIndex::tail_bytes(all.last(PieceIndex::trailer_bytes), all.size());
    PieceIndex index = PieceIndex::parse(all.last(tail_bytes));
    index.entries[0].box = everywhere;
    bytes.resize(bytes.size() - tail_bytes);
    bytes.append(index.serialise());
  });
  vaults.world.run_for(1min);
  EXPECT_EQ(std::ranges::count(vaults.inventory(0), piece.seal, &Piece::seal), 0);
}

TEST_F(CountedCopies, ARepeatedUploadIsNotConfirmedByADamagedCopy) {
  flip_a_bit();
  const SaveResult again = vaults.save(0);
  EXPECT_EQ(again.failure, "");
  EXPECT_THAT(vaults.verify(again.part.pieces).faults, IsEmpty());
}

TEST_F(CountedCopies, CopiesThatAreDamagedInOneEntryAreReadTogether) {
  const Digest digest = vaults.restore(vaults.client(), {piece}).digest;
  for (size_t offset = 0; offset < 12; ++offset)
    vaults.damage(piece, offset / 3 % 2,
                  [&](Bytes& bytes) { bytes[offset * 2 + offset / 3 * 9] ^= std::byte{1}; });
  const Restored restored = vaults.restore(vaults.client(), {piece});
  EXPECT_EQ(restored.result.failure, "");
  EXPECT_EQ(restored.digest, digest);
  EXPECT_THAT(vaults.verify({piece}).faults, testing::SizeIs(2));
}

TEST_F(CountedCopies, RunsOfZerosThatMeetAreFilledFromTheOtherCopy) {
  for (const size_t copy : {0, 1})
    vaults.damage(piece, copy,
                  [&](Bytes& bytes) { std::fill_n(&bytes[100 + copy * 200], 200, std::byte{0}); });
  EXPECT_EQ(vaults.restore(vaults.client(), {piece}).result.failure, "");
}

TEST_F(CountedCopies, DamageMayPassFromOneCopyToTheOtherSeveralTimes) {
  for (size_t place = 0; place < 10; ++place)
    vaults.damage(piece, place % 2, [&](Bytes& bytes) { bytes[place * 10] ^= std::byte{1}; });
  EXPECT_EQ(vaults.restore(vaults.client(), {piece}).result.failure, "");
}

TEST_F(CountedCopies, DamageMayPassFromOneCopyToTheOtherAllAlongAParcel) {
  const Digest digest = vaults.restore(vaults.client(), {piece}).digest;
  for (size_t place = 0; place * 70 < piece.bytes; ++place)
    vaults.damage(piece, place % 2, [&](Bytes& bytes) { bytes[place * 70] ^= std::byte{1}; });
  const Restored restored = vaults.restore(vaults.client(), {piece});
  EXPECT_EQ(restored.result.failure, "");
  EXPECT_EQ(restored.digest, digest);
}

TEST_F(CountedCopies, SectorsOfNoiseMayMeet) {
  for (size_t sector = 0; sector * 512 < piece.bytes; ++sector) {
    vaults.damage(piece, sector % 2, [&](Bytes& bytes) {
      for (size_t at = sector * 512; at < std::min(bytes.size(), sector * 512 + 512); ++at)
        bytes[at] ^= std::byte{0x5a};
    });
  }
  EXPECT_EQ(vaults.restore(vaults.client(), {piece}).result.failure, "");
}

TEST_F(CountedCopies, CopiesThatAreDamagedInTheSameByteAreLost) {
  flip_a_bit();
  vaults.damage(piece, 1, [](Bytes& bytes) { bytes[0] ^= std::byte{2}; });
  EXPECT_TRUE(vaults.restore(vaults.client(), {piece}).result.lost);
}

TEST_F(CountedCopies, VerifyAndTheScrubberFindDamageBeneathThePageCache) {
  const auto rot_beneath_the_cache = [&](const Piece& one, size_t from_end) {
    Bytes bytes = *drive().find(one.name);
    bytes[bytes.size() - from_end] ^= std::byte{1};
    vaults.machine(0).faults.beneath_cache[one.name] = std::move(bytes);
  };
  rot_beneath_the_cache(piece, piece.bytes);
  EXPECT_THAT(vaults.verify({piece}).faults, testing::SizeIs(1));
  piece = part.pieces[0];
  rot_beneath_the_cache(piece, 1);
  vaults.world.run_for(30s);  // for the first pass
  EXPECT_FALSE(is_listed());
}

}  // namespace
}  // namespace halo
