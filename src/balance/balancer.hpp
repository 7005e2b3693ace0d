// Decides when the cuts move, and where to. Loads in, changes of layout out: it has no clock and does no I/O.
//
// It is a feedback loop. It keeps a running mean of each node's time over the cluster's mean. A node that
// stays above the mean sheds the excess to those below it, and its running mean is lowered at once by what it
// is going to shed, so nothing is shed twice while the move is on its way. Cuts move a little in each step,
// so that a move takes only a share of the time. Memory overrides time, and is the one thing that is
// forecast.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "balance/capacity.hpp"
#include "balance/cuts.hpp"

namespace halo {

/// All nodes' loads at one step.
struct Survey {
  uint64_t steps = 1;       ///< since the last survey, and about as many as until the next
  uint64_t lead_steps = 0;  ///< from the survey to the first step that advice can change
  uint64_t steps_left = 0;  ///< after that
  Loads loads;
};

struct Advice {
  std::optional<Layout> layout;  ///< nothing: keep the one that is planned
  uint64_t steps = 1;            ///< over which the cuts should move there
  /// If not 0, no layout fits any longer, and the sum of Capacity::memory_bytes would have to be this.
  uint64_t bytes_needed = 0;
};

/// Serves one epoch.
class Balancer {
 public:
  explicit Balancer(std::vector<Capacity> nodes);

  /// `planned` is where all advice so far leads, whether or not the nodes have got there. Unless it
  /// `may_move`, it only takes note.
  Advice advise(const Layout& planned, const Survey& survey, bool may_move);

 private:
  double all_power() const;
  double all_memory() const;
  /// Weighted by power.
  double mean_of(const std::vector<double>& times) const;
  /// The largest share of its memory that any node would use.
  double fullest(const std::vector<Load>& held) const;

  /// Each node's time for a step, over that of a cluster in balance.
  std::vector<double> relative_times(const std::vector<Load>& held) const;
  void follow_growth(const std::vector<Load>& before, const std::vector<Load>& held);
  void smooth(const std::vector<double>& times, uint64_t steps);
  /// The loads with the bytes that they will have by the time that the advice after this has taken effect.
  Loads with_bytes_to_come(const Layout& layout, const Survey& survey) const;
  /// How each node's relative time should change. All zeros if nothing is far enough off.
  std::vector<double> corrections() const;
  Claims claims_for(const Layout& planned, std::vector<double> wanted, const std::vector<double>& times,
                    const std::vector<Load>& to_hold) const;
  Layout seat(const Layout& planned, const Loads& loads, const std::vector<double>& times) const;

  std::vector<Capacity> nodes_;
  std::vector<double> smoothed_;
  double noise_ = 0;  ///< how far the median node's time in a survey is from its running mean
  Loads last_loads_;
};

}  // namespace halo
