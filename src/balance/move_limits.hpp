// What every move must keep to, whatever it is for: a bounded share of the time, and the nodes' memory.
//
// A move runs up a debt of the time that it takes, and stepping pays that off. No move begins while there is
// a debt, so moves take a third of the time at most, and one move more. A node that would otherwise overflow
// may run up a bounded debt, and may always carry away what grows in it.
//
// What a step hands over is held at both ends, in frames and again in the blocks that wait for it. A move is
// spread over enough steps for that to fit.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "balance/capacity.hpp"
#include "balance/loads.hpp"

namespace halo {

struct Move {
  Layout layout;
  uint64_t steps = 1;          ///< over which the cuts move there
  std::optional<Layout> then;  ///< of any shape, which is adopted in one more step

  const Layout& last() const { return then ? *then : layout; }
};

/// The loads when a move begins, and when it ends at the latest.
struct MoveWindow {
  Loads first, last;
  uint64_t steps = 1;
};

/// A number of steps, `steps` if that will do, in which `from` can become `to` with no node overflowing on
/// the way.
std::optional<uint64_t> steps_to_fit(std::span<const Capacity> nodes, const Layout& from, const Layout& to,
                                     uint64_t steps, const MoveWindow& window);

/// Whether the step to Move::then, if there is one, overflows no node.
bool last_step_fits(std::span<const Capacity> nodes, const Move& move, const MoveWindow& window);

/// What the busiest node carries, summed over the move's parts.
double most_bytes_carried(const Layout& from, const Move& move, const Loads& loads);

class MoveLimits {
 public:
  explicit MoveLimits(std::vector<Capacity> nodes) : nodes_(std::move(nodes)) {}

  /// Since the last call the nodes have stepped for so long, and a node that is short of memory has grown by
  /// bytes that it takes `growth_seconds` to send.
  void note(double stepping_seconds, double growth_seconds);
  bool allows_a_move(bool for_memory, double seconds_per_byte) const;

  /// Whether the move may be made. If so, it is charged for.
  bool admit(const Layout& from, const Move& move, const MoveWindow& window, bool for_memory,
             double seconds_per_byte);

 private:
  std::vector<Capacity> nodes_;
  double debt_seconds_ = 0;
};

}  // namespace halo
