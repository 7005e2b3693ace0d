#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <halo/random.hpp>
#include <set>
#include <vector>

namespace halo {
namespace {

using detail::philox;
using detail::RandomWords;
using detail::step_key;

struct Draws : Random {
  explicit Draws(Id id, uint64_t step = 1, uint64_t seed = 1) : Random(id, step_key(seed, step)) {}
  using Random::next_child_id;
};

constexpr size_t samples = 100000;

/// The Kolmogorov-Smirnov statistic, scaled so that 1.95 is exceeded once in a thousand.
double misfit(const std::function<double(uint64_t)>& draw,
              const std::function<double(double)>& distribution) {
  std::vector<double> values(samples);
  for (size_t i = 0; i < samples; ++i) values[i] = draw(i);
  std::ranges::sort(values);
  double widest = 0;
  for (size_t i = 0; i < samples; ++i) {
    widest = std::max(widest, std::abs(distribution(values[i]) - (static_cast<double>(i) + 0.5) / samples));
  }
  return widest * std::sqrt(samples);
}
constexpr double chance_misfit = 1.95;

double even(double x) { return x; }

// The known answers that Random123 publishes for philox4x32 with 10 rounds.
TEST(Random, IsPhilox) {
  EXPECT_EQ(philox({0, 0}, 0), (RandomWords{0x6627e8d5, 0xe169c58d, 0xbc57ac4c, 0x9b00dbd8}));
  EXPECT_EQ(philox({~0ULL, ~0ULL}, ~0ULL), (RandomWords{0x408f276d, 0x41c83b0e, 0xa20bc7c6, 0x6d5451fd}));
  EXPECT_EQ(philox({0x85a308d3243f6a88, 0x0370734413198a2e}, 0x299f31d0a4093822),
            (RandomWords{0xd16cfe09, 0x94fdcceb, 0x5001e420, 0x24126ea1}));
}

TEST(Random, DrawsTheWordsOfSuccessiveKeysInOrder) {
  const Id id{3, 4};
  Draws draws(id, 7);
  for (uint64_t block = 0; block < 3; ++block) {
    for (const uint32_t word : philox(id, step_key(1, 7) + block)) {
      EXPECT_EQ(draws.uniform(), (word + 0.5) * 0x1p-32);
    }
  }
}

TEST(Random, IsUniformOverAgentsStepsSeedsAndDraws) {
  Draws one({1, 1});
  EXPECT_LT(misfit([&](uint64_t) { return one.uniform(); }, even), chance_misfit);
  EXPECT_LT(misfit([](uint64_t i) { return Draws({0, i}).uniform(); }, even), chance_misfit);
  EXPECT_LT(misfit([](uint64_t i) { return Draws({1, 1}, i).uniform(); }, even), chance_misfit);
  EXPECT_LT(misfit([](uint64_t i) { return Draws({1, 1}, 1, i).uniform(); }, even), chance_misfit);
}

TEST(Random, NeighbouringAgentsStepsAndSeedsAreIndependent) {
  const auto product = [](double x) { return x - x * std::log(x); };
  const auto with = [&](const std::function<double(uint64_t)>& other) {
    return misfit([&](uint64_t i) { return Draws({0, 2 * i}).uniform() * other(2 * i); }, product);
  };
  EXPECT_LT(with([](uint64_t i) { return Draws({0, i + 1}).uniform(); }), chance_misfit);
  EXPECT_LT(with([](uint64_t i) { return Draws({0, i}, 2).uniform(); }), chance_misfit);
  EXPECT_LT(with([](uint64_t i) { return Draws({0, i}, 1, 2).uniform(); }), chance_misfit);
  EXPECT_GT(with([](uint64_t i) { return Draws({0, i}).uniform(); }), 10 * chance_misfit);
}

TEST(Random, FollowsEachDistribution) {
  Draws draws({5, 6});
  const auto bell = [](double x) { return 0.5 * std::erfc((3 - x) / (2 * std::sqrt(2.0))); };
  EXPECT_LT(misfit([&](uint64_t) { return draws.normal(3, 2); }, bell), chance_misfit);
  EXPECT_LT(
      misfit([&](uint64_t) { return draws.exponential(4); }, [](double x) { return -std::expm1(-x / 4); }),
      chance_misfit);
  EXPECT_LT(
      misfit([&](uint64_t) { return (static_cast<double>(draws.pick(7)) + draws.uniform()) / 7; }, even),
      chance_misfit);
  for (size_t axis = 0; axis < 3; ++axis) {
    EXPECT_LT(misfit([&](uint64_t) { return (draws.random_direction()[axis] + 1) / 2; }, even),
              chance_misfit);
    EXPECT_LT(misfit([&](uint64_t) { return draws.jitter(0.5)[axis] + 0.5; }, even), chance_misfit);
  }
  EXPECT_NEAR(length(draws.random_direction()), 1, 1e-15);
}

TEST(Random, ChancesOfZeroAndOneAreCertain) {
  const detail::RandomWords zeros{}, ones{~0U, ~0U, ~0U, ~0U};
  const Id owner;
  Random lowest(&owner, 0, 0, &zeros), highest(&owner, 0, 0, &ones);
  EXPECT_FALSE(lowest.chance(0));
  EXPECT_TRUE(highest.chance(1));
}

/// The probability that `chance` is true, from the first three words for which it is.
double probability_of_chance(double probability) {
  double sum = 0;
  RandomWords words{};
  for (size_t place = 0; place < 3; ++place) {
    std::fill(words.begin() + static_cast<ptrdiff_t>(place), words.end(), ~0U);
    words.at(place) = 0;
    for (uint32_t bit = 1U << 31; bit != 0; bit /= 2) {
      RandomWords below = words;
      below.at(place) += bit - 1;
      const Id owner;
      if (Random(&owner, 0, 0, &below).chance(probability)) words.at(place) += bit;
    }
    sum += std::ldexp(words.at(place), -32 * static_cast<int>(place + 1));
  }
  return sum;
}

TEST(Random, ChanceIsExactForTinyProbabilitiesToo) {
  for (const double probability : {0.3, 1 - 1e-11, 1e-9, 3e-10, 1.1e-10, 1e-13, 0x1p-32, 0x1.8p-80})
    EXPECT_EQ(probability_of_chance(probability), probability);
}

TEST(Random, ChanceDrawsOneWordUnlessThatLeavesItOpen) {
  Draws one({1, 2}), other({1, 2});
  for (int i = 0; i < 1000; ++i) ASSERT_EQ(one.chance(i / 999.0), other.uniform() < i / 999.0);
  EXPECT_FALSE(one.chance(std::nan("")));
}

TEST(Random, ChildrenHaveDistinctIdsAndUseNoDraws) {
  std::set<Id> ids;
  for (uint64_t parent = 1; parent <= 100; ++parent) {
    for (uint64_t step = 1; step <= 30; ++step) {
      Draws draws({0, parent}, step);
      for (int child = 0; child < 10; ++child) ids.insert(draws.next_child_id());
      ASSERT_EQ(draws.uniform(), Draws({0, parent}, step).uniform());
    }
  }
  EXPECT_EQ(ids.size(), 100 * 30 * 10);
}

}  // namespace
}  // namespace halo
