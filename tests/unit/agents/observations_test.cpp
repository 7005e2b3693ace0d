#include "agents/observations.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>

namespace halo {
namespace {

using testing::ElementsAre;
using Limits = std::numeric_limits<double>;

double exact(const std::vector<double>& terms) {
  ExactTotal total;
  for (const double term : terms) total.add(term);
  return total.rounded();
}

double any_double(std::mt19937_64& random, int lowest_exponent, int exponents) {
  const double magnitude = std::ldexp(static_cast<double>(random() >> 11),
                                      lowest_exponent + static_cast<int>(random() % exponents));
  return random() % 2 == 0 ? magnitude : -magnitude;
}

TEST(ExactTotal, OfTwoTermsIsTheProcessorsSumWhateverElseCancels) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200000; ++trial) {
    const int exponent = static_cast<int>(random() % 1980) - 1130;
    const double a = any_double(random, exponent, 120), b = any_double(random, exponent, 120);
    const double noise = any_double(random, -1100, 2000);
    ASSERT_EQ(exact({noise, a, b, -noise}), a + b) << std::hexfloat << a << " + " << b;
  }
}

TEST(ExactTotal, OfManyTermsIsTheRoundedSumOfWideIntegers) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 2000; ++trial) {
    __extension__ __int128 expected = 0;
    std::vector<double> terms(100);
    for (double& term : terms) {
      term = any_double(random, 0, 60);
      expected += static_cast<decltype(expected)>(term);
    }
    ASSERT_EQ(exact(terms), static_cast<double>(expected));
  }
}

TEST(ExactTotal, RoundsTiesToEvenUnlessTheSmallestTermBreaksThem) {
  const double tiny = Limits::denorm_min();
  for (const double sign : {1.0, -1.0}) {
    EXPECT_EQ(exact({sign, sign * 0x1p-53}), sign);
    EXPECT_EQ(exact({sign, sign * 0x1p-53, sign * tiny}), sign * (1 + 0x1p-52));
    EXPECT_EQ(exact({sign, sign * 0x3p-53}), sign * (1 + 0x1p-51));
    EXPECT_EQ(exact({sign, sign * 0x3p-53, -sign * tiny}), sign * (1 + 0x1p-52));
  }
}

TEST(ExactTotal, HandlesTheEndsOfTheRange) {
  EXPECT_EQ(exact({Limits::max(), Limits::max(), -Limits::max()}), Limits::max());
  EXPECT_EQ(exact({Limits::max(), Limits::max()}), Limits::infinity());
  EXPECT_EQ(exact({1, -Limits::infinity()}), -Limits::infinity());
  EXPECT_TRUE(std::isnan(exact({Limits::infinity(), -Limits::infinity()})));
  EXPECT_TRUE(std::isnan(exact({1, Limits::quiet_NaN()})));
  EXPECT_FALSE(std::signbit(exact({-0.0, -0.0})));
}

TEST(ExactTotal, CarriesBeforeADigitCanOverflow) {
  ExactTotal total;
  total.add(-(1 - 0x1p-53));
  for (int doubling = 0; doubling < 60; ++doubling) total.add(ExactTotal(total));
  EXPECT_EQ(total.rounded(), -(0x1p60 - 0x1p7));
}

class Observing : public testing::Test {
 protected:
  Observing() {
    world.count("count");
    world.sum("sum");
    world.min("min");
    world.max("max");
    world.histogram("bins", 0, 4, 4);
  }

  Observations of(std::span<const double> values) const {
    Observations seen(world);
    for (const double value : values) {
      for (uint32_t observable = 0; observable < 5; ++observable) seen.record(observable, value);
    }
    return seen;
  }

  static Bytes written(const Observations& seen) {
    Bytes bytes;
    seen.write(bytes);
    return bytes;
  }

  World world;
};

TEST_F(Observing, GivesEachTypeItsValue) {
  const auto values = of(std::array{-5.0, 1.0, 1.5, 3.0, 4.0, 9.0}).values();
  EXPECT_THAT(values[0].numbers, ElementsAre(6));
  EXPECT_THAT(values[1].numbers, ElementsAre(13.5));
  EXPECT_THAT(values[2].numbers, ElementsAre(-5));
  EXPECT_THAT(values[3].numbers, ElementsAre(9));
  EXPECT_THAT(values[4].numbers, ElementsAre(1, 2, 0, 3));
}

TEST_F(Observing, IsAsNewOnceCleared) {
  Observations seen = of(std::array{1.0, 2.0});
  seen.clear();
  EXPECT_EQ(written(seen), written(of(std::vector<double>{})));
  EXPECT_THAT(seen.values()[2].numbers, ElementsAre(testing::IsNan()));
  EXPECT_THAT(seen.values()[4].numbers, ElementsAre(0, 0, 0, 0));
  seen.merge(of(std::array{3.0}));
  EXPECT_EQ(written(seen), written(of(std::array{3.0})));
}

TEST_F(Observing, DependsOnNoOrderOrGrouping) {
  std::mt19937_64 random(3);
  std::vector<double> wide(40);
  for (double& value : wide) value = any_double(random, -200, 300);
  for (std::vector<double> values :
       {wide, {0.0, -0.0, 0.0}, {1, -Limits::quiet_NaN(), Limits::infinity(), 2}}) {
    const Bytes expected = written(of(values));
    for (int trial = 0; trial < 50; ++trial) {
      std::ranges::shuffle(values, random);
      const size_t cut = random() % values.size();
      const Bytes sent = written(of(std::span(values).first(cut)));
      Reader in(sent);
      Observations merged;
      merged.merge(of(std::span(values).subspan(cut)));
      merged.merge(Observations::read(world, in));
      ASSERT_EQ(written(merged), expected);
    }
  }
}

TEST_F(Observing, RefusesWhatIsCutShort) {
  const Bytes bytes = written(of(std::array{0.1, 2.0}));
  for (size_t size = 0; size < bytes.size(); ++size) {
    Reader in(ByteView(bytes).first(size));
    EXPECT_THROW(Observations::read(world, in), Corrupt);
  }
}

}  // namespace
}  // namespace halo
