// Each kernel, at each level that this processor has, against the plainest way to get its answer.
#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <random>
#include <vector>

#include "step/cell_index.hpp"

namespace halo {
namespace {

using Pairs = std::vector<std::pair<uint32_t, uint32_t>>;
constexpr double endless = std::numeric_limits<double>::infinity();

/// Points on a lattice of sixteenths, so that many pairs are level, or exactly one range apart.
Array<Point> scatter(const Window& window, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Array<Point> points;
  for (size_t i = 0; i < count; ++i) {
    Vec3 at;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double half = window.half[axis];
      at[axis] =
          window.centre[axis] + std::trunc(16 * std::uniform_real_distribution(-half, half)(random)) / 16;
      if (at[axis] < 0) at[axis] += window.period[axis];
    }
    *points.extend(1) = {at.x, at.y, at.z, 0};
  }
  return points;
}

struct Scene {
  const char* name;
  Window window;
  size_t count;
};

const std::array scenes{
    Scene{"as dense as spheres", {{9, 9, 9}, {6, 5, 4}, {endless, endless, endless}}, 1100},
    Scene{"sparse", {{30, 30, 30}, {20, 20, 20}, {endless, endless, endless}}, 1500},
    Scene{"crowded", {{9, 9, 9}, {1.5, 1, 1.5}, {endless, endless, endless}}, 900},
    Scene{"at one point", {{9, 9, 9}, {0, 0, 0}, {endless, endless, endless}}, 300},
    Scene{"one short row", {{9, 9, 9}, {2, 0.25, 0.25}, {endless, endless, endless}}, 5},
    Scene{"across walls", {{1, 2, 0}, {4, 4, 4}, {16, 16, 16}}, 700},
    Scene{"thin and periodic", {{2, 9, 1.5}, {2, 8, 1.5}, {4, endless, 3}, {true, false, true}}, 400},
};

/// The pairs that a search finds, with so little room that it must stop and go on many times.
Pairs found_by(Kernels::Search* search, const CellIndex& index, double range, const Seekers& seekers) {
  constexpr size_t enough = 100;
  std::vector<uint32_t> seeker(index.room_to_search(enough));
  std::vector<uint32_t> found(seeker.size());
  Pairs pairs;
  for (size_t next = 0; next < seekers.count;) {
    Candidates room{seeker.data(), found.data()};
    next = search(index.view(range), seekers, next, enough, room);
    for (size_t i = 0; i < room.count; ++i) pairs.emplace_back(seeker[i], found[i]);
  }
  return pairs;
}

class EveryLevel : public testing::TestWithParam<Simd> {
 protected:
  void SetUp() override {
    if (kernels.simd != GetParam())
      GTEST_SKIP() << "this processor lacks these instructions, and would use narrower ones";
  }

  /// The last quarter of the points are ghosts.
  void enter(const Scene& scene) {
    points = scatter(scene.window, scene.count, scene.count);
    own = scene.count - scene.count / 4;
    ruler = {scene.window.period};
    index.build(scene.window, points, own, 1, CellIndex::cell_side(scene.window, scene.count, 1, kernels),
                kernels);
  }

  /// All that are within `range`, itself included, of each agent. Two ghosts make no pair.
  Pairs true_pairs(double range) const {
    Pairs pairs;
    for (uint32_t a = 0; a < points.size(); ++a) {
      for (uint32_t b = 0; b < points.size(); ++b) {
        if (std::min(a, b) < own && length(ruler.offset(points[a], points[b])) <= range)
          pairs.emplace_back(a, b);
      }
    }
    return pairs;
  }

  void expect_each_once(Pairs found, double range) const {
    std::ranges::sort(found);
    EXPECT_EQ(std::ranges::adjacent_find(found), found.end());
    EXPECT_TRUE(std::ranges::includes(found, true_pairs(range)));
  }

