#include "balance/summary.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "balance/loads.hpp"

namespace halo {
namespace {

const Box region{{0, 0, 0}, {20, 20, 20}};

/// 8,000 unit blocks.
std::vector<BlockLoad> blocks(const std::function<double(Vec3)>& seconds) {
  std::vector<BlockLoad> made;
  for (int index = 0; index < 8000; ++index) {
    const Vec3 low{1.0 * (index % 20), 1.0 * (index / 20 % 20), std::floor(index / 400.0)};
    made.push_back({{low, low + Vec3{1, 1, 1}}, 10, 3000, seconds(low)});
  }
  return made;
}

double seconds_in(const LoadSummary& summary, const Box& box) {
  double sum = 0;
  for (const Load& patch : summary.patches) sum += patch.clipped(box).work;
  return sum;
}

TEST(Summary, OfAnEvenRegionIsShortAndKeepsTheTotals) {
  const LoadSummary summary = summarise(blocks([](Vec3) { return 1; }));
  EXPECT_LE(summary.patches.size(), 8U);
  const Loads patches(summary.patches.begin(), summary.patches.end());
  EXPECT_NEAR(total(patches, &Load::work), 8000, 1e-6);
  EXPECT_NEAR(total(patches, &Load::agents), 80'000, 1e-6);
  EXPECT_NEAR(total(patches, &Load::bytes), 24e6, 1e-3);
}

TEST(Summary, IsBoundedAndStillShowsAHotSpot) {
  const Box hot{{3, 11, 7}, {6, 14, 10}};
  const LoadSummary summary = summarise(blocks([&](Vec3 at) { return hot.contains(at) ? 1000 : at.x; }));
  EXPECT_LE(summary.patches.size(), 1 + LoadSummary::most_cuts);
  EXPECT_NEAR(seconds_in(summary, hot), 27'000, 2000);
}

TEST(Summary, IsShorterInALargeClusterAndStillShowsAHotSpot) {
  const Box hot{{3, 11, 7}, {6, 14, 10}};
  const LoadSummary summary =
      summarise(blocks([&](Vec3 at) { return hot.contains(at) ? 1000 : at.x; }), 2000);
  EXPECT_LE(summary.patches.size(), 16U);
  EXPECT_GT(seconds_in(summary, hot), 27'000 / 2);
}

TEST(Summary, LooksInsideABlock) {
  BlockLoad block{region, 100, 30'000, 1};
  for (auto& spread : block.spread) spread[5] = 1;
  const LoadSummary summary = summarise(std::vector{block});
  EXPECT_NEAR(seconds_in(summary, {{6.25, 6.25, 6.25}, {7.5, 7.5, 7.5}}), 1, 0.02);
}

TEST(Summary, SurvivesTheWireAndDamageIsRefused) {
  const LoadSummary summary = summarise(blocks([](Vec3 at) { return at.y; }));
  Bytes bytes = summary.serialise();
  EXPECT_EQ(LoadSummary::parse(bytes).serialise(), bytes);
  EXPECT_THROW(LoadSummary::parse(ByteView(bytes).first(bytes.size() - 1)), Corrupt);
  store(&bytes[sizeof(Box)], std::nan(""));
  EXPECT_THROW(LoadSummary::parse(bytes), Corrupt);
  EXPECT_TRUE(summarise({}).patches.empty());
}

}  // namespace
}  // namespace halo
