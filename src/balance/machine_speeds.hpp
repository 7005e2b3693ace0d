// Remembers how slow each machine is, and says what can be relied on.
//
// A rented machine flickers between its usual speed and half of it, in spells that are over before a move has
// paid. So its slowness is remembered for long, and taken on the bad side of its mean. As much of its
// difference from the usual machine as chance could explain is left out.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "balance/capacity.hpp"

namespace halo {

class MachineSpeeds {
 public:
  struct Machine {
    double mean = 1, variance = 0;
    std::optional<double> last;  ///< nothing until it has been timed
    double noise = 0;

    /// Its slowness is from now on counted in that unit.
    void rescale(double unit);
  };
  /// One that has not been timed, and is taken to be like the median of these.
  static Machine usual_of(std::span<const Machine> machines);
  /// What one epoch leaves to the next, whose machines may be others.
  struct Measurements {
    std::vector<Machine> machines;
    double seconds = 0, steps = 0, noise = 0, load_reports = 0, spread = 0;
  };

  explicit MachineSpeeds(std::span<const Capacity> nodes);
  explicit MachineSpeeds(Measurements measurements);
  Measurements measurements() const { return {machines_, seconds_, steps_, noise_, load_reports_, spread_}; }

  /// What a load report covers.
  struct Period {
    double steps = 0, step_seconds = 0;
    double trust = 1;  ///< less if something disturbed it
  };
  /// The share that a load report would get in what is remembered.
  double weight_of(const Period& period) const;
  /// The first report sets the median's slowness. Later ones tell only how the machines compare.
  void note(std::span<const std::optional<double>> slowness, const Period& period);

  /// Of one thread of each machine. The median is about 1.
  std::vector<double> usual_slowness() const;
  /// Likewise, with room for each machine's bad spells. A few that stand out as fast are not relied on.
  std::vector<double> reliable_speeds() const;
  /// The share by which the usual machine's time changes from one load report to the next.
  double noise() const { return noise_; }

 private:
  /// The standard error of the logarithm of a machine's remembered slowness, roughly.
  double chance() const;

  std::vector<Machine> machines_;
  double seconds_ = 0, steps_ = 0;  ///< that are remembered
  double inherited_seconds_ =
      0;  ///< of those, from earlier epochs. Only time wears them off, and not quick steps
  double noise_ = 0, load_reports_ = 0;
  double spread_ = 0;  ///< the usual machine's standard deviation, over its mean
};

}  // namespace halo
