#include "balance/cuts.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>

namespace halo {
namespace {

constexpr double trace = 1e-6;     // of a profile's total
constexpr double thinnest = 1e-6;  // of the box that is cut
/// A cut between two nodes stays where it is if that is wrong by less of their work. Between more, by less
/// still.
constexpr double tolerance = 0.004;

/// How much of one amount lies below each place on one axis of a box.
class Profile {
 public:
  /// The loads must lie in the box. A trace is spread over all of it, so that empty space is shared too.
  Profile(const Box& box, size_t axis, const Loads& loads, double Load::*amount);

  double total() const { return below_.back(); }
  double below(double place) const { return interpolate(places_, below_, place); }
  /// The inverse of below(), kept within the box.
  double place_of(double amount) const { return interpolate(below_, places_, amount); }

 private:
  static double interpolate(const std::vector<double>& from, const std::vector<double>& to, double at);

  std::vector<double> places_, below_;
};

Profile::Profile(const Box& box, size_t axis, const Loads& loads, double Load::*amount) {
  const double side = box.size()[axis];
  const double background = std::max(trace * halo::total(loads, amount), 1e-30) / side;
  std::vector<std::pair<double, double>> slope_changes{{box.high[axis], 0}};
  for (const Load& load : loads) {
    // A sliver would drown the others' slopes in rounding errors.
    const double width = std::max(load.box.size()[axis], thinnest * side);
    const double low = std::min(load.box.low[axis], box.high[axis] - width);
    slope_changes.emplace_back(low, load.*amount / width);
    slope_changes.emplace_back(low + width, -(load.*amount) / width);
  }
  std::ranges::sort(slope_changes);
  places_ = {box.low[axis]};
  below_ = {0};
  double slope = 0;
  for (const auto& [place, change] : slope_changes) {
    if (place > places_.back()) {
      below_.push_back(below_.back() + (std::max(slope, 0.0) + background) * (place - places_.back()));
      places_.push_back(place);
    }
    slope += change;
  }
}

double Profile::interpolate(const std::vector<double>& from, const std::vector<double>& to, double at) {
  if (!(at > from.front())) return to.front();
  if (at >= from.back()) return to.back();
  const size_t next = std::ranges::upper_bound(from, at) - from.begin();
  return std::lerp(to[next - 1], to[next], (at - from[next - 1]) / (from[next] - from[next - 1]));
}

size_t longest_extent(const Box& box, const Loads& loads) {
  Vec3 sum, squares;
  double weights = 0;
  const auto add = [&](const Box& part, double weight) {
    weights += weight;
    for (size_t axis = 0; axis < 3; ++axis) {
      const double centre = part.centre()[axis] - box.low[axis], side = part.size()[axis];
      sum[axis] += weight * centre;
      squares[axis] += weight * (centre * centre + side * side / 12);
    }
  };
  for (const Load& load : loads) add(load.box, load.work);
  if (weights <= 0) add(box, 1);
  const auto variance = [&](size_t axis) { return squares[axis] - sum[axis] * sum[axis] / weights; };
  return std::ranges::max(std::array<size_t, 3>{0, 1, 2}, {}, variance);
}

/// Some nodes together.
struct Group {
  size_t count = 0;
  double weight = 0, most_bytes = 0;

  explicit Group(std::span<const Claim> claims = {}) {
    for (const Claim& claim : claims) *this += Group(claim);
  }
  explicit Group(const Claim& claim) : count(1), weight(claim.weight), most_bytes(claim.most_bytes) {}
  Group& operator+=(const Group& other) {
    count += other.count;
    weight += other.weight;
    most_bytes += other.most_bytes;
    return *this;
  }
};

class Shifter {
 public:
  Shifter(const BoxTree& old, const Claims& claims)
      : old_(old), claims_(claims), groups_(claims.begin(), claims.end()), tree_(old[BoxTree::root].box) {
    for (size_t index = groups_.size(); index-- > 0;) {
      if (!old[index].leaf()) (groups_[index] = groups_[old[index].lower]) += groups_[old[index].lower + 1];
    }
  }

  BoxTree shifted(Loads loads) && {
    shift(BoxTree::root, BoxTree::root, std::move(loads));
    return std::move(tree_);
  }

