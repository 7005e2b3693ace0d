#include <gtest/gtest.h>

#include <random>

#include "step/simd.hpp"

namespace halo {
namespace {

class EveryLevel : public testing::TestWithParam<Simd> {
 protected:
  StepKernels kernels = step_kernels_for(GetParam());
  std::mt19937_64 random{3};

  double uniform(double low, double high) { return std::uniform_real_distribution(low, high)(random); }
};

/// One page of positions in two generations.
struct OnePage {
  explicit OnePage(double resolution) {
    for (size_t state = 0; state < 2; ++state) {
      columns[state] = {.positions = reinterpret_cast<std::byte*>(points[state].data()),
                        .position_bytes = detail::Space{resolution}.position_bytes(),
                        .resolution = resolution};
    }
  }

  std::array<std::array<Point, page_slots>, 2> points{};
  std::array<SlotColumns, 2> columns;
  PageSlots page;
};

Domain cube(int fixed_point_bits) {
  World world;
  world.size = {60000, 60000, 60000};  // so that coordinates use all 32 bits
  world.radius = 1;
  world.fixed_point_bits = fixed_point_bits;
  return Domain(world);
}

TEST_P(EveryLevel, DrawsArePhilox) {
  for (size_t count = 0; count < 70; ++count) {
    std::vector<Id> ids(count);
    std::ranges::generate(ids, [&] { return Id{random(), random()}; });
    const uint64_t key = random();
    std::vector<detail::RandomWords> words(count);
    kernels.draw(ids.data(), count, key, words.data());
    for (size_t i = 0; i < count; ++i) ASSERT_EQ(words[i], detail::philox(ids[i], key));
  }
}

TEST_P(EveryLevel, PlainMovesEndWhereTheDomainPlacesThemAndOtherSlotsFallVacant) {
  for (const int bits : {0, 16}) {
    for (const uint32_t count : {1, 7, 64, 101, 256}) {
      const Domain domain = cube(bits);
      const PlainMoves plain{{{0, 50000, 10}, {4, 50004, 14}}, 1};
      OnePage one(domain.resolution());
      detail::Outcomes outcomes{};
      std::vector<std::optional<Vec3>> expected(count);
      for (uint32_t slot = 0; slot < count; ++slot) {
        const Vec3 from =
            *domain.place(plain.targets.low + Vec3{uniform(0, 1), uniform(0, 4), uniform(0, 4)});
        Vec3 target = from + Vec3{uniform(-0.8, 0.8), uniform(-0.8, 0.8), uniform(-0.8, 0.8)};
        if (slot % 9 == 0) target.x = slot % 2 == 0 ? -0.0 : NAN;
        one.columns[0].set_position(slot, from);
        if (random() % 8 != 0) one.page.add(slot);
        outcomes.x[slot] = target.x, outcomes.y[slot] = target.y, outcomes.z[slot] = target.z;
        outcomes.dead[slot] = random() % 8 == 0 ? 1 : 0;
        if (one.page.has(slot) && outcomes.dead[slot] == 0 && plain.targets.contains(target) &&
            domain.within(from, *domain.place(target), 1))
          expected[slot] = domain.place(target);
      }
      const PageSlots others{0,
                             kernels.move(plain, outcomes, one.page, count, one.columns[0], one.columns[1])};
      for (uint32_t slot = 0; slot < count; ++slot) {
        ASSERT_EQ(others.has(slot), one.page.has(slot) && !expected[slot]);
        ASSERT_EQ(one.columns[1].is_vacant(slot), !expected[slot]);
        if (!expected[slot]) continue;
        ASSERT_EQ(one.columns[1].position(slot), *expected[slot]);
        ASSERT_FALSE(std::signbit(one.columns[1].position(slot).x));
      }
    }
  }
}

TEST_P(EveryLevel, ABoxHoldsTheAgentsOnItsFaces) {
  for (const int bits : {0, 16}) {
    OnePage one(cube(bits).resolution());
    PageSlots expected;
    for (uint32_t slot = 0; slot < 250; ++slot) {
      const Vector<uint64_t> at{random() % 5, random() % 5, random() % 5};
      one.columns[0].set_position(slot, {1.0 * at.x, 50000.0 + at.y, 1.0 * at.z});
      if (slot % 5 == 0) continue;
      one.page.add(slot);
      if (at.x - 1 < 3 && at.y - 1 < 3 && at.z < 3) expected.add(slot);
    }
    EXPECT_EQ(kernels.inside({{1, 50001, 0}, {3, 50003, 2}}, one.page, one.columns[0]), expected.bits);
  }
}

INSTANTIATE_TEST_SUITE_P(Kernels, EveryLevel, testing::Values(Simd::scalar, Simd::avx2, Simd::avx512));

}  // namespace
}  // namespace halo
