#include "model/complex_arithmetic.hpp"

#include <string_view>
#include <utility>

namespace halo {
namespace {

/// The quotient is Smith's, which squares nothing, and so does not overflow early.
constexpr std::string_view complex_formulas = R"(
# 1 "<halo>" 3
template <class Z> constexpr Z halo_complex_product(Z x, Z y) {
  const auto a = __real__ x, b = __imag__ x, c = __real__ y, d = __imag__ y;
  return Z{a * c - b * d, a * d + b * c};
}
template <class Z> constexpr Z halo_complex_quotient(Z x, Z y) {
  const auto a = __real__ x, b = __imag__ x, c = __real__ y, d = __imag__ y;
  if (c == 0 && d == 0) return Z{a / c, b / c};
  if ((c < 0 ? -c : c) < (d < 0 ? -d : d)) {
    const auto ratio = c / d, scale = c * ratio + d;
    return Z{(a * ratio + b) / scale, (b * ratio - a) / scale};
  }
  const auto ratio = d / c, scale = d * ratio + c;
  return Z{(b * ratio + a) / scale, (b - a * ratio) / scale};
}
template <class Z, class Real> constexpr Z halo_complex_product(Z x, Real y) { return Z{__real__ x * y, __imag__ x * y}; }
template <class Z, class Real> constexpr Z halo_complex_quotient(Z x, Real y) { return Z{__real__ x / y, __imag__ x / y}; })";

}  // namespace

std::string with_plain_complex_arithmetic(std::string text) {
  const size_t size_before = text.size();
  using Change = std::pair<std::string_view, std::string_view>;
  for (const auto& [written, call] :
       {Change{"_M_value *= __", "_M_value = ::halo_complex_product(_M_value, __"},
        Change{"_M_value /= __", "_M_value = ::halo_complex_quotient(_M_value, __"}}) {
    for (size_t at = 0; (at = text.find(written, at)) != std::string::npos;)
      text.insert(text.find(';', at), 1, ')').replace(at, written.size(), call);
  }
  // The line marker that names the source must stay first.
  if (text.size() != size_before) text.insert(text.find('\n'), complex_formulas);
  return text;
}

}  // namespace halo
