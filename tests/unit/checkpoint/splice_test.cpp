// How much damage two copies of an entry may have, and still give a sound one.
#include "checkpoint/splice.hpp"

#include <gtest/gtest.h>

#include <random>

#include "checkpoint/window_sums.hpp"
#include "support/sample_state.hpp"

namespace halo {
namespace {

Bytes noise(size_t size) {
  std::mt19937_64 random(size);
  Bytes bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  return bytes;
}

StoredEntry chunk_of(size_t bytes) { return to_stored({.bytes = noise(bytes), .plain_bytes = bytes}); }

/// Every byte is wrong in one of them at most.
std::vector<Bytes> damaged_in_turn(const Bytes& sound, size_t copies, size_t gap) {
  std::vector<Bytes> versions(copies, sound);
  for (size_t place = 0; place * gap < sound.size(); ++place)
    versions[place % copies][place * gap] ^= std::byte{4};
  return versions;
}

TEST(Splice, ALongChunkMayBeDamagedInTurnInThousandsOfPlaces) {
  const StoredEntry stored = chunk_of(300'000);
  EXPECT_EQ(splice_entry(stored.entry, 0, damaged_in_turn(stored.bytes, 2, 101)), stored.bytes);
}

TEST(Splice, SectorsOfNoiseMayAlternateWhereverTheEntryBegins) {
  const StoredEntry stored = chunk_of(100'000);
  const Bytes wrong = noise(stored.bytes.size());
  for (const uint64_t offset : {0, 1, 300, 511}) {
    std::vector<Bytes> versions(2, stored.bytes);
    for (size_t at = 0; at < wrong.size(); ++at) versions[(offset + at) / 512 % 2][at] = wrong[at];
    EXPECT_EQ(splice_entry(stored.entry, offset, versions), stored.bytes) << offset;
  }
}

TEST(Splice, EachSectorMayBeSoundInOnlyOneOfManyCopies) {
  const StoredEntry stored = chunk_of(10'000);
  for (const size_t copies : {3, 4}) {
    for (const uint64_t offset : {0, 300}) {
      std::vector<Bytes> versions;
      for (size_t copy = 0; copy < copies; ++copy) {
        Bytes& version = versions.emplace_back(noise(stored.bytes.size() + copy));
        for (size_t at = 0; at < stored.bytes.size(); ++at) {
          if ((offset + at) / 512 % copies == copy) version[at] = stored.bytes[at];
        }
      }
      EXPECT_TRUE(splice_entry(stored.entry, offset, versions) == stored.bytes) << copies << " " << offset;
    }
  }
}

TEST(Splice, AWrongWindowMayFitItsSumByChance) {
  const StoredEntry stored = chunk_of(30'000);
  std::vector<Bytes> versions = damaged_in_turn(stored.bytes, 2, 700);
  for (const size_t window : {0, 5}) {
    const ByteView wrong = ByteView(versions[0]).subspan(window * sum_window_bytes, sum_window_bytes);
    store(&versions[0][30'000 + window * sizeof(WindowSum)], window_sum(wrong));
  }
  EXPECT_TRUE(splice_entry(stored.entry, 0, versions) == stored.bytes);
}

TEST(Splice, ThreeCopiesOutvoteAnyNumberOfFaults) {
  const StoredEntry model = to_stored_plain(noise(100'000), everywhere);
  EXPECT_EQ(splice_entry(model.entry, 0, damaged_in_turn(model.bytes, 3, 1)), model.bytes);
}

TEST(Splice, AnEntryWithoutWindowSumsMayHaveAFewStretches) {
  const StoredEntry old = to_stored_plain(noise(100'000), everywhere);
  EXPECT_EQ(splice_entry(old.entry, 0, damaged_in_turn(old.bytes, 2, 10'000)), old.bytes);
}

TEST(Splice, DamageBeyondAllThatGivesNothingWrong) {
  const StoredEntry stored = chunk_of(3000);
  const std::optional<Bytes> spliced = splice_entry(stored.entry, 0, damaged_in_turn(stored.bytes, 2, 7));
  EXPECT_EQ(spliced.value_or(stored.bytes), stored.bytes);
}

TEST(WindowSums, AChunkComesBackWhetherOrNotItWasCompressed) {
  for (const size_t bytes : {1023, 1024, 1025, 2048, 2049, 100'000}) {
    const StoredEntry stored = chunk_of(bytes);
    EXPECT_LE(stored.bytes.size(), most_stored_bytes(bytes));
    EXPECT_EQ(to_plain(stored.bytes, bytes), noise(bytes));
    EXPECT_EQ(without_window_sums(with_window_sums(bytes)), bytes);
  }
  const ModelPtr model = sample::model();
  const Bytes chunk = sample::chunk(model->world, model->domain.box(), 500, 1);
  const CompressedChunk compressed = compress_chunk(model->world, unpack(model->world, chunk));
  const StoredEntry stored = to_stored(compressed);
  EXPECT_EQ(stored.bytes.size(), with_window_sums(compressed.bytes.size()));
  EXPECT_EQ(to_plain(stored.bytes, chunk.size()), decompress_chunk(compressed.bytes, chunk.size()));
}

}  // namespace
}  // namespace halo
