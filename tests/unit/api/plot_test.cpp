#include <gtest/gtest.h>

#include <halo/plot.hpp>
#include <random>
#include <set>

namespace halo {
namespace {

struct NoNursery final : detail::Nursery {
  void add(uint32_t, Id, Vec3, const void*) override {}
};

void for_each_plot(const detail::Plots& plots, const auto& visit) {
  NoNursery nursery;
  for (uint64_t index = 0; index < plots.count(); ++index) visit(Plot(plots, index, {}, 0, nursery));
}

TEST(Plot, EveryPlaceIsInExactlyOnePlot) {
  const detail::Plots plots{{{1, 0, 2}, {8, 5, 4.5}}, 0.9};
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> share(0, 1);
  const Places places(20000, [&](uint64_t) {
    Vec3 at;
    for (size_t axis = 0; axis < 3; ++axis) {
      at[axis] = random() % 2 == 0 ? plots.edge(axis, random() % (plots.along(axis) + 1))
                                   : plots.whole.low[axis] + share(random) * plots.whole.size()[axis];
    }
    return at;
  });
  std::vector<int> owners(places.size());
  for_each_plot(plots, [&](const Plot& plot) {
    const std::vector<uint64_t> indices = plot.indices(places);
    EXPECT_TRUE(std::is_sorted(indices.begin(), indices.end()));
    for (const uint64_t index : indices) {
      ++owners[index];
      EXPECT_TRUE(plot.contains(places[index]) || !plots.whole.contains(places[index]));
    }
  });
  EXPECT_EQ(owners, std::vector(places.size(), 1));
}

TEST(Plot, APlaceThatNoPlotWouldGetIsAnError) {
  const Places places({{1, 1, 1}, {1, 2.5, 1}});
  for_each_plot({{{}, {2, 2, 2}}, 1},
                [&](const Plot& plot) { EXPECT_THROW(plot.indices(places), std::out_of_range); });
  EXPECT_THROW(Places({{1, 1, 1}, {1, std::nan(""), 1}}), std::invalid_argument);
}

TEST(Plot, EverySiteOfALatticeIsInExactlyOnePlot) {
  // 3 * 0.7 is just below 2.1, and the world is flat.
  for (const double plot_side : {0.1, 0.35, 0.7, 1.0, 50.0}) {
    std::multiset<std::array<int64_t, 3>> sites;
    for_each_plot({{{}, {2.1, 3, 0}}, plot_side}, [&](const Plot& plot) {
      for (const LatticeSite& site : plot.lattice({.spacing = {0.7, 0.1, 1}, .origin = {0, 1.05, 0.5}})) {
        EXPECT_TRUE(plot.contains(site.position));
        sites.insert(site.index);
      }
    });
    std::multiset<std::array<int64_t, 3>> expected;
    for (int64_t x = 0; x < 3; ++x) {
      for (int64_t y = -10; y < 20; ++y) expected.insert({x, y, 0});
    }
    EXPECT_EQ(sites, expected) << plot_side;
  }
}

/// Each plot's share, as the first state or as an addition in a later step would get it.
std::vector<uint64_t> shares(const detail::Plots& plots, uint64_t total, uint64_t seed, uint64_t step = 0,
                             uint64_t addition = 0) {
  NoNursery nursery;
  std::vector<uint64_t> parts;
  uint64_t before = 0;
  for (uint64_t index = 0; index < plots.count(); ++index) {
    const Plot plot(plots, index, {seed, index + (addition << 40)}, detail::step_key(seed, step), nursery);
    EXPECT_EQ(plot.share_before(total), before);
    before += parts.emplace_back(plot.share(total));
  }
  EXPECT_EQ(before, total);
  return parts;
}

TEST(Plot, SharesAddUpAndDifferByAtMostOne) {
  for (const double side : {1.0, 2.0, 3.0, 7.0}) {
    const detail::Plots plots{{{}, {side, 3, side}}, 1};
    for (const uint64_t total : {0ULL, 1ULL, 2ULL, 26ULL, 27ULL, 146ULL, 1000ULL, ~0ULL}) {
      const auto [least, most] = std::ranges::minmax(shares(plots, total, 1));
      EXPECT_LE(most - least, 1);
    }
  }
}

TEST(Plot, SharesFillEveryTenthOfEachAxis) {
  const detail::Plots plots{{{}, {10, 10, 10}}, 1};
  for (const uint64_t total : {100, 200, 500, 900, 1100}) {
    const std::vector<uint64_t> parts = shares(plots, total, 1);
    for (size_t axis = 0; axis < 3; ++axis) {
      std::array<double, 10> tenths{};
      for (uint64_t index = 0; index < parts.size(); ++index)
        tenths.at(static_cast<size_t>(plots.box(index).low[axis])) += static_cast<double>(parts[index]);
      // Four deviations of a hundred plots that each toss a coin.
      for (const double count : tenths) EXPECT_NEAR(count, static_cast<double>(total) / 10, 20) << total;
    }
  }
}

TEST(Plot, EveryPlotIsAsLikelyToGetAnAgentWhateverTheSeedStepOrAddition) {
  const detail::Plots plots{{{}, {3, 5, 1}}, 1};
  constexpr uint64_t tries = 3000;
  for (const uint64_t total : {1, 5, 14, 33}) {
    std::array<std::array<double, 15>, 3> means{};
    for (uint64_t n = 0; n < tries; ++n) {
      const std::array ways{shares(plots, total, n), shares(plots, total, 1, n, 1),
                            shares(plots, total, 1, 1, n)};
      for (size_t way = 0; way < 3; ++way) {
        for (size_t index = 0; index < 15; ++index)
          means.at(way).at(index) += static_cast<double>(ways.at(way)[index]) / tries;
      }
    }
    for (const auto& way : means) {
      for (const double mean : way) EXPECT_NEAR(mean, static_cast<double>(total) / 15, 0.04) << total;
    }
  }
}

}  // namespace
}  // namespace halo
