#include "balance/resize.hpp"

#include <algorithm>
#include <cmath>

#include "space/layout_path.hpp"

namespace halo {
namespace {

// journal/joining-and-draining.md has the reasons for these.

/// Of a step's time, for the node that carries most.
constexpr double share_for_carrying = 0.25;
/// A price that is guessed too low must not hand a whole region over at once.
constexpr double least_steps_for_a_region = 16;
constexpr uint64_t most_steps_in_a_leg = 16;
/// Where steps are so short that this would not do, each carries more.
constexpr double most_steps = 512;
/// So many legs may be shortened to fit in memory, and so many in a row may not fit at all.
constexpr uint32_t most_shortened_legs = 64, most_refusals = 4;
constexpr int most_halvings = 6;
/// Of the mean node's share.
constexpr double sliver = 1e-4;

/// Copies a tree without the leaves of some nodes. Every other cut stays where it is.
class Pruner {
 public:
  Pruner(const BoxTree& old, const std::vector<bool>& leaving) : old_(old), stays_(old.branches().size()) {
    for (size_t index = stays_.size(); index-- > 0;) {
      const BoxTree::Branch& branch = old[index];
      stays_[index] =
          branch.leaf() ? !leaving[branch.value] : stays_[branch.lower] || stays_[branch.lower + 1];
    }
  }

  bool leaves_any() const { return stays_[BoxTree::root]; }

  void copy(BoxTree::Index index, BoxTree& tree, BoxTree::Index leaf) const {
    const BoxTree::Branch& branch = old_[index];
    if (branch.leaf()) return tree.set(leaf, branch.value);
    if (!stays_[branch.lower]) return copy(branch.lower + 1, tree, leaf);
    if (!stays_[branch.lower + 1]) return copy(branch.lower, tree, leaf);
    const BoxTree::Index lower = tree.split(leaf, branch.axis, branch.cut);
    copy(branch.lower, tree, lower);
    copy(branch.lower + 1, tree, lower + 1);
  }

 private:
  const BoxTree& old_;
  std::vector<bool> stays_;  ///< for each branch: whether any of its nodes does
};

double steps_for(const Layout& from, const Layout& to, const Outlook& outlook) {
  const Loads& loads = outlook.window.first;
  const double bytes = std::ranges::max(bytes_carried(from, to, loads));
  const double region_bytes = total(loads, &Load::bytes) / static_cast<double>(from.nodes);
  const double seconds = share_for_carrying * step_seconds(outlook.nodes, from, loads);
  const double least_steps = least_steps_for_a_region * std::min(1.0, bytes / (region_bytes + 1));
  return std::clamp(bytes * outlook.seconds_per_byte / (seconds + 1e-9), std::max(least_steps, 1.0),
                    most_steps);
}

}  // namespace

std::optional<Move> Resize::next(const Layout& planned, const Outlook& outlook) {
  if (done_) return std::nullopt;
  if (!std::exchange(seated_, true)) {
    if (std::optional<Move> move = seat(planned, outlook.window.first)) return move;
  }
  std::optional<Move> move = leg(planned, target(planned, outlook), outlook);
  refusals_ = move ? 0 : refusals_ + 1;
  // The balancer can do the rest for a node that has joined.
  done_ |= is_stuck() && std::ranges::count(leaving_, true) == 0;
  return move;
}

bool Resize::is_stuck() const {
  return !done_ && (refusals_ >= most_refusals || shortened_legs_ >= most_shortened_legs);
}

std::optional<Move> Resize::seat(const Layout& planned, const Loads& loads) const {
  std::vector<NodeIndex> newcomers, draining_nodes;
  for (NodeIndex node = 0; const Box& region : planned.regions()) {
    if (region.empty() && !leaving_[node]) newcomers.push_back(node);
    if (!region.empty() && leaving_[node]) draining_nodes.push_back(node);
    ++node;
  }
  if (newcomers.empty()) return std::nullopt;
  return Move{with_slivers(planned, loads, newcomers, draining_nodes)};
}

Layout Resize::target(const Layout& planned, const Outlook& outlook) const {
  const double mean_bytes = total(outlook.later, &Load::bytes) / static_cast<double>(planned.nodes);
  std::vector<Capacity> nodes(outlook.nodes.begin(), outlook.nodes.end());
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (!leaving_[node]) continue;
    nodes[node].speed *= sliver;
    nodes[node].memory_bytes = static_cast<uint64_t>(sliver * mean_bytes);
  }
  return shift_cuts_exactly(planned.tree, planned.nodes, even_claims(nodes, planned, outlook.later),
                            outlook.later);
}

std::optional<Move> Resize::leg(const Layout& planned, const Layout& target, const Outlook& outlook) {
  // A box that gets too thin to cut changes the shape, and then there is no way between the two.
  const bool is_incremental = same_shape(planned, target);
  const auto longest = static_cast<double>(std::min(outlook.window.steps, most_steps_in_a_leg));
  // The pace is set once. Each load report has a slightly different target, which would otherwise be chased
  // for ever.
  if (!steps_left_) steps_left_ = steps_for(planned, target, outlook);
  const double steps = hurried_ ? std::min(*steps_left_, least_steps_for_a_region) : *steps_left_;
  const double most_fill = std::max(1.0, fullest(outlook.nodes, planned, outlook.window.first));
  double share = is_incremental ? std::min(longest / steps, 1.0) : 1;
  for (int halvings = 0; halvings <= (is_incremental ? most_halvings : 0); ++halvings, share /= 2) {
    Move move{share == 1 ? target : between(planned, target, share)};
    const auto wanted_steps = static_cast<uint64_t>(std::ceil(std::min(steps, longest)));
    const auto fitting = steps_to_fit(outlook.nodes, planned, move.layout, wanted_steps, outlook.window);
    // That lets a full node get a little fuller, which must not add up over the legs.
    if (!fitting || fullest(outlook.nodes, move.layout, outlook.window.first) > most_fill) continue;
    move.steps = *fitting;
    shortened_legs_ += halvings > 0 ? 1 : 0;
    steps_left_ = std::max(1.0, (1 - share) * steps);
    if (share < 1) return move;
    const std::optional<Layout> last = without_draining_nodes(move.layout);
    done_ = last.has_value();
    shortened_legs_ += done_ ? 0 : 1;
    if (last && !same_shape(move.layout, *last)) move.then = last;
    return move;
  }
  return std::nullopt;
}

/// Nothing if only they have space.
std::optional<Layout> Resize::without_draining_nodes(const Layout& layout) const {
  const Pruner pruner(layout.tree, leaving_);
  if (!pruner.leaves_any()) return std::nullopt;
  Layout pruned{BoxTree(layout.tree[BoxTree::root].box), layout.nodes};
  pruner.copy(BoxTree::root, pruned.tree, BoxTree::root);
  return pruned;
}

}  // namespace halo