 private:
  /// Splits a leaf, and the loads with it. Returns the lower leaf, or 0 if the leaf is too thin to cut.
  BoxTree::Index split(BoxTree::Index leaf, size_t axis, double old_cut, const Group& lower,
                       const Group& upper, Loads& loads, Loads& upper_loads) {
    const Box box = tree_[leaf].box;
    const Profile work(box, axis, loads, &Load::work), bytes(box, axis, loads, &Load::bytes);
    const double wanted = work.total() * lower.weight / (lower.weight + upper.weight);
    const double leeway =
        tolerance * work.total() / std::sqrt(static_cast<double>(lower.count + upper.count));
    const bool stays = box.low[axis] < old_cut && old_cut < box.high[axis] &&
                       std::abs(work.below(old_cut) - wanted) < leeway;
    double cut = stays ? old_cut : work.place_of(wanted);

    if (const double room = lower.most_bytes + upper.most_bytes; bytes.total() > room) {
      cut = bytes.place_of(bytes.total() * lower.most_bytes / room);
    } else {
      cut = std::min(std::max(cut, bytes.place_of(bytes.total() - upper.most_bytes)),
                     bytes.place_of(lower.most_bytes));
    }
    const double low = box.low[axis], high = box.high[axis];
    if (cut != old_cut)
      cut = std::clamp(cut, std::lerp(low, high, thinnest), std::lerp(low, high, 1 - thinnest));
    if (!(low < cut && cut < high)) return 0;

    const BoxTree::Index first = tree_.split(leaf, axis, cut);
    for (Load& load : loads) {
      if (load.box.high[axis] <= cut) continue;
      upper_loads.push_back(load.clipped(tree_[first + 1].box));
      load = load.clipped(tree_[first].box);
    }
    std::erase_if(loads, [](const Load& load) { return load.box.empty(); });
    return first;
  }

  /// Halves a leaf again and again across the load's longest extent.
  void bisect(BoxTree::Index leaf, Loads loads, std::span<const Claim> claims) {
    tree_.set(leaf, claims.front().node);
    if (claims.size() == 1) return;
    const std::span<const Claim> below = claims.first(claims.size() / 2),
                                 above = claims.subspan(below.size());
    Loads upper_loads;
    const BoxTree::Index first = split(leaf, longest_extent(tree_[leaf].box, loads), NAN, Group(below),
                                       Group(above), loads, upper_loads);
    if (first == 0) return;
    bisect(first, std::move(loads), below);
    bisect(first + 1, std::move(upper_loads), above);
  }

  void shift(BoxTree::Index index, BoxTree::Index leaf, Loads loads) {
    const BoxTree::Branch& old = old_[index];
    if (old.leaf()) return bisect(leaf, std::move(loads), claims_[index]);
    const Group &lower = groups_[old.lower], &upper = groups_[old.lower + 1];
    Loads upper_loads;
    const BoxTree::Index first = lower.count == 0 || upper.count == 0
                                     ? 0
                                     : split(leaf, old.axis, old.cut, lower, upper, loads, upper_loads);
    if (first == 0) return shift(old.lower + (lower.count == 0 ? 1 : 0), leaf, std::move(loads));
    shift(old.lower, first, std::move(loads));
    shift(old.lower + 1, first + 1, std::move(upper_loads));
  }

  const BoxTree& old_;
  const Claims& claims_;
  std::vector<Group> groups_;  // of the nodes in each old branch
  BoxTree tree_;
};

}  // namespace

Layout shift_cuts(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads) {
  return {Shifter(old, claims).shifted(loads), nodes};
}

void seat_newcomers(const BoxTree& old, const Loads& loads, std::span<const Claim> newcomers,
                    Claims& claims) {
  if (newcomers.empty()) return;
  std::vector<double> work(claims.size());
  for (const Load& load : loads) work[&old.leaf_at(load.box.centre()) - old.branches().data()] += load.work;
  std::priority_queue<std::pair<double, size_t>> busiest;
  const auto offer = [&](size_t leaf) {
    const Group group(claims[leaf]);
    busiest.emplace(group.count == 0 ? INFINITY : (work[leaf] + trace) / static_cast<double>(group.count),
                    leaf);
  };
  for (size_t leaf = 0; leaf < claims.size(); ++leaf) {
    if (old[leaf].leaf()) offer(leaf);
  }
  for (const Claim& newcomer : newcomers) {
    const size_t leaf = busiest.top().second;
    busiest.pop();
    claims[leaf].push_back(newcomer);
    offer(leaf);
  }
}

}  // namespace halo
