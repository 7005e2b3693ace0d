// A running sum whose result does not depend on the order of the terms.
#pragma once

#include <cmath>
#include <vector>

#include "halo/detail/abi.hpp"

namespace halo::detail {

/// Adds `term` to `sum`, and returns exactly what rounding lost (Knuth's two-sum).
inline double add_with_error(double& sum, double term) {
  const double before = sum;
  sum += term;
  const double taken = sum - before;
  return (before - (sum - taken)) + (term - taken);
}

/// Adds doubles exactly, and rounds once. Two doubles hold nearly every sum, and the host adds up any other.
class RealTotal {
 public:
  void add(double term) {
    // Terms that could overflow in some orders and not in others are set aside, and so are NaNs.
    const double rest = std::abs(term) < 0x1p900 ? add_with_error(low_, add_with_error(high_, term)) : term;
    if (rest != 0) [[unlikely]] {
      set_aside(*rest_, rest);
    }
  }

  double result(Host& host) {
    if (rest_->empty()) return high_ + low_;
    set_aside(*rest_, high_);
    set_aside(*rest_, low_);
    return host.exact_total(*rest_);
  }

  /// The list is the caller's, so that the rest of this can stay in registers.
  explicit RealTotal(std::vector<double>& rest) : rest_(&rest) {}

 private:
  [[gnu::noinline, gnu::cold]] static void set_aside(std::vector<double>& rest, double term) {
    rest.push_back(term);
  }

  double high_ = 0, low_ = 0;
  std::vector<double>* rest_;
};

}  // namespace halo::detail
