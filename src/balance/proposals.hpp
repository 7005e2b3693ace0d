// Layouts that the balancer could move to, and what each would bring. None asks whether it is worth its
// price.
#pragma once

#include <optional>
#include <span>

#include "balance/cuts.hpp"
#include "balance/move_limits.hpp"

namespace halo {

/// Shares of a node's memory, by the forecast. One that would pass the second is brought back to the first.
inline constexpr double planned_fill = 0.75, crowded_fill = 0.85;

double memory_of(std::span<const Capacity> nodes);
/// The largest share of its memory that any node would use.
double fullest(std::span<const Capacity> nodes, const Layout& layout, const Loads& loads);
/// Of the slowest node.
double step_seconds(std::span<const Capacity> nodes, const Layout& layout, const Loads& loads);
/// If all nodes took equally long.
double even_seconds(std::span<const Capacity> nodes, const Loads& loads);

/// What is expected of the steps to come.
struct Outlook {
  std::span<const Capacity> nodes;
  MoveWindow window;
  Loads later;  ///< with the work well into a new layout's life, and the bytes of the window's end
  double radius = 0, seconds_per_byte = 0;
  double byte_steps = 0;  ///< from the load report to the forecast of those bytes
};

struct Proposal {
  Move move;
  bool for_memory = false;
  double bytes = 0;         ///< that the busiest node carries
  double fill = 0;          ///< of the fullest node's memory, afterwards
  double step_seconds = 0;  ///< without the move
  /// Seconds saved in each step, by more even times and by fewer ghosts.
  double balance_gain = 0, shape_gain = 0;
};

/// Each node claims what it can do, as far as its memory allows.
Claims even_claims(std::span<const Capacity> nodes, const Layout& planned, const Loads& loads);
/// Chooses the move's steps. Nothing if it would overfill a node.
std::optional<Proposal> assess(const Layout& planned, const Move& move, const Outlook& outlook);

/// The longest stride of the cuts towards balance that fits in memory on its way. A node may be left
/// `tolerance` over the mean. If a node is crowded, only a stride that relieves it will do.
std::optional<Proposal> propose_shift(const Layout& planned, const Outlook& outlook, double tolerance);
/// New cuts, which are reached in one step, if that fits in memory.
std::optional<Proposal> propose_new_cuts(const Layout& planned, const Outlook& outlook);
/// The layout with a sliver for each of the `newcomers`, which have no region. The first take theirs from the
/// `hosts`, one from each, and the rest from busy regions.
Layout with_slivers(const Layout& planned, const Loads& loads, std::span<const NodeIndex> newcomers,
                    std::span<const NodeIndex> hosts = {});
/// A sliver of a busy region for each node that has none, from which it can grow. Nothing if all have one.
std::optional<Proposal> propose_seats(const Layout& planned, const Outlook& outlook);

}  // namespace halo
