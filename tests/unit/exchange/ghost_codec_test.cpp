#include <gtest/gtest.h>

#include <random>

#include "support/ghost_table.hpp"

namespace halo {
namespace {

constexpr std::array levels{Simd::scalar, Simd::avx2, Simd::avx512};

/// Each level sends to the next, which has other slots.
class GhostCoding : public testing::Test {
 protected:
  void start(size_t count, uint32_t visible_bytes, size_t position_bytes = 16) {
    shape.position_bytes = position_bytes;
    shape.schema.visible_bytes = visible_bytes;
    senders.clear();
    receivers.clear();
    for (size_t level = 0; level < levels.size(); ++level) {
      senders.emplace_back(shape, levels[level], 1 + level);
      receivers.emplace_back(shape, levels[(level + 1) % levels.size()], 3 - level);
    }
    rows.clear();
    add_rows(count);
    step();
  }

  size_t count() const { return rows.size() / shape.row_bytes(); }

  void add_rows(size_t count) {
    std::generate_n(rows.extend(count * shape.row_bytes()), count * shape.row_bytes(),
                    [&] { return static_cast<std::byte>(random()); });
  }

  /// In falling order.
  void drop(uint32_t row) {
    dropped.insert(dropped.begin(), row);
    std::copy(rows.data() + (row + 1) * shape.row_bytes(), rows.end(), &rows[row * shape.row_bytes()]);
    rows.resize(rows.size() - shape.row_bytes());
  }

  void add(size_t row, size_t word, uint32_t amount) {
    std::byte* const at = &rows[row * shape.row_bytes() + 4 * word];
    const size_t bytes = std::min<size_t>(4, shape.row_bytes() - 4 * word);
    uint32_t value = 0;
    std::memcpy(&value, at, bytes);
    value += amount;
    std::memcpy(at, &value, bytes);
  }

  /// Moves all rows as far as spheres move.
  void jiggle() {
    for (size_t row = 0; row < count(); ++row) {
      for (size_t axis = 0; axis < 3; ++axis) add(row, axis, random() % 25'001 - 12'500);
    }
  }

  /// Checks that the rows come through, in the same bytes at every level, and returns how many those are.
  size_t step() {
    const Bytes bytes = senders[0].send(dropped, rows);
    for (size_t level = 0; level < levels.size(); ++level) {
      EXPECT_TRUE(level == 0 || senders[level].send(dropped, rows) == bytes);
      EXPECT_TRUE(receivers[level].receive(dropped, count(), bytes) == rows);
    }
    dropped.clear();
    return bytes.size();
  }

  void expect_refused(ByteView bytes, size_t count) {
    for (GhostTable receiver : receivers) EXPECT_THROW(receiver.receive({}, count, bytes), Corrupt);
  }

