#include "numerics/incomplete_elimination.hpp"

#include <algorithm>
#include <cmath>
#include <halo/random.hpp>
#include <optional>
#include <utility>

namespace halo {
namespace {

/// A correction is taken to be from so few to so many times the error that it is for. Less slows the
/// iteration, and more makes it diverge. It then starts again, with a range that is wider by a `margin` at
/// both ends.
constexpr double least_response = 1.0 / 16, most_response = 6;
constexpr int most_corrections = 1000, widest_margin = 32;
/// The share of each value that its last correction may be. It is a thousandth of the tightest tolerance.
constexpr double last_share = 0x1p-40;

/// A link is drawn as up to so many strands, each with its part of the rate.
constexpr uint32_t most_strands = 2;

class IncompleteElimination {
 public:
  IncompleteElimination(const SubstanceRule& rule, uint64_t state, const LinkedEquations& equations)
      : equations_(equations), removals_(equations.removals), waiting_(removals_.size()) {
    for (const auto [earlier, later, rate] : equations.links)
      add_link(earlier, later, rate, most_strands, new_number());
    for (uint32_t own = 0; own < removals_.size(); ++own) {
      eliminate(own, merged_links(own));
      if (!(rows_.back().pivot >= least_pivot)) rule.fail_as_out_of_range(state);
      if (branch_of_.size() > UINT32_MAX) rule.fail_as_too_large(state);
    }
    waiting_ = decltype(waiting_)();
  }

  /// Corrections with momentum, which weighs all places alike. Conjugate gradients would not see a faint one.
  std::optional<std::vector<double>> solve(int margin) {
    const double high = std::sqrt(most_response * margin), low = std::sqrt(least_response / margin);
    const double fading = (high - low) / (high + low);
    const double stride = 4 / ((high + low) * (high + low)), momentum = fading * fading;
    std::vector<double> values = correction_of(std::vector<double>(rows_.size())), moves(rows_.size());
    const double first_largest = std::ranges::max(values);
    for (int left = most_corrections * margin; left-- > 0;) {
      const std::vector<double> correction = correction_of(values);
      // A trace beside far larger values may never settle, for their rounding error. In the end it need not.
      const double negligible =
          (left > 0 ? SubstanceRule::faintest_trace / 1024 : last_share) * std::ranges::max(values);
      bool is_solved = true;
      for (size_t i = 0; i < values.size(); ++i) {
        if (!(std::abs(correction[i]) <= 0x1p16 * first_largest)) return std::nullopt;
        moves[i] = momentum * moves[i] + stride * correction[i];
        values[i] += moves[i];
        is_solved &=
            std::max(std::abs(correction[i]), std::abs(moves[i])) <= last_share * values[i] + negligible;
      }
      if (is_solved) return values;
    }
    return std::nullopt;
  }

 private:
  /// A link of a voxel that is not eliminated yet. Several may lead to the same later one.
  struct Waiting {
    uint32_t later = 0, number = 0;
    double rate = 0;
    uint32_t strands = 0;
  };
  /// All of an eliminated voxel's links to one later voxel.
  struct Branch {
    uint32_t later = 0;
    uint32_t stronger = 0;  ///< the branch to whose voxel it was linked
    double share = 0;       ///< of the rates of all the voxel's branches
  };
  struct Row {
    uint32_t first = 0, end = 0;  ///< its branches, the weakest first
    double pivot = 0;
    double passed = 0, removed = 0;  ///< the shares of the pivot that are links and removal
  };

  uint32_t new_number() {
    branch_of_.push_back(0);
    return static_cast<uint32_t>(branch_of_.size() - 1);
  }

  void add_link(uint32_t one, uint32_t other, double rate, uint32_t strands, uint32_t number) {
    if (rate > 0) waiting_[std::min(one, other)].push_back({std::max(one, other), number, rate, strands});
  }

  /// One for each later voxel, the weakest first. They are to be the next branches.
  std::vector<Waiting> merged_links(uint32_t own) {
    std::vector<Waiting> links = std::exchange(waiting_[own], {}), merged;
    std::ranges::stable_sort(links, {}, &Waiting::later);
    for (uint32_t i = 0; i < links.size(); ++i) {
      if (merged.empty() || merged.back().later != links[i].later) merged.push_back({links[i].later, i});
      merged.back().rate += links[i].rate;
      merged.back().strands = std::min(merged.back().strands + links[i].strands, most_strands);
    }
    std::ranges::stable_sort(merged, {}, &Waiting::rate);
    for (size_t place = 0; place < merged.size(); ++place) {
      for (size_t i = merged[place].number; i < links.size() && links[i].later == merged[place].later; ++i)
        branch_of_[links[i].number] = static_cast<uint32_t>(branches_.size() + place);
    }
    return merged;
  }

