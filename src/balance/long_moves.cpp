#include "balance/long_moves.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "space/layout_path.hpp"

namespace halo {
namespace {

// journal/long-moves.md has the figures behind these.

/// Layouts are judged at these shares of the trend's steps, and planned for the last few.
constexpr std::array<double, 5> shares_of_trend{0, 0.125, 0.25, 0.5, 1};
constexpr size_t first_planned_for = 2;
/// A node may be left so far over its share of a forecast.
constexpr double tolerance = 0.15;
/// Of what the planned layout loses now.
constexpr double share_to_beat = 0.7;
/// Of its share, for a node that is about to be relocated.
constexpr double sliver_share = 1e-3;

/// Gives each branch as many nodes as its load calls for, so that few cuts need to shift.
class Apportioner {
 public:
  Apportioner(const Layout& layout, const Claims& claims, const Loads& loads)
      : tree_(layout.tree), demands_(claims.size()), claims_(claims) {
    const std::vector<Load> held = loads_by_node(layout, loads);
    for (size_t index = claims.size(); index-- > 0;) {
      const BoxTree::Branch& branch = tree_[index];
      demands_[index] = branch.leaf() ? (held[branch.value].work + 1e-30) / claims[index][0].weight
                                      : demands_[branch.lower] + demands_[branch.lower + 1];
    }
  }

  Claims relocated() && {
    share_out(BoxTree::root, (claims_.size() + 1) / 2, 0);
    for (const BoxTree::Index leaf : vacancies_) {
      claims_[leaf].push_back(spare_.back());
      spare_.pop_back();
    }
    return std::move(claims_);
  }

 private:
  /// `bias` settles ties, so that the node that leaves a row is one from its middle.
  void share_out(BoxTree::Index index, size_t nodes, double bias) {
    const BoxTree::Branch& branch = tree_[index];
    if (branch.leaf() && nodes == 0) return spare_.push_back(std::exchange(claims_[index], {}).front());
    if (branch.leaf()) return static_cast<void>(vacancies_.insert(vacancies_.end(), nodes - 1, index));
    const auto lower = static_cast<size_t>(
        std::lround(static_cast<double>(nodes) * demands_[branch.lower] / demands_[index] + bias));
    share_out(branch.lower, lower, 0.1);
    share_out(branch.lower + 1, nodes - lower, -0.1);
  }

  const BoxTree& tree_;
  std::vector<double> demands_;  ///< of each branch, in proportion to the nodes that it needs
  Claims claims_;
  std::vector<Claim> spare_;
  std::vector<BoxTree::Index> vacancies_;
};

/// The old shape with the cuts of a relocation: those who are to leave keep only slivers.
Layout making_way(const Layout& planned, Claims claims, const Claims& relocated, const Loads& loads) {
  for (size_t index = 0; index < claims.size(); ++index) {
    if (claims[index].empty()) continue;
    Claim& claim = claims[index][0];
    if (relocated[index].empty())
      claim = {claim.node, sliver_share * claim.weight, sliver_share * claim.most_bytes};
    for (size_t guest = 1; guest < relocated[index].size(); ++guest) {
      claim.weight += relocated[index][guest].weight;
      claim.most_bytes += relocated[index][guest].most_bytes;
    }
  }
  return shift_cuts(planned.tree, planned.nodes, claims, loads, tolerance);
}

class Judge {
 public:
  Judge(const Layout& planned, const Outlook& outlook, const Trend& trend)
      : planned_(planned), outlook_(outlook), steps_(trend.steps) {
    double byte_steps = outlook.byte_steps;
    for (const double share : shares_of_trend) {
      const double steps = trend.run_ahead_steps + share * trend.steps;
      Loads& loads = forecasts.emplace_back(trend.growth.forecast(steps, std::max(steps, byte_steps)));
      // No layout fits a load that overfills the whole cluster, so bytes are not followed as far as that.
      if (total(loads, &Load::bytes) > planned_fill * memory_of(outlook.nodes)) {
        loads = trend.growth.forecast(steps, byte_steps);
      } else {
        byte_steps = std::max(steps, byte_steps);
      }
      even_seconds_.push_back(even_seconds(outlook.nodes, loads));
    }
  }

  /// Seconds by which the slowest node is over the mean, in one of the forecasts.
  double excess(const Layout& layout, size_t index) const {
    return step_seconds(outlook_.nodes, layout, forecasts[index]) - even_seconds_[index];
  }

  /// Seconds lost for each step, on the move and on uneven times, if the layout is kept for as long as is
  /// best.
  double loss(const Move& move) const {
    double seconds = 0;
    const Layout* from = &planned_;
    for (const Layout* to : {&move.layout, move.then ? &*move.then : nullptr}) {
      if (to == nullptr) continue;
      const std::vector<double> carried = bytes_carried(*std::exchange(from, to), *to, outlook_.window.first);
      // The busiest node holds up the rest, and all that travels loads the network.
      const double mean = std::reduce(carried.begin(), carried.end()) / static_cast<double>(carried.size());
      seconds += outlook_.seconds_per_byte * (std::ranges::max(carried) + mean);
    }
    double least = INFINITY, last_excess = 0;
    for (size_t index = 0; index < forecasts.size(); ++index) {
      const double now = excess(move.last(), index);
      if (index > 0) {
        seconds += steps_ * (shares_of_trend[index] - shares_of_trend[index - 1]) * (last_excess + now) / 2;
        least = std::min(least, seconds / (steps_ * shares_of_trend[index]));
      }
      last_excess = now;
    }
    return least;
  }

  std::vector<Loads> forecasts;  ///< for each of shares_of_trend

 private:
  const Layout& planned_;
  const Outlook& outlook_;
  double steps_;
  std::vector<double> even_seconds_;
};

}  // namespace

std::optional<Proposal> propose_long_move(const Layout& planned, const Outlook& outlook, const Trend& trend,
                                          const Proposal* rival) {
  const Judge judge(planned, outlook, trend);
  std::optional<Proposal> best;
  double least_loss = rival != nullptr ? judge.loss(rival->move) : share_to_beat * judge.excess(planned, 0);
  // False only if the move would be the best so far, but for the nodes' memory.
  const auto offer = [&](const Move& move) {
    const double loss = judge.loss(move);
    if (loss >= least_loss) return true;
    std::optional<Proposal> proposal = assess(planned, move, outlook);
    if (!proposal) return false;
    least_loss = loss;
    best = std::move(proposal);
    return true;
  };
  for (size_t index = judge.forecasts.size(); index-- > first_planned_for;) {
    const Loads& loads = judge.forecasts[index];
    const Claims claims = even_claims(outlook.nodes, planned, loads);
    const Claims relocated = Apportioner(planned, claims, loads).relocated();
    const Layout reshaped = shift_cuts(planned.tree, planned.nodes, relocated, loads, tolerance);
    if (!same_shape(planned, reshaped) && !offer({reshaped}))
      offer({.layout = making_way(planned, claims, relocated, loads), .then = reshaped});
    offer({shift_cuts(planned.tree, planned.nodes, claims, loads, tolerance)});
  }
  return best;
}

}  // namespace halo
