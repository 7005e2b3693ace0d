// Finds where a rate of halo::integrate changes within a small part of a straight way.
//
// A *spike* leaps and comes back, as do the pole of (1 - x) / (K + 1 - x) and the dip of Hill's function of
// 1 - x. It adds only about K to the estimate of a sub-step's error, but no solution gets past it. Its flanks
// show from afar, if only in the last digits, so the search follows whatever is not smooth.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

namespace halo::detail {

/// `rates_at` takes a share of the way, from 0 to 1.
template <size_t count, class RatesAt>
class RatesOnWay {
 public:
  using State = std::array<double, count>;

  /// `first` has the rates at 0. `noise` is by how much each may be off, besides its own rounding. A leap
  /// that is less than `harmless` is followed, since it may be a flank, but does not count.
  RatesOnWay(RatesAt rates_at, const State& first, const State& noise, const State& harmless = {})
      : rates_at_(rates_at), whole_{.width = 1, .rates = {first}}, faintest_(noise), harmless_(harmless) {
    for (size_t at = 1; at <= gaps; ++at) sample(whole_, at);
    for (size_t i = 0; i < count; ++i) {
      std::array<double, gaps + 1> sizes{};
      for (size_t at = 0; at <= gaps; ++at) sizes[at] = std::abs(whole_.rates[at][i]);
      faintest_[i] += 0x1p-51 * std::exchange(*std::ranges::max_element(sizes), 0);
      usual_[i] = std::ranges::max(sizes);  // without the largest, which may be on the spike
    }
  }

  bool has_spike() {
    return find(whole_, [&](const Stretch& stretch) {
      for (size_t i = 0; i < count; ++i) {
        const auto [rise, fall] = stretch.rise_and_fall(i);
        const double swing = std::min(rise, fall);
        if (std::isinf(rise + fall)) return true;
        if (swing > usual_[i] / 2 + 8 * faintest_[i] + harmless_[i] && 64 * stretch.roughness(i) > swing)
          return true;
      }
      return false;
    });
  }

  /// Whether a rate has a kink or a jump, or a bend that seems one from afar.
  bool is_abrupt(size_t i) const {
    const auto [rise, fall] = whole_.rise_and_fall(i);
    double fourth = 0;  // the largest difference of that order
    for (size_t at = 0; at + 4 <= gaps; ++at) {
      const auto rate = [&](size_t ahead) { return whole_.rates[at + ahead][i]; };
      fourth = std::max(fourth, std::abs((rate(0) + rate(4)) - 4 * (rate(1) + rate(3)) + 6 * rate(2)));
    }
    const double eighth = whole_.roughness(i);
    return fourth > (rise + fall) / 32 + 16 * faintest_[i] || eighth > fourth / 1024 + faintest_[i];
  }

  /// A share at which the first rate falls through 0, or is within `slack` of that.
  std::optional<double> fall_through_zero(double slack) {
    double low = 0, high = 0;
    const bool is_found = find(whole_, [&](const Stretch& stretch) {
      for (size_t at = 0; at < gaps; ++at) {
        low = stretch.share(at), high = stretch.share(at + 1);
        if (stretch.rates[at][0] > 0 && stretch.rates[at + 1][0] <= 0) return true;
      }
      return false;
    });
    if (!is_found) return std::nullopt;
    for (;;) {
      const double middle = (low + high) / 2, rate = rates_at_(middle)[0];
      if (std::abs(rate) <= slack) return middle;
      if (high - low <= 0x1p-52) return low;
      (rate > 0 ? low : high) = middle;
    }
  }

  /// Whether a rate is anywhere against `move`. If it is so at an end, that must be by half of its first
  /// size.
  bool opposes(size_t i, double move) {
    const double first = whole_.rates[0][i], last = whole_.rates[gaps][i];
    const bool ends_agree = first * move > 0 && last * move > 0;
    const double least = (ends_agree ? 0 : std::abs(first) / 2) + 8 * faintest_[i] + harmless_[i];
    const auto is_against = [&](const Stretch& stretch) {
      return std::ranges::any_of(stretch.rates, [&](const State& at) {
        return move > 0 ? at[i] < -least : move < 0 && at[i] > least;
      });
    };
    return find(whole_, is_against) || (ends_agree && find_in_notch(i, is_against));
  }

  /// Whether a rate has anywhere under half of its size at both ends.
  bool sags(size_t i) const {
    const double half = std::min(std::abs(whole_.rates[0][i]), std::abs(whole_.rates[gaps][i])) / 2;
    return std::ranges::any_of(whole_.rates, [&](const State& at) { return std::abs(at[i]) < half; });
  }

