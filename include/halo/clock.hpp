// What a rule can read that is the same for all agents of a step.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>

#include "halo/detail/abi.hpp"
#include "halo/fields.hpp"
#include "halo/triggers.hpp"

namespace halo {
namespace detail {

inline uint64_t checked_period(uint64_t steps) {
  if (steps == 0) [[unlikely]] {
    throw std::out_of_range("a rule cannot run every 0 steps: give every() 1 or more");
  }
  return steps;
}

inline uint32_t checked_handle(uint32_t index) {
  if (index == detail::unlisted) [[unlikely]] {
    throw std::logic_error("a grid, pair sum, observable or reading was used that setup did not make");
  }
  return index;
}

}  // namespace detail

/// A base of `Self`, which has the batch.
template <class Self>
class Clock {
 public:
  /// The number of the state that is being read: 0 in the first step.
  uint64_t step() const {
    HALO_LEAVE_MARK(HALO_READS_STEP);
    return now().step;
  }
  /// The run's, for what all agents must agree on, such as a random landscape.
  uint64_t seed() const { return now().seed; }
  using HasSeedOfRun = void;  ///< so a static may be made from it

  /// For slow processes: true in steps 0, `steps`, 2 `steps` and so on, for all agents at once.
  bool every(uint64_t steps) const { return step() % detail::checked_period(steps) == 0; }

  /// What was observed in the whole world, the reading's lag ago.
  double read(Reading reading) const { return now().readings[detail::checked_handle(reading.index)]; }
  /// How long ago the trigger last fired: 0 if it fires in this step, and nothing if it has not yet.
  std::optional<uint64_t> steps_since(const Trigger& trigger) const {
    HALO_LEAVE_MARK(HALO_READS_TRIGGER);
    return trigger.steps_since(now().step, now().met_in);
  }
  bool fires(const Trigger& trigger) const { return steps_since(trigger) == 0; }
  bool has_fired(const Trigger& trigger) const { return steps_since(trigger).has_value(); }

  /// For halo's own headers, which only pace their work by the step, and give no treatment by it.
  uint64_t step_for_pacing() const { return now().step; }

 private:
  const detail::Batch& now() const { return static_cast<const Self&>(*this).batch(); }
};

}  // namespace halo
