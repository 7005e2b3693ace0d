// Gives space to nodes that have joined, and takes it from those that are leaving, while all go on stepping.
//
//   1. Each node that stays and has no region gets a sliver, in one step: of a leaving node's region, so
//      that only one cut need move, or else of a busy one.
//   2. The cuts move incrementally towards even shares, in which a leaving node has only a sliver. They go in
//      *legs* of a few steps, each planned from a fresh load report, and so slowly that no step takes much
//      longer.
//   3. The slivers of the leaving nodes go to their neighbours, in one step.
// No I/O, and no judgement of whether it pays: the balancer takes over when this is done.
#pragma once

#include <optional>
#include <vector>

#include "balance/proposals.hpp"

namespace halo {

class Resize {
 public:
  /// There is a flag for each node, and some node stays.
  explicit Resize(std::vector<bool> leaving) : leaving_(std::move(leaving)) {}

  const std::vector<bool>& leaving() const { return leaving_; }

  /// From now on space is handed over in as few steps as is safe, however long those take.
  void hurry() { hurried_ = true; }
  /// The next move after `planned`. Nothing if none would fit in the nodes' memory now.
  std::optional<Move> next(const Layout& planned, const Outlook& outlook);
  /// Whether the first leg has been given out.
  bool is_incremental() const { return steps_left_.has_value(); }
  /// Whether the last move has been given out.
  bool is_done() const { return done_; }
  /// Whether a node has space that it seems unable to give up.
  bool is_stuck() const;

 private:
  std::optional<Move> seat(const Layout& planned, const Loads& loads) const;
  Layout target(const Layout& planned, const Outlook& outlook) const;
  std::optional<Move> leg(const Layout& planned, const Layout& target, const Outlook& outlook);
  std::optional<Layout> without_draining_nodes(const Layout& layout) const;

  std::vector<bool> leaving_;
  bool seated_ = false, done_ = false, hurried_ = false;
  std::optional<double> steps_left_;  ///< of incremental rebalancing
  uint32_t shortened_legs_ = 0, refusals_ = 0;
};

}  // namespace halo
