// Makes noisy surveys into an estimate of the load, of its growth, and of each node's speed.
//
// Counts of agents are exact, so growth is taken from them alone. Times are not. Each node's time is
// compared with what the last estimate expected, and a Kalman filter decides how much of the surprise to
// believe. Noise is learnt from how times change between surveys. Space that changes hands and then costs
// more or less than before tells a slow machine from costly agents.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "balance/capacity.hpp"
#include "balance/loads.hpp"
#include "balance/summary.hpp"

namespace halo {

class Forecast {
 public:
  explicit Forecast(std::vector<Capacity> nodes);

  /// `moved` says that the layout is not that of the last survey.
  void observe(const Layout& layout, bool moved, uint64_t step, std::span<const LoadSummary> summaries);

  /// Whether agents have lately grown, shrunk or moved in bulk. Old times then say less about new ones.
  bool changing() const { return step_ < changing_until_step_; }

  /// The loads this many steps after the last survey. All lie within the layout's box.
  Loads loads_after(double steps) const;

  /// With the speeds learnt so far, less a margin for nodes whose speed wanders.
  const std::vector<Capacity>& nodes() const { return dependable_nodes_; }
  /// The standard error of a node's estimated time, as a fraction of that time.
  double doubt(NodeIndex node) const;

 private:
  /// All of logarithms.
  struct Belief {
    double time_variance = 0;
    double speed_variance = 0.1;
    double agents = 0;         ///< when its region was last seen to change; not a logarithm
    double residual = 0;       ///< the part of the last surprise that was not believed
    double margin = 0;         ///< how much slower it has lately been
    double last_surprise = 0;  ///< in standard deviations
  };

  /// One node's work in the new survey, against the last estimate of the same space.
  struct Comparison {
    double measured = 0, expected = 0;
    double new_work = 0;  ///< the part of `expected` that other nodes had
    double change = 0;    ///< the part that is there, or gone, because the agents' number has changed

    double surprise() const { return std::log(measured / expected); }
    bool telling() const { return measured > 0 && expected > 0; }
  };

  std::vector<Comparison> compare(const Layout& layout, bool moved, double steps,
                                  std::vector<Loads>& leaves) const;
  void watch_counts(bool moved, uint64_t step, std::span<const LoadSummary> summaries);
  void learn_noise(const std::vector<Comparison>& comparisons, double common);
  /// Returns the factor on the node's measured work.
  double weigh(NodeIndex node, const Comparison& comparison, double surprise, double steps);

  std::vector<Capacity> nodes_, dependable_nodes_;
  std::vector<Belief> beliefs_;
  Loads loads_;
  uint64_t step_ = 0;
  uint64_t changing_until_step_ = 0;
  double noise_variance_;
  int noise_samples_ = 0;
};

}  // namespace halo
