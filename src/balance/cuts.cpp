#include "balance/cuts.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>

namespace halo {
namespace {

constexpr double trace = 1e-6;     // of a profile's total
constexpr double thinnest = 1e-6;  // of the box that is cut
/// However small the tolerance, a cut stays where it is if that is wrong by less of the work on one side.
constexpr double usual_rounding = 1e-4;

/// How much of one amount lies below each place on one axis of a box.
class Profile {
 public:
  /// The loads must lie in the box. A trace is spread over all of it, so that empty space is shared too.
  Profile(const Box& box, size_t axis, const Loads& loads, double Load::*amount);

  double total() const { return total_; }
  double below(double place) const;
  /// The inverse of below(), kept within the box.
  double place_of(double amount) const;

 private:
  /// Where the amount in each unit of length changes, and by how much.
  struct Edge {
    double place = 0, change = 0;
  };

  double low_, high_, background_, total_;
  std::vector<Edge> edges_;  ///< in no order: sorting them would be most of the coordinator's work
};

Profile::Profile(const Box& box, size_t axis, const Loads& loads, double Load::*amount)
    : low_(box.low[axis]), high_(box.high[axis]) {
  const double side = high_ - low_, sum = halo::total(loads, amount);
  background_ = std::max(trace * sum, 1e-30) / side;
  total_ = sum + background_ * side;
  edges_.reserve(2 * loads.size());
  for (const Load& load : loads) {
    // A sliver would drown the others' slopes in rounding errors.
    const double width = std::max(load.box.size()[axis], thinnest * side);
    const double low = std::min(load.box.low[axis], high_ - width);
    edges_.push_back({low, load.*amount / width});
    edges_.push_back({low + width, -(load.*amount) / width});
  }
}

double Profile::below(double place) const {
  double sum = background_ * (place - low_);
  for (const Edge& edge : edges_) sum += edge.change * std::max(place - edge.place, 0.0);
  return sum;
}

// Narrows the range at one edge after another, and keeps only the edges within it.
double Profile::place_of(double amount) const {
  if (!(amount > 0)) return low_;
  if (amount >= total_) return high_;
  double low = low_, high = high_, below_low = 0, slope = background_;
  for (std::vector<Edge> edges = edges_; !edges.empty();) {
    const double pivot = edges[edges.size() / 2].place;
    double below_pivot = below_low + slope * (pivot - low), change = 0;
    for (const Edge& edge : edges) {
      below_pivot += edge.change * std::max(pivot - edge.place, 0.0);
      change += edge.place <= pivot ? edge.change : 0;
    }
    if (below_pivot < amount) {
      low = pivot;
      below_low = below_pivot;
      slope += change;
      std::erase_if(edges, [&](const Edge& edge) { return edge.place <= pivot; });
    } else {
      high = pivot;
      std::erase_if(edges, [&](const Edge& edge) { return edge.place >= pivot; });
    }
  }
  return std::min(low + (amount - below_low) / std::max(slope, background_), high);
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
  Shifter(const BoxTree& old, const Claims& claims, double tolerance, double rounding)
      : old_(old),
        claims_(claims),
        tolerance_(tolerance),
        rounding_(rounding),
        groups_(claims.begin(), claims.end()),
        tree_(old[BoxTree::root].box) {
    for (size_t index = groups_.size(); index-- > 0;) {
      if (!old[index].leaf()) (groups_[index] = groups_[old[index].lower]) += groups_[old[index].lower + 1];
    }
  }

  BoxTree shifted(Loads loads) && {
    work_per_weight_ = total(loads, &Load::work) / groups_[BoxTree::root].weight;
    shift(BoxTree::root, BoxTree::root, std::move(loads));
    return std::move(tree_);
  }

 private:
  /// A large group gets little of the tolerance, and leaves the rest to the cuts within it.
  double most_work(const Group& group) const {
    const double depth = 1 - std::log(group.count) / std::log(groups_[BoxTree::root].count);
    return group.weight * work_per_weight_ * (1 + rounding_ + depth * tolerance_);
  }

  /// Splits a leaf, and the loads with it. Returns the lower leaf, or 0 if the leaf is too thin to cut.
  BoxTree::Index split(BoxTree::Index leaf, size_t axis, double old_cut, const Group& lower,
                       const Group& upper, Loads& loads, Loads& upper_loads) {
    const Box box = tree_[leaf].box;
    const Profile work(box, axis, loads, &Load::work), bytes(box, axis, loads, &Load::bytes);
    const double wanted = work.total() * lower.weight / (lower.weight + upper.weight);
    double cut = 0;
    if (box.low[axis] < old_cut && old_cut < box.high[axis]) {
      const double now = work.below(old_cut);
      const double kept = std::clamp(now, std::min(wanted, work.total() - most_work(upper)),
                                     std::max(wanted, most_work(lower)));
      cut = kept == now ? old_cut : work.place_of(kept);
    } else {
      cut = work.place_of(wanted);
    }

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
  double tolerance_, rounding_, work_per_weight_ = 0;
  std::vector<Group> groups_;  // of the nodes in each old branch
  BoxTree tree_;
};

}  // namespace

Layout shift_cuts(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads,
                  double tolerance) {
  return {Shifter(old, claims, tolerance, usual_rounding).shifted(loads), nodes};
}

Layout shift_cuts_exactly(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads) {
  return {Shifter(old, claims, 0, 0).shifted(loads), nodes};
}

Layout cut_afresh(const BoxTree& old, uint32_t nodes, const Claims& claims, const Loads& loads) {
  Claims all(1);
  for (std::vector<BoxTree::Index> open{BoxTree::root}; !open.empty();) {
    const BoxTree::Index index = open.back();
    open.pop_back();
    if (!old[index].leaf()) open.insert(open.end(), {old[index].lower + 1, old[index].lower});
    all[0].insert(all[0].end(), claims[index].begin(), claims[index].end());
  }
  return shift_cuts(BoxTree(old[BoxTree::root].box), nodes, all, loads);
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