  /// A share at which the first rate is below `limit`, and which `is_sought`.
  std::optional<double> fall_below(double limit, const auto& is_sought) {
    double share = 0;
    const auto has_it = [&](const Stretch& stretch) {
      for (size_t at = 1; at < gaps; ++at) {
        if (stretch.rates[at][0] < limit && is_sought(share = stretch.share(at))) return true;
      }
      return false;
    };
    return find(whole_, has_it) || find_in_notch(0, has_it) ? std::optional(share) : std::nullopt;
  }

 private:
  /// The rates at even gaps, along a part of the way.
  static constexpr size_t gaps = 8;
  struct Stretch {
    double from = 0, width = 0;
    std::array<State, gaps + 1> rates{};

    double share(size_t at) const { return from + width * static_cast<double>(at) / gaps; }

    /// The difference of the highest order. In half of the stretch that of a smooth rate is 256 times
    /// smaller, and that of a pole twice as large.
    double roughness(size_t i) const {
      constexpr std::array<double, gaps + 1> weights{1, -8, 28, -56, 70, -56, 28, -8, 1};
      double sum = 0;
      for (size_t at = 1; at <= gaps; ++at) sum += weights[at] / 256 * (rates[at][i] - rates[0][i]);
      return std::abs(sum);
    }

    std::pair<double, double> rise_and_fall(size_t i) const {
      double rise = 0, fall = 0;
      for (size_t at = 1; at <= gaps; ++at) {
        const double change = rates[at][i] - rates[at - 1][i];
        (change > 0 ? rise : fall) += std::abs(change);
      }
      return {rise, fall};
    }
  };

  void sample(Stretch& stretch, size_t at) const { stretch.rates[at] = rates_at_(stretch.share(at)); }

  double roughness(const Stretch& stretch) const {
    double worst = 0;
    for (size_t i = 0; i < count; ++i) worst = std::max(worst, stretch.roughness(i) / faintest_[i]);
    return worst;
  }

  /// Halves the stretch until it is smooth or is the one sought, the rougher half first.
  [[gnu::noinline]] bool find(const Stretch& stretch, const auto& is_sought, double outer = 0) {
    if (is_sought(stretch)) return true;
    // A difference may vanish by chance, so one that is far below that of the `outer` stretch is doubted.
    const double rough = roughness(stretch);
    if (std::max(rough, 0x1p-16 * outer) * std::sqrt(stretch.width) <= 1 || stretch.width < 0x1p-60 ||
        halvings_left_-- <= 0) {
      roughest_end_ = std::max(roughest_end_, rough);
      return false;
    }
    std::vector<Stretch> halves(2);
    for (size_t side = 0; side < 2; ++side) {
      Stretch& half = halves[side];
      half.width = stretch.width / 2;
      half.from = stretch.from + (side == 0 ? 0 : half.width);
      for (size_t at = 0; at <= gaps; at += 2) half.rates[at] = stretch.rates[(side * gaps + at) / 2];
      for (size_t at = 1; at < gaps; at += 2) sample(half, at);
    }
    if (roughness(halves[0]) < roughness(halves[1])) std::swap(halves[0], halves[1]);
    const double earlier = std::exchange(roughest_end_, 0);
    if (find(halves[0], is_sought, rough)) return true;
    // Only rounding error stays as rough in both, and to the end. The flank of a spike in the other does not.
    const bool is_noise = rough > 0x1p-16 * outer && stretch.width < 1 && 16 * roughness(halves[1]) > rough &&
                          1024 * roughest_end_ > rough;
    roughest_end_ = std::max(roughest_end_, earlier);
    return !is_noise && find(halves[1], is_sought, rough);
  }

  /// A notch is ever less rough towards its tip. This closes in on the rate's smallest sample, for as long as
  /// the flanks there could meet beyond 0.
  [[gnu::noinline]] bool find_in_notch(size_t i, const auto& is_sought) {
    for (Stretch stretch = whole_; stretch.width > 0x1p-52;) {
      const auto size = [&](size_t at) { return std::abs(stretch.rates[at][i]); };
      size_t lowest = 0;
      for (size_t at = 1; at <= gaps; ++at) lowest = size(at) < size(lowest) ? at : lowest;
      const size_t from = std::clamp<size_t>(lowest, 1, gaps - 1) - 1;
      if (!(2 * size(lowest) < std::max(size(from), size(from + 2)))) return false;
      stretch = {.from = stretch.share(from), .width = stretch.width * 2 / gaps};
      for (size_t at = 0; at <= gaps; ++at) sample(stretch, at);
      if (is_sought(stretch)) return true;
    }
    return false;
  }

  RatesAt rates_at_;
  Stretch whole_;
  State faintest_;  ///< the least roughness that counts
  State harmless_;
  State usual_{};            ///< the size of each rate, as it seems from afar
  double roughest_end_ = 0;  ///< of the stretches that `find` has not halved
  int halvings_left_ = 256;
};

}  // namespace halo::detail
