#include <gtest/gtest.h>

#include <halo/halo.hpp>

namespace halo::detail {
namespace {

using QuantaColumns = std::array<std::array<int32_t, PairBatch::capacity>, 3>;

template <class Real>
QuantaColumns quanta_of(const TermColumns<Real>& terms, size_t count, Simd simd) {
  QuantaColumns quanta{};
  write_quanta(terms,
               {.count = count,
                .quanta_per_unit = 4,
                .x = quanta[0].data(),
                .y = quanta[1].data(),
                .z = quanta[2].data()},
               simd);
  return quanta;
}

template <class Real>
void expect_vectors_to_round_as_single_terms_do() {
  using Limits = std::numeric_limits<Real>;
  const Real half = 0.125, most = 0x1p28;
  TermColumns<Real> terms{};
  size_t count = 0;
  for (const Real size :
       {half, Limits::quiet_NaN(), Real{0}, Limits::denorm_min(), std::nextafter(half, Real{0}), 3 * half,
        5 * half, most, std::nextafter(most, 2 * most), Limits::max(), Limits::infinity()}) {
    for (size_t variant = 0; variant < 6; ++variant, ++count) {
      for (auto& column : terms) column[count] = 1;
      terms[variant / 2][count] = variant % 2 == 0 ? size : -size;
    }
  }
  count += 9;  // so that all of those are in whole vectors, and some others are not
  const QuantaColumns quanta = quanta_of(terms, count, widest_simd());
  EXPECT_EQ(quanta, quanta_of(terms, count, Simd::scalar));
  const auto pair = [&](size_t i) { return std::array{quanta[0][i], quanta[1][i], quanta[2][i]}; };
  EXPECT_EQ(pair(1), (std::array{-1, 4, 4}));
  EXPECT_EQ(pair(10), (std::array{bad_term, 0, 0}));
}

TEST(Quanta, VectorsOfFloatsRoundAsSingleTermsDo) { expect_vectors_to_round_as_single_terms_do<float>(); }
TEST(Quanta, VectorsOfDoublesRoundAsSingleTermsDo) { expect_vectors_to_round_as_single_terms_do<double>(); }

}  // namespace
}  // namespace halo::detail
