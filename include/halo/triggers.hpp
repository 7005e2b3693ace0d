// How a run reacts to itself: readings of earlier observables, conditions on them, and triggers.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <stdexcept>
#include <vector>

#include "halo/fields.hpp"

// A template leaves such a mark in the plug-in of a model that uses it. By these halo knows whether a rule
// can have given a treatment before a branch.
#define HALO_READS_STEP "halo: a rule reads the step"
#define HALO_READS_TRIGGER "halo: a rule reads a trigger"
#define HALO_NAMES_STEP "halo: a trigger names its step"
#define HALO_LEAVE_MARK(text) [[gnu::used, gnu::retain]] static constexpr char mark[] = text

namespace halo {

/// Names an observable as it was some steps ago. World::reading makes one.
struct Reading {
  uint32_t index = detail::unlisted;
};

/// Comparisons of readings with numbers, all of which must hold: `radius > 300 && alive >= 1000`.
struct Condition {
  struct Comparison {
    enum class Is : uint8_t { below, at_most, at_least, above };
    Reading reading;
    Is is = Is::below;
    double number = 0;

    bool holds_for(double value) const {
      if (is == Is::below) return value < number;
      if (is == Is::at_most) return value <= number;
      return is == Is::at_least ? value >= number : value > number;
    }
  };
  std::vector<Comparison> comparisons;

  friend Condition operator&&(Condition a, const Condition& b) {
    a.comparisons.insert(a.comparisons.end(), b.comparisons.begin(), b.comparisons.end());
    return a;
  }
};

inline Condition operator<(Reading a, double b) { return {{{a, Condition::Comparison::Is::below, b}}}; }
inline Condition operator<=(Reading a, double b) { return {{{a, Condition::Comparison::Is::at_most, b}}}; }
inline Condition operator>=(Reading a, double b) { return {{{a, Condition::Comparison::Is::at_least, b}}}; }
inline Condition operator>(Reading a, double b) { return {{{a, Condition::Comparison::Is::above, b}}}; }

/// Some steps of a run. halo::at_step and World::when make one. One that is made any other way never fires.
struct Trigger {
  static constexpr uint64_t never = std::numeric_limits<uint64_t>::max();

  /// The same, so many steps later.
  Trigger after(uint64_t steps) const { return {condition, saturated(delay, steps), period, times}; }
  /// Fires again every so many steps, `count` times in all. Throws if it repeats already.
  Trigger every(uint64_t steps, uint64_t count = never) const {
    if (steps == 0) throw std::invalid_argument("a trigger cannot fire every 0 steps; give 1 or more");
    if (times > 1) {
      throw std::invalid_argument(
          "a trigger that repeats already cannot take a second every(); make one trigger for each cycle, as "
          "in course.after(70 * cycle)");
    }
    return {condition, delay, steps, times == 0 ? 0 : count};
  }

  // The rest is for the engine.
  uint32_t condition = detail::unlisted;  ///< that it counts from; none for step 0
  uint64_t delay = 0, period = 1, times = 0;

  /// How long before `step` it last fired. `met_in` has the step in which each condition was first met.
  std::optional<uint64_t> steps_since(uint64_t step, const uint64_t* met_in) const {
    const uint64_t first = saturated(condition == detail::unlisted ? 0 : met_in[condition], delay);
    if (times == 0 || step < first) return std::nullopt;
    return step - first - std::min((step - first) / period, times - 1) * period;
  }

 private:
  static uint64_t saturated(uint64_t a, uint64_t b) { return a + std::min(b, never - a); }
};

/// Fires once, in the step in which `self.step()` is `step`.
template <class = void>
Trigger at_step(uint64_t step) {
  HALO_LEAVE_MARK(HALO_NAMES_STEP);
  return {.delay = step, .times = 1};
}

}  // namespace halo
