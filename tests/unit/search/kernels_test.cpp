// Each kernel, at each level that this processor has, against the plainest way to get its answer.
#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <random>
#include <vector>

#include "search/cell_index.hpp"

namespace halo {
namespace {

using Pairs = std::vector<std::pair<uint32_t, uint32_t>>;
constexpr double endless = std::numeric_limits<double>::infinity();

/// Points on a lattice of sixteenths, so that many pairs are level, or exactly one range apart.
Array<Point> scatter(const Window& window, Vec3 period, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Array<Point> points;
  for (size_t i = 0; i < count; ++i) {
    Vec3 at;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double half = window.half[axis];
      at[axis] =
          window.centre[axis] + std::trunc(16 * std::uniform_real_distribution(-half, half)(random)) / 16;
      if (at[axis] < 0) at[axis] += period[axis];
    }
    *points.extend(1) = {at.x, at.y, at.z, 0};
  }
  return points;
}

struct Cloud {
  const char* name;
  Window window;
  Vec3 period;
  size_t count;
};

const std::array clouds{
    Cloud{"as dense as spheres", {{9, 9, 9}, {6, 5, 4}}, {endless, endless, endless}, 1100},
    Cloud{"sparse", {{30, 30, 30}, {20, 20, 20}}, {endless, endless, endless}, 1500},
    Cloud{"crowded", {{9, 9, 9}, {1.5, 1, 1.5}}, {endless, endless, endless}, 900},
    Cloud{"at one point", {{9, 9, 9}, {0, 0, 0}}, {endless, endless, endless}, 300},
    Cloud{"one short row", {{9, 9, 9}, {2, 0.25, 0.25}}, {endless, endless, endless}, 5},
    Cloud{"across walls", {{1, 2, 0}, {4, 4, 4}}, {16, 16, 16}, 700},
    Cloud{"thin and periodic", {{2, 9, 1.5}, {2, 8, 1.5}}, {4, endless, 3}, 400},
};

/// The pairs that a search finds, with so little room that it must stop and go on many times.
Pairs found_by(SearchKernels::Search* search, const CellIndex& index, double range, const Seekers& seekers) {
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

CellIndex index_of(std::span<const Point> points, size_t own, const Window& window, Vec3 period,
                   const SearchKernels& kernels) {
  Members members{.positions = {points.data(), 0, period}, .own = own, .window = window};
  for (uint32_t slot = 0; slot < points.size(); ++slot) members.slots.push_back(slot);
  members.find_bulk(1);
  CellIndex index;
  index.build(members, 1, CellIndex::cell_side(members.bulk.half, points.size(), 1, kernels), kernels);
  return index;
}

class EveryLevel : public testing::TestWithParam<Simd> {
 protected:
  void SetUp() override {
    if (kernels.simd != GetParam())
      GTEST_SKIP() << "this processor lacks these instructions, and would use narrower ones";
  }

  /// The last quarter of the points are ghosts.
  void enter(const Cloud& cloud) {
    points = scatter(cloud.window, cloud.period, cloud.count, cloud.count);
    own = cloud.count - cloud.count / 4;
    period = cloud.period;
    index = index_of(points, own, cloud.window, period, kernels);
  }

  /// All that are within `range`, itself included, of each agent. Two ghosts make no pair.
  Pairs true_pairs(double range) const {
    Pairs pairs;
    for (uint32_t a = 0; a < points.size(); ++a) {
      for (uint32_t b = 0; b < points.size(); ++b) {
        if (std::min(a, b) < own &&
            length(nearest_image(points[b].vector() - points[a].vector(), period)) <= range)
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

  const SearchKernels kernels = search_kernels_for(GetParam());
  Array<Point> points;
  size_t own = 0;
  Vec3 period;
  CellIndex index;
};

TEST_P(EveryLevel, SearchWithinFindsEachPairOnce) {
  for (const Cloud& cloud : clouds) {
    SCOPED_TRACE(cloud.name);
    enter(cloud);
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
  for (const Cloud& cloud : clouds) {
    SCOPED_TRACE(cloud.name);
    enter(cloud);
    for (const double range : {0.3, 1.0, index.narrow_range(), index.wide_range()}) {
      expect_each_once(found_by(kernels.search_across, index, range, index.members()), range);
    }
  }
}

TEST_P(EveryLevel, SearchLetsFewOthersThrough) {
  enter(clouds[0]);
  const size_t found = found_by(kernels.search_within, index, 1, index.members()).size();
  EXPECT_LT(2 * found, 1.25 * (true_pairs(1).size() - own));
}

TEST_P(EveryLevel, OffsetsAndSumsHaveTheBitsOfThePlainKernels) {
  period = {8, 8, 8};
  points = scatter({{0, 0, 0}, {0.25, 0.125, 0.125}}, period, 40, 1);
  std::mt19937 random(2);
  std::array<uint32_t, 251> self, other;
  std::ranges::generate(self, [&] { return random() % points.size(); });
  std::ranges::generate(other, [&] { return random() % points.size(); });

  const auto outcome = [&](const SearchKernels& level, bool oriented) {
    PairColumns pairs{};
    const PairEnd end{{points.data(), 0, period}};
    const PairGeometry geometry{.self = end, .other = end, .range = 0.25, .oriented = oriented};
    EXPECT_EQ(level.measure(geometry, self.data(), other.data(), self.size(), pairs), oriented);
    std::vector<int64_t> bits;
    for (size_t i = 0; i < pairs.count; ++i) {
      for (const double part : {pairs.offsets[0][i], pairs.offsets[1][i], pairs.offsets[2][i]})
        bits.push_back(std::bit_cast<int64_t>(part));
      pairs.x[i] = i % 50 == 0 ? detail::bad_term : 1 << 30;
      pairs.y[i] = static_cast<int32_t>(i);
      pairs.z[i] = -(1 << 30);
    }
    std::vector<detail::ExactSum> sums(points.size());
    const uint32_t no_shift = 0;
    level.accumulate(pairs, {sums.data(), &no_shift}, {oriented ? sums.data() : nullptr, &no_shift});
    for (const detail::ExactSum& sum : sums)
      bits.insert(bits.end(), {sum.terms < 0 ? 0 : sum.x, sum.y, sum.z, sum.terms});
    return bits;
  };
  for (const bool oriented : {false, true}) {
    EXPECT_EQ(outcome(kernels, oriented), outcome(search_kernels_for(Simd::scalar), oriented));
  }
}

/// Fixed-point agents round the corner of a periodic cube, of which some are anchored. On a coarse lattice
/// many pairs are level, coincide, or are exactly one range apart.
std::vector<FixedPoint> round_a_corner(uint32_t units_in_cube, uint32_t lattice, std::mt19937& random) {
  std::vector<FixedPoint> points(60);
  for (FixedPoint& point : points) {
    const auto along = [&] {
      return static_cast<uint32_t>(units_in_cube - 2048 + random() % 6144 / lattice * lattice) %
             units_in_cube;
    };
    const auto other_marks = static_cast<uint32_t>(random() & mark::stray_bits);
    point = {along(), along(), along(), (random() % 4 != 0 ? mark::anchored : 0) | other_marks};
  }
  return points;
}

TEST_P(EveryLevel, PairsInFloatsAreThoseOfAPlainLoop) {
  constexpr double resolution = 0x1p-12, side = 16;
  constexpr int32_t units_in_cube = 16 << 12;
  using Measured = std::tuple<uint32_t, uint32_t, std::array<uint32_t, 3>>;
  std::mt19937 random(4);
  size_t compared = 0;
  for (size_t round = 0; round < 2000; ++round) {
    const std::vector<FixedPoint> fixed = round_a_corner(units_in_cube, random() % 2 != 0 ? 1 : 2048, random);
    const auto end = [&] {
      return PairEnd{{fixed.data(), resolution, {side, side, side}}, random() % 2 != 0 ? mark::anchored : 0};
    };
    const int32_t hint = random() % 4 != 0 ? units_in_cube : 0;
    const PairGeometry geometry{.self = end(),
                                .other = end(),
                                .range = 1,
                                .oriented = random() % 2 != 0,
                                .as_floats = true,
                                .direct = side / 2,
                                .near_periods = {hint, hint, hint}};
    std::vector<uint32_t> self(round % PairColumns::capacity + 1), other(self.size());
    std::vector<Measured> expected, found;
    bool coincide = false;
    for (size_t i = 0; i < self.size(); ++i) {
      uint32_t a = self[i] = random() % fixed.size(), b = other[i] = random() % fixed.size();
      const Positions& positions = geometry.self.positions;
      Vec3 offset = nearest_image(positions.at(b) - positions.at(a), positions.period);
      if (dot(offset, offset) >= 1 || (geometry.self.required_marks & ~fixed[a].marks) != 0 ||
          (geometry.other.required_marks & ~fixed[b].marks) != 0)
        continue;
      coincide |= geometry.oriented && offset == Vec3{};
      if (geometry.oriented && std::array{offset.z, offset.y, offset.x} < std::array{0.0, 0.0, 0.0}) {
        std::swap(a, b);
        offset = Vec3{} - offset;
      }
      const auto bits = [](double part) { return std::bit_cast<uint32_t>(static_cast<float>(part)); };
      expected.push_back({a, b, {bits(offset.x), bits(offset.y), bits(offset.z)}});
    }

    PairColumns pairs{.count = round % 7};
    ASSERT_EQ(kernels.measure(geometry, self.data(), other.data(), self.size(), pairs), coincide) << round;
    for (size_t i = round % 7; i < pairs.count; ++i) {
      const auto bits = [&](size_t axis) { return std::bit_cast<uint32_t>(pairs.float_offsets[axis][i]); };
      found.push_back({pairs.self[i], pairs.other[i], {bits(0), bits(1), bits(2)}});
    }
    std::ranges::sort(expected);
    std::ranges::sort(found);
    ASSERT_EQ(found, expected) << round;
    compared += found.size();
  }
  EXPECT_GT(compared, 50000);
}

TEST_P(EveryLevel, BatchesOfEverySizeAddEachTermOnce) {
  std::mt19937 random(6);
  const std::array<uint32_t, 3> shifts{page_slots, -page_slots, -2 * page_slots};  // two pages share items
  for (size_t count = 0; count <= PairColumns::capacity; ++count) {
    PairColumns pairs{.count = count};
    std::vector<detail::ExactSum> sums(size_t{2} * page_slots);
    std::vector<std::array<int64_t, 4>> expected(sums.size());
    for (size_t i = 0; i < count; ++i) {
      const auto quanta = [&] { return static_cast<int32_t>(random() >> 1) - (1 << 30); };
      pairs.x[i] = quanta(), pairs.y[i] = quanta(), pairs.z[i] = quanta();
      for (const int64_t sign : {1, -1}) {
        const uint32_t slot = (sign > 0 ? pairs.self : pairs.other)[i] = random() % 96 * 8;
        auto& [x, y, z, terms] = expected[slot % page_slots + (slot < page_slots ? page_slots : 0)];
        x += sign * pairs.x[i], y += sign * pairs.y[i], z += sign * pairs.z[i], ++terms;
      }
    }
    kernels.accumulate(pairs, {sums.data(), shifts.data()}, {sums.data(), shifts.data()});
    for (size_t i = 0; i < sums.size(); ++i)
      ASSERT_EQ((std::array{sums[i].x, sums[i].y, sums[i].z, sums[i].terms}), expected[i]) << count;
  }
}

TEST(ColoniesAmongStrays, ASearchFindsEveryPairAndFewOthers) {
  std::mt19937_64 random(4);
  const auto in_cube = [&](Vec3 low, double side) {
    std::uniform_real_distribution<double> along(0, side);
    return Point{low.x + along(random), low.y + along(random), low.z + along(random)};
  };
  std::vector<Point> points;
  for (const Vec3 corner : {Vec3{}, Vec3{7000, 31, 4444}, Vec3{9000, 9000, 12}}) {
    for (int cell = 0; cell < 1000; ++cell) points.push_back(in_cube(corner, 9));
  }
  for (int stray = 0; stray < 100; ++stray) points.push_back(in_cube({}, 1e4));
  const auto are_near = [&](size_t a, size_t b) {
    return length(points[a].vector() - points[b].vector()) < 1;
  };
  size_t pairs = 0;
  for (size_t a = 0; a < points.size(); ++a) {
    for (size_t b = 0; b < a; ++b) pairs += are_near(a, b) ? 1 : 0;
  }

  const Window window{{5e3, 5e3, 5e3}, {5001, 5001, 5001}};
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    const SearchKernels kernels = search_kernels_for(simd);
    const CellIndex index = index_of(points, points.size(), window, {endless, endless, endless}, kernels);
    std::vector<uint32_t> seekers(index.room_to_search(1000)), found(seekers.size());
    size_t tested = 0, near = 0;
    for (size_t next = 0; next < points.size();) {
      Candidates candidates{seekers.data(), found.data()};
      next = kernels.search_within(index.view(1), index.members(), next, 1000, candidates);
      tested += candidates.count;
      for (size_t i = 0; i < candidates.count; ++i) near += are_near(seekers[i], found[i]) ? 1 : 0;
    }
    EXPECT_EQ(near, pairs);
    EXPECT_LT(tested, 6 * pairs);
  }
}

TEST(SortLists, SortsListsOfEveryLengthWithEveryInstructionSet) {
  std::mt19937 random(3);
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    for (const uint32_t longest : {10, 300}) {
      std::vector<uint32_t> starts{5};
      for (uint32_t list = 0; list < 1000; ++list) starts.push_back(starts.back() + list * 7 % (longest + 1));
      std::vector<uint32_t> entries(starts.back() + CellView::overrun), sorted(entries.size());
      for (uint32_t i = 0; i < entries.size(); ++i)
        entries[i] = static_cast<uint32_t>(random()) << 9 | i % 512;
      search_kernels_for(simd).sort_lists({starts.size() - 1, starts.data(), entries.data()}, sorted.data());
      for (size_t list = 0; list + 1 < starts.size(); ++list) {
        std::sort(&entries[starts[list]], &entries[starts[list + 1]]);
        ASSERT_TRUE(std::equal(&entries[starts[list]], &entries[starts[list + 1]], &sorted[starts[list]]))
            << list;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Kernels, EveryLevel, testing::Values(Simd::scalar, Simd::avx2, Simd::avx512));

}  // namespace
}  // namespace halo
