// Puts the balancer's surveys and layouts into an epoch's plans, and brings it the surveys' results.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "balance/balancer.hpp"
#include "cluster/wire.pb.h"
#include "space/layout_path.hpp"

namespace halo {

class Steering {
 public:
  /// `domain` must outlive this.
  Steering(const Domain& domain, std::vector<Capacity> nodes, const RunDefinition& definition, Layout layout,
           uint64_t first_step);

  /// Adds what is to happen after `from_step`, up to the plan's end.
  void add_to(wire::Plan& plan, uint64_t from_step, uint64_t final_step, double step_seconds);

  /// Throws Corrupt.
  void take(const wire::Report::Survey& part, uint64_t last_step, uint64_t planned_step);
  /// Takes every step in turn. Returns how many changes of layout began in it.
  uint64_t note(uint64_t step);

  /// The layout of the step last noted.
  const Layout& layout() const { return *noted_; }
  /// If not 0, no layout fits any longer; see Advice.
  uint64_t bytes_needed() const { return bytes_needed_; }

 private:
  struct OpenSurvey {
    Survey survey;
    size_t missing_parts = 0;
  };

  void change(LayoutChange change);
  uint64_t steps_between_surveys(double step_seconds) const;

  const Domain& domain_;
  uint64_t random_every_;
  uint64_t seed_;
  bool may_move_;
  Balancer balancer_;
  LayoutPath path_;
  std::shared_ptr<const Layout> noted_;
  std::vector<LayoutChange> unsent_;

  uint64_t surveyed_step_;  ///< the last that has been planned
  std::map<uint64_t, OpenSurvey> surveys_;
  uint64_t bytes_needed_ = 0;
};

}  // namespace halo
