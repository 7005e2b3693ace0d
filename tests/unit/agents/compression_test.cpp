#include <gtest/gtest.h>

#include "agents/compression/compressed_chunk.hpp"
#include "agents/compression/lz4.hpp"
#include "agents/compression/tile_writer.hpp"
#include "base/checksum.hpp"
#include "support/family_state.hpp"

namespace halo {
namespace {

using namespace compression;

CompressedChunk compressed(const World& world, const Bytes& chunk) {
  return compress_chunk(world, unpack(world, chunk));
}

constexpr std::array<uint32_t, 14> awkward_words = {
    0,          1,          2,          0x3fffffff, 0x40000000, 0x7fffffff, 0x80000000,
    0x80000001, 0xffffffff, 0x7f800000, 0x7fc00001, 0x3f800000, 0xbf800001, 0x00800000};

TEST(Compression, EveryWordComesBackFromEveryPrediction) {
  for (const uint32_t word : awkward_words) {
    for (const uint32_t predicted : awkward_words) {
      const Residual residual = Residual::of(word, predicted);
      EXPECT_EQ(residual.word(predicted), word);
      EXPECT_EQ(residual.bits >> Residual::bit_count(residual.symbol), 0);
    }
  }
}

/// The bits of a table, word by word as prediction.hpp defines them.
Bytes bits_by_definition(const WordTable& table, std::span<const uint32_t> to_relatives,
                         std::span<const ColumnCode> columns) {
  Bytes bytes(5 * table.rows() * table.columns() + BitWriter::margin_bytes);
  BitWriter out;
  out.move_to(bytes.data());
  for (uint32_t first = 0; first < table.rows(); first += tile_rows) {
    for (const ColumnCode& column : columns) {
      const std::array codes = column.code.codes();
      with_predictor(column.predictor, column.base, [&](const auto& predict) {
        for (uint32_t row = first; row < std::min(first + tile_rows, table.rows()); ++row) {
          const uint32_t* word = table.row(row) + column.index;
          const auto [symbol, bits] =
              Residual::of(*word, predict(Place{word, row, table.columns(), to_relatives[row]}));
          if (column.predictor == Predictor::none) {
            out.put(*word, 32);
          } else {
            out.put(codes[symbol], column.code.lengths[symbol]);
            out.put(bits, Residual::bit_count(symbol));
          }
        }
      });
    }
  }
  bytes.resize(out.finish() - bytes.data());
  return bytes;
}

TEST(Compression, EveryInstructionSetWritesTheResidualsOfOneWordAtATime) {
  constexpr size_t columns = 15;
  std::mt19937 random(1);
  for (size_t round = 0; round < 100; ++round) {
    const size_t rows = 1 + random() % (3 * tile_rows);
    WordTable table(rows, columns);
    std::generate(table.row(0), table.row(rows), [&]() -> uint32_t {
      if (round % 4 == 3) return random() >> (8 + round % 24);
      return random() % 2 == 0 ? awkward_words[random() % awkward_words.size()] : random() >> random() % 8;
    });
    std::vector<uint32_t> to_relatives;
    for (size_t row = 0; row < rows; ++row) to_relatives.push_back((1 + random() % (row + 1)) * columns);
    std::vector<ColumnCode> codes;
    for (size_t column = 1; column < columns; ++column) {
      SymbolCounts counts{};
      std::ranges::generate(counts, [&] { return random() % 1024 >> random() % 16; });
      codes.push_back({column, static_cast<Predictor>(random() % predictors),
                       awkward_words[round % awkward_words.size()], PrefixCode::fitted_to(counts)});
    }
    const Bytes expected = bits_by_definition(table, to_relatives, codes);

    for (const detail::Simd simd : {detail::Simd::scalar, detail::Simd::avx2, detail::Simd::avx512}) {
      TileWriter tiles(table, to_relatives.data(), codes, simd);
      Bytes bytes(5 * rows * columns + BitWriter::margin_bytes);
      BitWriter out;
      out.move_to(bytes.data());
      for (size_t first = 0; first < rows; first += tile_rows) out = tiles.write(first, out);
      bytes.resize(out.finish() - bytes.data());
      ASSERT_TRUE(bytes == expected) << round;
    }
  }
}

TEST(Compression, TablesOfAnyShapeAndContentComeBack) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    WordTable table(1 + random() % 700, 1 + random() % 9);
    std::optional<GroupColumn> group;
    if (seed % 2 == 0) group = GroupColumn{random() % table.columns(), 1 + random() % 30};
    for (size_t column = 0; column < table.columns(); ++column) {
      const uint64_t style = random() % 5, shift = 32 + random() % 32;
      for (size_t row = 0; row < table.rows(); ++row) {
        const std::array<uint64_t, 5> usual = {0, row, column == 0 ? 9 : table.row(row)[column - 1],
                                               awkward_words[random() % awkward_words.size()], 0xbf800000};
        uint32_t& word = table.row(row)[column];
        word = static_cast<uint32_t>(random() % 200 == 0 ? random() : usual[style] + (random() >> shift));
        if (group && column == group->index) word %= group->groups;
      }
    }
    Bytes bytes;
    compress(table, group, bytes);
    WordTable back(table.rows(), table.columns());
    Reader in(bytes);
    decompress(in, group, back);
    ASSERT_EQ(in.left(), 0) << seed;
    ASSERT_TRUE(std::equal(table.row(0), table.row(table.rows()), back.row(0))) << seed;
  }
}

