#include "output/import/duplicate_finder.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

constexpr uint64_t rows = 5000;

/// Row `second` gets the id of row `first`.
auto find_among_rows(size_t batch_rows, uint64_t first, uint64_t second) {
  DuplicateFinder finder(batch_rows);
  for (uint64_t row = 0; row < rows; ++row)
    finder.add({Id{(row == second ? first : row) * 0x9e3779b97f4a7c15, 1}, row});
  return std::move(finder).find();
}

TEST(DuplicateFinder, FindsAPairWithinAndAcrossBatches) {
  for (const size_t batch_rows : {7, 1250, 1300, 5000, 9000}) {
    EXPECT_FALSE(find_among_rows(batch_rows, 0, 0));
    for (const uint64_t first : {0, 1249, 2600, 4998}) {
      for (const uint64_t second : {first + 1, rows - 1}) {
        const auto found = find_among_rows(batch_rows, first, second);
        ASSERT_TRUE(found) << batch_rows << " " << first << " " << second;
        EXPECT_EQ(found->first.number, first);
        EXPECT_EQ(found->second.number, second);
      }
    }
  }
}

}  // namespace
}  // namespace halo