  const Kernels kernels = kernels_for(GetParam());
  Array<Point> points;
  size_t own = 0;
  Ruler ruler;
  CellIndex index;
};

TEST_P(EveryLevel, SearchWithinFindsEachPairOnce) {
  for (const Scene& scene : scenes) {
    SCOPED_TRACE(scene.name);
    enter(scene);
    for (const double range : {0.3, 1.0, index.narrow_range()}) {
      Pairs both_ways;
      for (uint32_t agent = 0; agent < own; ++agent) both_ways.emplace_back(agent, agent);
      for (const auto& [a, b] : found_by(kernels.search_within, index, range, index.members())) {
        ASSERT_LT(std::min(a, b), own);
        both_ways.insert(both_ways.end(), {{a, b}, {b, a}});
      }
      expect_each_once(both_ways, range);
    }
  }
}

TEST_P(EveryLevel, SearchAcrossFindsEachPairOnce) {
  for (const Scene& scene : scenes) {
    SCOPED_TRACE(scene.name);
    enter(scene);
    for (const double range : {0.3, 1.0, index.narrow_range(), index.wide_range()}) {
      expect_each_once(found_by(kernels.search_across, index, range, index.members()), range);
    }
  }
}

TEST_P(EveryLevel, SearchLetsFewOthersThrough) {
  enter(scenes[0]);
  const size_t found = found_by(kernels.search_within, index, 1, index.members()).size();
  EXPECT_LT(2 * found, 1.25 * (true_pairs(1).size() - own));
}

TEST_P(EveryLevel, OffsetsAndSumsHaveTheBitsOfThePlainKernels) {
  const Window window{{0, 0, 0}, {0.25, 0.125, 0.125}, {8, 8, 8}};
  points = scatter(window, 40, 1);
  std::mt19937 random(2);
  std::array<uint32_t, 251> self, other;
  std::ranges::generate(self, [&] { return random() % points.size(); });
  std::ranges::generate(other, [&] { return random() % points.size(); });

  const auto outcome = [&](const Kernels& level, bool oriented) {
    PairColumns pairs{.count = self.size()};
    const PairGeometry geometry{points.data(), points.data(), window.period, 0.25, oriented};
    EXPECT_EQ(level.measure(geometry, self.data(), other.data(), pairs), oriented);
    std::vector<int64_t> bits;
    for (size_t i = 0; i < pairs.count; ++i) {
      for (const double part : {pairs.dx[i], pairs.dy[i], pairs.dz[i]})
        bits.push_back(std::bit_cast<int64_t>(part));
      pairs.x[i] = i % 50 == 0 ? detail::bad_term : 1 << 30;
      pairs.y[i] = static_cast<int32_t>(i);
      pairs.z[i] = -(1 << 30);
    }
    std::vector<detail::ExactSum> sums(points.size());
    level.accumulate(pairs, sums.data(), oriented ? sums.data() : nullptr);
    for (const detail::ExactSum& sum : sums)
      bits.insert(bits.end(), {sum.terms < 0 ? 0 : sum.x, sum.y, sum.z, sum.terms});
    return bits;
  };
  for (const bool oriented : {false, true}) {
    EXPECT_EQ(outcome(kernels, oriented), outcome(kernels_for(Simd::scalar), oriented));
  }
}

TEST_P(EveryLevel, DrawsArePhilox) {
  std::mt19937_64 random(3);
  for (size_t count = 0; count < 70; ++count) {
    std::vector<Id> ids(count);
    std::ranges::generate(ids, [&] { return Id{random(), random()}; });
    const uint64_t key = random();
    std::vector<detail::RandomWords> words(count);
    kernels.draw(ids.data(), count, key, words.data());
    for (size_t i = 0; i < count; ++i) ASSERT_EQ(words[i], detail::philox(ids[i], key));
  }
}

INSTANTIATE_TEST_SUITE_P(Kernels, EveryLevel, testing::Values(Simd::scalar, Simd::avx2, Simd::avx512));

}  // namespace
}  // namespace halo
