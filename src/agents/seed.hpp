// What decides a run's random numbers, and the ids of the agents that it makes.
#pragma once

#include <cstdint>

namespace halo {

struct Seed {
  // NOLINTNEXTLINE(google-explicit-constructor): most runs have no salt
  Seed(uint64_t its_value = 0, uint64_t its_salt = 0, uint64_t its_first_salted_step = 0)
      : value(its_value), salt(its_salt), first_salted_step(its_first_salted_step) {}

  /// The number under which a step draws: give it to step_key in place of the step.
  uint64_t salted(uint64_t step) const { return step < first_salted_step ? step : step + salt; }

  uint64_t value;  ///< the user's, which the model can read
  /// Keeps a run that starts from another run's agents from making that run's ids again.
  uint64_t salt;
  uint64_t first_salted_step;
};

}  // namespace halo