  void eliminate(uint32_t own, const std::vector<Waiting>& links) {
    std::vector<double> onwards(links.size() + 1);  // the sum of the rates from each link on
    for (size_t i = links.size(); i-- > 0;) onwards[i] = onwards[i + 1] + links[i].rate;
    const double pivot = removals_[own] + onwards[0], removed = removals_[own] / pivot;
    const auto first = static_cast<uint32_t>(branches_.size());
    Random dice({own, 0}, 0);
    for (uint32_t i = 0; i < links.size(); ++i) {
      const double rate = links[i].rate / links[i].strands * (onwards[i + 1] / pivot);
      uint32_t stronger = i;
      for (uint32_t strand = links[i].strands; strand-- > 0;) {
        const double drawn = (strand + dice.uniform()) / links[i].strands * onwards[i + 1];
        while (stronger + 1 < links.size() && onwards[stronger + 1] >= drawn) ++stronger;
        add_link(links[i].later, links[stronger].later, rate, 1, strand == 0 ? new_number() : 0);
      }
      branches_.push_back({links[i].later, first + stronger, links[i].rate / onwards[0]});
      removals_[links[i].later] += links[i].rate * removed;
    }
    rows_.push_back({first, static_cast<uint32_t>(branches_.size()), pivot, onwards[0] / pivot, removed});
  }

  std::vector<double> correction_of(const std::vector<double>& values) {
    // What flows into each voxel from outside the grid, until that becomes its correction.
    std::vector<double> own(values.size());
    for (size_t i = 0; i < own.size(); ++i) own[i] = equations_.gains[i] - equations_.removals[i] * values[i];
    inflows_.assign(branches_.size(), 0);
    const uint32_t* next_link = branch_of_.data() + 1;
    for (const auto [earlier, later, rate] : equations_.links)
      inflows_[*next_link++] += rate * (values[later] - values[earlier]);
    for (size_t i = 0; i < rows_.size(); ++i) {
      const Row& row = rows_[i];
      double inflow = 0;
      for (uint32_t at = row.first; at < row.end; ++at) {
        inflow += inflows_[at];
        own[branches_[at].later] += branches_[at].share * (row.passed * own[i]) - row.removed * inflows_[at];
      }
      for (uint32_t at = row.first; at < row.end; ++at) {
        const Branch& branch = branches_[at];
        const double flow = branch.share * inflow - inflows_[at];  // from the stronger's voxel to this one's
        inflows_[branch.stronger] -= flow;
        inflows_[*next_link++] +=
            row.passed * (branch.later < branches_[branch.stronger].later ? flow : -flow);
      }
      own[i] = (own[i] + inflow) / row.pivot;
    }
    for (size_t i = rows_.size(); i-- > 0;) {
      double mean = 0;
      for (uint32_t at = rows_[i].first; at < rows_[i].end; ++at)
        mean += branches_[at].share * own[branches_[at].later];
      own[i] += rows_[i].passed * mean;
    }
    return own;
  }

  const LinkedEquations& equations_;
  std::vector<double> removals_;
  std::vector<std::vector<Waiting>> waiting_;
  std::vector<Row> rows_;
  std::vector<Branch> branches_{1};  ///< the first is no voxel's
  /// By a link's number: the given links from 1 on, and then the one strand of each branch that carries its
  /// flow.
  std::vector<uint32_t> branch_of_{0};
  std::vector<double> inflows_;  ///< along each branch, into the eliminated voxel
};

}  // namespace

std::vector<double> solve_by_incomplete_elimination(const SubstanceRule& rule, uint64_t state,
                                                    const LinkedEquations& equations) {
  IncompleteElimination elimination(rule, state, equations);
  for (int margin = 1; margin <= widest_margin; margin *= 2) {
    if (std::optional<std::vector<double>> values = elimination.solve(margin)) return *std::move(values);
  }
  rule.fail_as_unsolved(state, true);
}

}  // namespace halo
