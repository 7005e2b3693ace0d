// Finds the nodes whose processors cost a run more than they give. Facts in, tests and sentences out: it has
// no clock and does no I/O.
//
// A node *looks* slow if it takes far longer for an agent than the median node, and the others lose more by
// waiting than it computes. That may be its region's cost, which is the balancer's business. So it and two
// ordinary nodes, the *controls*, then do the same fixed work at the same time: a *speed test*. Only a node
// that fails several in a row is sentenced. When its term is over it is tested again, and gets a region only
// if it passes. One whose link was the cause must first pass the test of slow_links.hpp.
// journal/slow-nodes.md has the figures.
#pragma once

#include <span>

#include "cluster/coordinator/suspects/suspect_table.hpp"

namespace halo {

class SlowNodes {
 public:
  struct Pace {
    std::string name;
    double threads = 1, agents = 0;
    double busy_seconds = 0, step_seconds = 0;  ///< of a recent step; 0 if the node does not step
    std::optional<double> test_seconds = {};    ///< nothing while it owes a speed test
    double stops_slowness = 1;  ///< from long stops, which its steps and its tests may both miss
    double round_trip_seconds = 0;

    double cost() const { return busy_seconds * threads / (agents + 1); }
  };
  struct Orders {
    std::vector<std::string> tests;             ///< these nodes are to begin one
    std::map<std::string, Duration> sentences;  ///< by node
  };

  explicit SlowNodes(SuspectTable& suspects) : suspects_(suspects) {}

  /// Call it often while an epoch runs, with every member.
  Orders review(std::span<const Pace> nodes, Duration now);

 private:
  /// A node is not tested again for a while, unless it comes to look much slower.
  struct Tested {
    double slowness = 0;
    Duration time{};
  };

  /// How many times slower the node makes a step by what no speed test shows.
  double unseen_slowness(const Pace& node) const;
  void choose_candidates(std::span<const Pace> nodes, Duration now);
  /// Returns false if a result is still to come.
  bool judge_tests(std::span<const Pace> nodes, Duration now, Orders& orders);

  SuspectTable& suspects_;
  std::vector<std::string> candidates_, controls_;  ///< of the tests that are under way; sorted
  int failed_tests_ = 0;                            ///< by each candidate
  std::map<std::string, Tested> tested_;
  /// The controls' time when each node was sentenced. They were waiting for it then, and are busy without it.
  std::map<std::string, double> seconds_to_match_;
  double harmless_round_trip_seconds_ = 1;
  Duration not_before_{};
};

}  // namespace halo
