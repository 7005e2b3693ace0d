#include <gtest/gtest.h>

#include <halo/geometry.hpp>
#include <limits>

namespace halo {
namespace {

template <class Real>
void expect_the_same_unit_at_every_scale() {
  using Limits = std::numeric_limits<Real>;
  for (int power = Limits::min_exponent - Limits::digits; power < Limits::max_exponent - 3; ++power) {
    const Vector<Real> scaled = std::ldexp(Real{1}, power) * Vector<Real>{2, -3, 6};
    ASSERT_EQ(unit(scaled), (Vector<Real>{2, -3, 6} / 7)) << power;
  }
  EXPECT_EQ(unit(Vector<Real>{}), Vector<Real>{});
}

TEST(Vector, UnitHasLengthOneHoweverShortOrLongTheVectorIs) {
  expect_the_same_unit_at_every_scale<double>();
  expect_the_same_unit_at_every_scale<float>();
}

}  // namespace
}  // namespace halo
