#include "balance/cuts.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace halo {
namespace {

constexpr double trace = 1e-6;     // of a profile's total
constexpr double thinnest = 1e-6;  // of the box that is cut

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

}  // namespace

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

Claim sum_of(std::span<const Claim> claims) {
  Claim sum;
  for (const Claim& claim : claims) {
    sum.weight += claim.weight;
    sum.most_bytes += claim.most_bytes;
  }
  return sum;
}

double fit_memory(double cut, const Profile& bytes, const Claim& lower, const Claim& upper) {
  const double room = lower.most_bytes + upper.most_bytes;
  if (bytes.total() > room) return bytes.place_of(bytes.total() * lower.most_bytes / room);
  return std::min(std::max(cut, bytes.place_of(bytes.total() - upper.most_bytes)),
                  bytes.place_of(lower.most_bytes));
}

BoxTree::Index split(BoxTree& tree, BoxTree::Index leaf, size_t axis, double cut, Loads& lower,
                     Loads& upper) {
  const double low = tree[leaf].box.low[axis], high = tree[leaf].box.high[axis];
  cut = std::clamp(cut, std::lerp(low, high, thinnest), std::lerp(low, high, 1 - thinnest));
  if (!(low < cut && cut < high)) return 0;
  const BoxTree::Index first = tree.split(leaf, axis, cut);
  for (Load& load : lower) {
    if (load.box.high[axis] > cut) upper.push_back(load.clipped(tree[first + 1].box));
    if (load.box.high[axis] > cut) load = load.clipped(tree[first].box);
  }
  std::erase_if(lower, [](const Load& load) { return load.box.empty(); });
  return first;
}

void bisect(BoxTree& tree, BoxTree::Index leaf, Loads loads, std::span<Claim> claims) {
  tree.set(leaf, claims.front().node);
  if (claims.size() == 1) return;
  const Box box = tree[leaf].box;
  const size_t axis = longest_extent(box, loads);
  std::ranges::stable_sort(claims, {}, [&](const Claim& claim) { return claim.home[axis]; });
  const std::span<Claim> below = claims.first(claims.size() / 2), above = claims.subspan(below.size());
  const Claim lower = sum_of(below), upper = sum_of(above);

  const Profile work(box, axis, loads, &Load::work);
  const double even = work.place_of(work.total() * lower.weight / (lower.weight + upper.weight));
  const double cut = fit_memory(even, Profile(box, axis, loads, &Load::bytes), lower, upper);
  Loads upper_loads;
  const BoxTree::Index first = split(tree, leaf, axis, cut, loads, upper_loads);
  if (first == 0) return;
  bisect(tree, first, std::move(loads), below);
  bisect(tree, first + 1, std::move(upper_loads), above);
}

}  // namespace halo