  std::mt19937 random{1};
  GhostTable::Shape shape;
  std::vector<GhostTable> senders, receivers;
  Bytes rows;
  std::vector<uint32_t> dropped;
};

TEST_F(GhostCoding, IsLosslessForAnyShapeAndChange) {
  for (int trial = 0; trial < 700 && !HasFailure(); ++trial) {
    const size_t first_count = random() % (trial % 10 == 0 ? 1200 : 100), visible_bytes = random() % 90;
    start(first_count, visible_bytes, 16 << trial % 2);
    const uint32_t drifting = random() % 3;
    for (uint32_t state = 0; state < (trial % 50 == 0 ? 140 : 6); ++state) {
      const uint32_t drop_rarity = 1 << random() % 12;
      for (size_t row = count(); row-- > 0;) {
        if (state % 100 < 50) add(row, drifting, 7777 * state * (trial % 3) + 12345);
        if (random() % drop_rarity == 0) drop(row);
      }
      for (int passes = random() % 12; passes > 0; --passes) {
        const size_t word = random() % shape.row_bytes() / 4, shift = random() % 32,
                     rarity = 1 << random() % 6;
        for (size_t row = 0; row < count(); ++row) {
          if (random() % rarity == 0) add(row, word, static_cast<int32_t>(random()) >> shift);
        }
      }
      add_rows(random() % 20);
      step();
    }
  }
}

TEST_F(GhostCoding, SpheresTakeUnderSixBytes) {
  start(1000, 4);
  jiggle();
  EXPECT_LT(step(), 6000U);
}

TEST_F(GhostCoding, UnchangedRowsTakeAlmostNothing) {
  start(1024, 228);
  EXPECT_EQ(step(), 1U + 32);
  for (size_t row = 0; row < 1024; row += 16) add(row, 21, random());
  EXPECT_LT(step(), 400U);
}

TEST_F(GhostCoding, AWrapOrANewRowDoesNotWidenTheOthers) {
  start(32, 4);
  jiggle();
  const size_t usual = step();
  jiggle();
  add(5, 1, 120 << 20);
  EXPECT_LE(step(), usual + 8);
  jiggle();
  drop(9);
  add_rows(1);
  EXPECT_LE(step(), usual + 32);
}

TEST_F(GhostCoding, ASteadyDriftOrAccelerationIsForecastAndNoiseIsNot) {
  start(256, 12);
  size_t bytes = 0;
  for (uint32_t state = 0; state < 8; ++state) {
    jiggle();
    for (size_t row = 0; row < count(); ++row) {
      const auto rate = load<uint32_t>(&rows[row * shape.row_bytes() + 20]);
      add(row, 3, rate);
      add(row, 4, rate * state);
    }
    drop(100 + 8 * state);
    add_rows(1);
    bytes = step();
  }
  EXPECT_EQ(receivers[0].history().forecast.degrees(), codec::Degrees({0, 0, 0, 0, 1, 2, 0, 0}));
  EXPECT_LT(bytes, 6.0 * 256);
}

TEST_F(GhostCoding, IsBarelyOverRawWhenEverythingChanges) {
  start(1024, 228);
  rows.clear();
  add_rows(1024);
  EXPECT_LT(step(), 1.001 * rows.size());
  for (size_t row = 1024; row-- > 1;) drop(row);
  add_rows(1023);
  EXPECT_LT(step(), rows.size() + 1024 * sizeof(Id));
}

TEST_F(GhostCoding, RefusesBytesThatAreCutShortTooLongOrForAnotherTable) {
  start(70, 4);
  jiggle();
  add_rows(2);
  Bytes bytes = senders[0].send({}, rows);
  for (size_t size = 0; size < bytes.size(); ++size) expect_refused(ByteView(bytes).first(size), 72);
  expect_refused(bytes, 71);
  expect_refused(bytes, 73);
  bytes.push_back({});
  expect_refused(bytes, 72);
}

TEST_F(GhostCoding, RefusesABoolThatIsNeitherTrueNorFalseInAnyRow) {
  shape.schema.fields = {{.scalar = detail::Scalar::boolean, .visible = true, .visible_offset = 17}};
  start(0, 32);
  rows.assign(530 * shape.row_bytes(), std::byte{1});
  step();
  for (const size_t row : {0, 13, 511, 529, 530}) {
    rows.assign(531 * shape.row_bytes(), std::byte{1});
    rows[row * shape.row_bytes() + 12 + 17] = std::byte{2};
    expect_refused(GhostTable(senders[0]).send({}, rows), 531);
  }
}

TEST_F(GhostCoding, EveryLevelReadsDamagedBytesAlike) {
  start(40, 8);
  jiggle();
  for (size_t row = 0; row < count(); ++row) add(row, 3, random() >> (20 + row % 12));
  add(7, 4, 1234);
  const Bytes sound = senders[0].send({}, rows);
  size_t refused = 0;
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    Bytes bytes = sound;
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    std::vector<Bytes> results;
    for (GhostTable receiver : receivers) {
      try {
        results.push_back(receiver.receive({}, count(), bytes));
      } catch (const Corrupt&) {
        results.emplace_back();
        ++refused;
      }
    }
    ASSERT_EQ(std::ranges::count(results, results[0]), 3) << bit;
  }
  EXPECT_GT(refused, 100U);
}

}  // namespace
}  // namespace halo
