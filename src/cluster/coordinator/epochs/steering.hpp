// Puts the balancer's surveys and layouts into an epoch's plans, and brings it the surveys' results.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "balance/balancer.hpp"
#include "cluster/wire.pb.h"

namespace halo {

class Steering {
 public:
  /// `domain` must outlive this.
  Steering(const Domain& domain, std::vector<Capacity> nodes, const RunDefinition& definition, Layout layout,
           uint64_t first_step);

  /// Adds what is to happen after `from_step`, up to the plan's end. No layout starts at `final_step`.
  void add_to(wire::Plan& plan, uint64_t from_step, uint64_t final_step);

  /// Throws Corrupt.
  void take(const wire::Report::Survey& part, uint64_t last_step, uint64_t planned_step);
  /// Takes every step in turn. Returns whether it is the first to be made under a new layout.
  bool note(const wire::StepSum& sum);

  /// Times are being distorted by a save or a repair. A survey that covers this moment is passed over,
  /// unless some node's state has grown or shrunk too.
  void disturb() { disturbed_ = true; }

  /// The layout under which the step last noted was made.
  const Layout& layout() const { return layouts_.front().layout; }
  /// If not 0, no layout fits any longer; see Advice.
  uint64_t bytes_needed() const { return bytes_needed_; }

 private:
  struct Change {
    uint64_t step = 0;
    Layout layout;
  };

  bool passes_over_survey();
  void change(wire::Plan& plan, uint64_t step, Layout layout);

  const Domain& domain_;
  uint64_t random_every_;
  uint64_t seed_;
  Balancer balancer_;
  std::deque<Change> layouts_;  ///< the one in force, then those that are planned

  std::optional<Layout> advised_;
  uint64_t steps_to_survey_ = Balancer::steps_to_first_survey;
  std::optional<uint64_t> next_survey_;  ///< nothing while one is under way, or a layout is advised
  Survey survey_;
  size_t missing_loads_ = 0;
  bool disturbed_ = false;
  std::vector<double> known_bytes_;  ///< of each node, in the last survey that was used
  uint64_t bytes_needed_ = 0;
};

}  // namespace halo
