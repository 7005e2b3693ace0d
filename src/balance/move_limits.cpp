#include "balance/move_limits.hpp"

#include <algorithm>
#include <cmath>

#include "space/layout_path.hpp"

namespace halo {
namespace {

/// Of the time spent stepping.
constexpr double share_for_moves = 0.5;
/// To relieve one node, a tree of cuts has the busiest carry up to so many times what must go.
constexpr double carried_per_byte_shed = 8;
constexpr double copies_in_transit = 2;
/// An incremental rebalancing is looked at in so many places at most.
constexpr uint64_t most_samples = 16;

bool fits(std::span<const Capacity> nodes, const Layout& from, const Layout& to, uint64_t steps,
          const MoveWindow& window) {
  const std::vector<Load> before = loads_by_node(from, window.first);
  const auto parts = static_cast<double>(std::min(steps, most_samples));
  Layout last = from;
  for (double part = 1; part <= parts; ++part) {
    Layout next = part == parts ? to : between(from, to, part / parts);
    const std::vector<double> carried = bytes_carried(last, next, window.first);
    const std::vector<Load> early = loads_by_node(next, window.first),
                            late = loads_by_node(next, window.last);
    const double steps_each = static_cast<double>(steps) / parts;
    for (size_t node = 0; node < nodes.size(); ++node) {
      const double held = std::lerp(early[node].bytes, late[node].bytes,
                                    part * steps_each / static_cast<double>(window.steps));
      // A node that is too full already may get a little fuller on its way to less.
      const auto memory = static_cast<double>(nodes[node].memory_bytes);
      if (carried[node] > 0 && held + copies_in_transit * carried[node] / steps_each >
                                   std::max(memory, before[node].bytes + 0.02 * memory))
        return false;
    }
    last = std::move(next);
  }
  return true;
}

}  // namespace

std::optional<uint64_t> steps_to_fit(std::span<const Capacity> nodes, const Layout& from, const Layout& to,
                                     uint64_t steps, const MoveWindow& window) {
  const uint64_t longest = same_shape(from, to) ? window.steps : 1;
  steps = std::clamp<uint64_t>(steps, 1, longest);
  for (uint64_t slower = steps;; slower = std::min(2 * slower, longest)) {
    if (fits(nodes, from, to, slower, window)) return slower;
    if (slower == longest) break;
  }
  // Half way between two layouts that fit may be one that does not, and growth does not wait.
  for (uint64_t faster = steps / 2; faster > 0; faster /= 2) {
    if (fits(nodes, from, to, faster, window)) return faster;
  }
  return std::nullopt;
}

bool last_step_fits(std::span<const Capacity> nodes, const Move& move, const MoveWindow& window) {
  return !move.then || fits(nodes, move.layout, *move.then, 1, {window.last, window.last});
}

double most_bytes_carried(const Layout& from, const Move& move, const Loads& loads) {
  return std::ranges::max(bytes_carried(from, move.layout, loads)) +
         (move.then ? std::ranges::max(bytes_carried(move.layout, *move.then, loads)) : 0);
}

void MoveLimits::note(double stepping_seconds, double growth_seconds) {
  const double paid = share_for_moves * stepping_seconds + carried_per_byte_shed * growth_seconds;
  debt_seconds_ = std::max(0.0, debt_seconds_ - paid);
}

bool MoveLimits::allows_a_move(bool for_memory, double seconds_per_byte) const {
  const auto smallest =
      static_cast<double>(std::ranges::min(nodes_, {}, &Capacity::memory_bytes).memory_bytes);
  return debt_seconds_ <= (for_memory ? 2 * smallest * seconds_per_byte : 0);
}

bool MoveLimits::admit(const Layout& from, const Move& move, const MoveWindow& window, bool for_memory,
                       double seconds_per_byte) {
  if (!allows_a_move(for_memory, seconds_per_byte) || !fits(nodes_, from, move.layout, move.steps, window) ||
      !last_step_fits(nodes_, move, window))
    return false;
  debt_seconds_ += seconds_per_byte * most_bytes_carried(from, move, window.first);
  return true;
}

}  // namespace halo
