// Decides when boundaries move, and where to. Loads in, layout out: it has no clock and does no I/O.
//
// Each planner proposes a layout for the load that is expected some steps ahead. A proposal is adopted
// once the time that it would have saved since the last move exceeds its cost, so costly moves are rare.
// Differences that noise could explain do not count, and moves that no change in the agents explains
// make the next one wait longer. Short memory overrides all that.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "balance/capacity.hpp"
#include "balance/forecast.hpp"
#include "balance/planners.hpp"
#include "balance/summary.hpp"
#include "space/layout.hpp"

namespace halo {

/// All nodes' loads at one step.
struct Survey {
  uint64_t step = 0;
  uint64_t steps_left = 0;
  uint64_t lead_steps = 0;         ///< how long after `step` a new layout could start
  std::vector<LoadSummary> loads;  ///< one for each node
};

struct Advice {
  std::optional<Layout> layout;  ///< nothing: keep the one in use
  /// If not 0, no layout fits any longer, and the sum of Capacity::memory_bytes would have to be this.
  uint64_t bytes_needed = 0;
  /// From the survey or, if there is a new layout, from the step at which that starts.
  uint64_t steps_to_next_survey = 1;
};

/// Serves one epoch. Ask for one survey at a time, and adopt each advised layout before the next.
class Balancer {
 public:
  /// From the start of an epoch.
  static constexpr uint64_t steps_to_first_survey = 4;

  /// Unless it `may_move`, it only watches memory.
  Balancer(const Domain& domain, std::vector<Capacity> nodes, bool may_move = true,
           std::vector<Planner> planners = {shift_cuts, cut_afresh, hand_out_boxes});

  /// `layout` is the one under which the survey was taken.
  Advice advise(const Layout& layout, const Survey& survey);

  /// Tells what adopting the last advised layout cost: the longest that any node was kept from stepping.
  void handed_over(double seconds);

 private:
  /// What a layout would mean for the expected load.
  struct Outlook {
    double slowest_seconds = 0;  ///< of a step
    double border_seconds = 0;   ///< what ghosts and extra boxes add to the mean step
    double fill = 0;             ///< of the fullest node's memory
    double hand_over_fill = 0;   ///< the same during the hand-over, among nodes that receive
    double hand_over_bytes = 0;  ///< sent and received by the busiest node
  };

  struct Proposal {
    Layout layout;
    Outlook outlook;
  };

  struct Horizon;

  Horizon look_ahead(const Survey& survey, uint64_t steps_to_survey) const;
  Outlook outlook(const Layout& layout, const Horizon& horizon, double doubts = 0) const;
  std::vector<Proposal> proposals(const Layout& layout, const Horizon& horizon) const;
  double hand_over_seconds(const Outlook& next) const;
  /// Seconds saved, less the cost, if `next` replaces `now`.
  double profit(const Outlook& now, const Outlook& next, const Survey& survey) const;
  std::optional<Proposal> choose(const Layout& layout, const Outlook& now, const Horizon& horizon,
                                 const Survey& survey);
  void note_move(const Proposal& proposal, const Outlook& now, const Survey& survey);
  uint64_t bytes_needed(const Survey& survey, bool stuck) const;
  uint64_t steps_to_next_survey(const Survey& survey) const;
  double expected_life(const Survey& survey) const;
  double steps_since_move(const Survey& survey) const;

  double radius_;
  std::vector<Planner> planners_;
  Forecast forecast_;
  bool moved_ = false;  // since the last survey
  uint64_t moves_ = 0;
  std::optional<uint64_t> move_step_;  // of the last move, or else of the first survey
  uint64_t review_step_ = 0;           // when the planners were last asked
  double patience_ = 1;
  double seconds_per_byte_;  // of Outlook::hand_over_bytes
  Outlook adopted_;          // of the last layout that was advised
};

}  // namespace halo
