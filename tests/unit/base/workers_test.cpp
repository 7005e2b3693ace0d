#include "base/workers.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <stdexcept>
#include <vector>

namespace halo {
namespace {

TEST(Workers, RunsEachTaskOnceAndNeverTwoOnOneThread) {
  for (const size_t threads : {1, 3, 40}) {
    Workers workers(threads);
    std::vector<int> calls(5000);
    std::vector<std::atomic<int>> inside(threads);
    workers.for_each(calls.size(), [&](size_t index, size_t thread) {
      EXPECT_EQ(++inside.at(thread), 1);
      ++calls[index];
      --inside[thread];
    });
    EXPECT_THAT(calls, testing::Each(1));
  }
}

TEST(Workers, HaveHomesOnlyIfTheyDoNotFitInOneNumaNode) {
  const std::vector<std::vector<int>> cores{{0, 1, 2, 3}, {4, 5}};
  EXPECT_THAT(Workers(4, cores).homes(), testing::ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(Workers(6, cores).homes(), testing::ElementsAre(0, 0, 0, 0, 1, 1));
}

TEST(Workers, RunsEachTaskOfAllSharesOnceAndNeverTwoOnOneThread) {
  for (const size_t threads : {1, 3, 40}) {
    Workers workers(threads);
    for (const size_t count : {0, 2, 7, 41, 5000}) {
      std::vector<int> calls(count);
      std::vector<std::atomic<int>> inside(threads);
      workers.for_each_in_shares(count, [&](size_t index, size_t thread) {
        EXPECT_EQ(++inside.at(thread), 1);
        ++calls.at(index);
        --inside[thread];
      });
      EXPECT_THAT(calls, testing::Each(1));
    }
  }
}

TEST(Workers, PassesOnAnExceptionAndStaysUsable) {
  Workers workers(4);
  const auto fail_once = [](size_t index, size_t) {
    if (index == 70) throw std::range_error("seventy");
  };
  EXPECT_THROW(workers.for_each(100, fail_once), std::range_error);
  std::atomic<size_t> total = 0;
  workers.for_each(100, [&](size_t index, size_t) { total += index; });
  EXPECT_EQ(total, 4950U);
}

}  // namespace
}  // namespace halo
