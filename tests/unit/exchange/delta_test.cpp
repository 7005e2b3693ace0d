#include "exchange/delta.hpp"

#include <gtest/gtest.h>

#include <random>

#include "step/ghost_forecast.hpp"

namespace halo {
namespace {

class Delta : public testing::Test {
 protected:
  Bytes random_table(size_t rows, size_t row_bytes) {
    Bytes table(rows * row_bytes);
    for (std::byte& byte : table) byte = static_cast<std::byte>(random());
    return table;
  }

  static void add(Bytes& table, size_t at, uint32_t amount) {
    store(&table[at], load<uint32_t>(&table[at]) + amount);
  }

  /// Moves three coordinates of rows of 32 bytes as far as spheres move.
  Bytes jiggled(Bytes table) {
    for (size_t row = 0; row < table.size(); row += 32) {
      for (size_t at = 16; at < 28; at += 4) add(table, row + at, random() % 25'001 - 12'500);
    }
    return table;
  }

  /// Checks that the delta does its job, and returns its size.
  static size_t round_trip(size_t row_bytes, const Bytes& before, const Bytes& after) {
    Bytes out = bytes_of("abc");
    encode_delta(row_bytes, before, after, out);
    EXPECT_EQ(text_of(out).substr(0, 3), "abc");
    const Bytes delta(ByteView(out).subspan(3));
    Bytes rows = before;
    apply_delta(row_bytes, delta, rows);
    EXPECT_TRUE(rows == after);
    return delta.size();
  }

  std::mt19937 random{1};
};

TEST_F(Delta, IsLosslessForAnyShapeAndChange) {
  for (int trial = 0; trial < 4000; ++trial) {
    const size_t row_bytes = 16 + 8 * (random() % 12);
    const Bytes before = random_table(random() % 100, row_bytes);
    Bytes after = before;
    after.append(random_table(random() % 20, row_bytes));
    after.resize(std::min<size_t>(after.size(), random() % 200 * row_bytes));
    for (int passes = random() % 12; passes > 0; --passes) {
      const size_t column = random() % (row_bytes / 4), shift = random() % 32, rarity = 1 << random() % 6;
      for (size_t row = 0; row < after.size(); row += row_bytes) {
        if (random() % rarity == 0) add(after, row + 4 * column, static_cast<int32_t>(random()) >> shift);
      }
    }
    round_trip(row_bytes, before, after);
  }
}

TEST_F(Delta, SpheresTakeUnderSixBytes) {
  const Bytes before = random_table(1000, 32);
  EXPECT_LT(round_trip(32, before, jiggled(before)), 6000U);
}

TEST_F(Delta, UnchangedRowsTakeAlmostNothing) {
  const Bytes before = random_table(1024, 256);
  EXPECT_EQ(round_trip(256, before, before), 8U + 32);
  Bytes after = before;
  for (size_t row = 0; row < 1024; row += 16) add(after, row * 256 + 100, random());
  EXPECT_LT(round_trip(256, before, after), 800U);
}

TEST_F(Delta, AWrapOrANewIdDoesNotWidenItsGroup) {
  const Bytes before = random_table(32, 32);
  Bytes after = jiggled(before);
  const size_t usual = round_trip(32, before, after);
  add(after, 5 * 32 + 20, 120 << 20);
  EXPECT_LE(round_trip(32, before, after), usual + 8);
  std::ranges::copy(random_table(1, 32), &after[9 * 32]);
  EXPECT_LE(round_trip(32, before, after), usual + 8 + 36);
}

TEST_F(Delta, ASteadyDriftIsForecastAndNoiseIsNot) {
  Bytes rows = random_table(256, 32), received = rows;
  ForecastChoice choice;
  GhostForecast sender, receiver;
  ColumnSet columns = 0;
  size_t bytes = 0;
  for (uint32_t step = 0; step < 6; ++step) {
    Bytes next = jiggled(rows);
    for (uint32_t row = 0; row < 256; ++row) add(next, row * 32 + 28, row * 2654435761U + step);
    std::ranges::copy(random_table(1, 32), &next[(100 + step) * 32]);
    columns = choice.update(32, rows, next);
    sender.extrapolate(32, columns, rows);
    receiver.extrapolate(32, columns, received);
    ASSERT_TRUE(rows == received);
    bytes = round_trip(32, rows, next);
    rows = received = next;
  }
  EXPECT_EQ(columns, 0b1000U);
  EXPECT_LT(bytes, 6.3 * 256);
  EXPECT_THROW(receiver.extrapolate(32, 0b10000, received), Corrupt);
}

TEST_F(Delta, IsBarelyOverRawWhenEverythingChanges) {
  const Bytes before = random_table(1024, 256);
  Bytes after = random_table(1024, 256);
  EXPECT_LT(round_trip(256, before, after), 1.01 * after.size());
  for (size_t row = 0; row < after.size(); row += 256) std::copy_n(&before[row], 16, &after[row]);
  EXPECT_LT(round_trip(256, before, after), after.size());
}

TEST_F(Delta, RefusesADeltaThatIsCutShortTooLongOrForAnotherTable) {
  const Bytes before = random_table(70, 32);
  Bytes after = jiggled(before);
  after.append(random_table(2, 32));
  Bytes delta;
  encode_delta(32, before, after, delta);
  const auto refused = [](ByteView bytes, Bytes rows) {
    EXPECT_THROW(apply_delta(32, bytes, rows), Corrupt);
  };
  for (size_t size = 0; size < delta.size(); ++size) refused(ByteView(delta).first(size), before);
  refused(delta, after);
  delta.push_back({});
  refused(delta, before);
}

}  // namespace
}  // namespace halo