TEST(Compression, ChunksComeBackByteForByte) {
  const World world = sample::family_world();
  for (const size_t count : {0, 1, 2, 9, 127, 128, 129, 3000}) {
    const Bytes chunk = sample::family_chunk(world, count, count);
    const CompressedChunk small = compressed(world, chunk);
    EXPECT_EQ(small.plain_bytes, chunk.size());
    EXPECT_LE(small.bytes.size(), chunk.size());
    EXPECT_EQ(decompress_chunk(small.bytes, chunk.size()), chunk) << count;
  }
}

TEST(Compression, KeepsAgentMessagesVoxelsAndPositionsThatAreNotFixedPoint) {
  World world = sample::model()->world;
  world.fixed_point_bits = 4;
  const Bytes chunk = sample::chunk(world, {{}, world.size}, 500, 1);
  const CompressedChunk small = compressed(world, chunk);
  EXPECT_LT(small.bytes.size(), chunk.size() / 2);
  EXPECT_EQ(small.agents, 1000);
  EXPECT_EQ(small.digest, sample::digest(world, {chunk}));
  EXPECT_EQ(sample::digest(world, {decompress_chunk(small.bytes, chunk.size())}), small.digest);
}

/// Two ids, two positions of 48 bits, one level, one mood and a family leave about 52 bytes.
TEST(Compression, FindsLinksFamiliesAndProportions) {
  const World world = sample::family_world();
  EXPECT_LT(compressed(world, sample::family_chunk(world, 4000, 1)).bytes.size(), 4000 * 60);
}

TEST(Compression, PaddingDoesNotMatter) {
  const World world = sample::family_world();
  Bytes chunk = sample::family_chunk(world, 500, 1);
  const Bytes expected = compressed(world, chunk).bytes;
  chunk[unpack(world, chunk).kinds[1].records - chunk.data() + 3] = std::byte{99};
  EXPECT_EQ(compressed(world, chunk).bytes, expected);
}

/// A change here may have made old saves unreadable. If only the choices of the writer have changed, it is
/// safe.
TEST(Compression, TheFormatStaysAsItIs) {
  const World world = sample::family_world();
  EXPECT_EQ(checksum(compressed(world, sample::family_chunk(world, 1000, 1)).bytes), 0x9a2d76bc8717e559U);
}

TEST(Compression, ReadsTheLz4BlocksOfOlderSaves) {
  const World world = sample::family_world();
  const Bytes chunk = sample::family_chunk(world, 1000, 1);
  Bytes block;
  append_lz4_or_plain(chunk, block);
  ASSERT_LT(block.size(), chunk.size());
  EXPECT_EQ(decompress_chunk(block, chunk.size()), chunk);
}

TEST(Compression, RefusesWhatIsCutShortOrHasAnotherLength) {
  const World world = sample::family_world();
  const CompressedChunk small = compressed(world, sample::family_chunk(world, 60, 1));
  for (size_t size = 0; size < small.bytes.size(); ++size)
    EXPECT_THROW(decompress_chunk(Bytes(ByteView(small.bytes).first(size)), small.plain_bytes), Corrupt);
  for (const size_t plain_bytes : {small.plain_bytes - 8, small.plain_bytes + 8})
    EXPECT_THROW(decompress_chunk(small.bytes, plain_bytes), Corrupt);
}

}  // namespace
}  // namespace halo
