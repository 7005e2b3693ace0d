#include "balance/first_layout.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>
#include <vector>

#include "balance/cuts.hpp"
#include "space/layout_path.hpp"

namespace halo {
namespace {

struct Share {
  NodeIndex node = 0;
  double weight = 1;  ///< above 0
};

double weight_of(std::span<const Share> shares) {
  return std::accumulate(shares.begin(), shares.end(), 0.0,
                         [](double sum, const Share& share) { return sum + share.weight; });
}

double uniform(std::mt19937_64& random) { return static_cast<double>(random() >> 11) * 0x1p-53; }

/// Cuts a box into slabs across its longest axis, those into columns, and those into boxes.
class SlabCutter {
 public:
  SlabCutter(BoxTree& tree, const Box& populated) : tree_(tree), populated_(populated) {
    const Vec3 size = populated.size();
    std::ranges::stable_sort(axes_, [&](size_t a, size_t b) { return size[a] > size[b]; });
  }

  void cut(BoxTree::Index leaf, std::span<const Share> shares, size_t level = 0) {
    if (shares.size() == 1) return tree_.set(leaf, shares.front().node);
    const Slabs slabs{shares, slab_count(level, shares.size()), level};
    cut_between(leaf, slabs, 0, slabs.count);
  }

 private:
  struct Slabs {
    std::span<const Share> shares;
    size_t count;
    size_t level;

    std::span<const Share> in(size_t first, size_t end) const {
      const size_t from = first * shares.size() / count;
      return shares.subspan(from, end * shares.size() / count - from);
    }
  };

  /// How many slabs make the boxes most like cubes, leaving out sides that are shorter than such a cube's.
  size_t slab_count(size_t level, size_t boxes) const {
    const Vec3 size = populated_.size();
    for (size_t last = 2; last > level; --last) {
      double volume = 1;
      for (size_t at = level; at <= last; ++at) volume *= size[axes_[at]];
      const double side = std::pow(volume / boxes, 1.0 / (last - level + 1));
      if (side > 0 && side <= size[axes_[last]]) {
        return std::clamp<size_t>(std::lround(size[axes_[level]] / side), 1, boxes);
      }
    }
    return boxes;
  }

  void cut_between(BoxTree::Index leaf, const Slabs& slabs, size_t first, size_t end) {
    if (end - first == 1) return cut(leaf, slabs.in(first, end), slabs.level + 1);
    const size_t axis = axes_[slabs.level];
    const size_t middle = (first + end) / 2;
    const double at = populated_.low[axis] +
                      populated_.size()[axis] * weight_of(slabs.in(0, middle)) / weight_of(slabs.shares);
    if (at <= tree_[leaf].box.low[axis]) return cut_between(leaf, slabs, middle, end);
    if (at >= tree_[leaf].box.high[axis]) return cut_between(leaf, slabs, first, middle);
    const BoxTree::Index lower = tree_.split(leaf, axis, at);
    cut_between(lower, slabs, first, middle);
    cut_between(lower + 1, slabs, middle, end);
  }

  BoxTree& tree_;
  Box populated_;
  std::array<size_t, 3> axes_{0, 1, 2};
};

/// `populated`, or the whole world if the former is too small to be worth cutting among `nodes`.
Box worth_cutting(const Domain& domain, const Box& populated, size_t nodes) {
  const Vec3 size = populated.size();
  double cells = 1;
  for (size_t axis = 0; axis < 3; ++axis) cells *= std::max(1.0, size[axis] / domain.radius());
  return cells >= static_cast<double>(nodes) ? populated : Box{{}, domain.size()};
}

/// The place on one axis of `box` below which a `share` of the loads' bytes lie, or of the box if they have
/// none. As in quickselect, the loads' faces narrow a range until none is inside it. The bytes are then even
/// over that range, however small a part of the box it is.
double place_of_share(const Box& box, size_t axis, const Loads& loads, double share) {
  struct Stretch {
    double low, high, bytes;
  };
  double low = box.low[axis], high = box.high[axis], wanted = share * total(loads, &Load::bytes);
  if (!(wanted > 0)) return std::lerp(low, high, share);
  std::vector<Stretch> stretches;
  stretches.reserve(loads.size());
  for (const Load& load : loads) stretches.push_back({load.box.low[axis], load.box.high[axis], load.bytes});
  const auto bytes_below = [&](double place) {
    double bytes = 0;
    for (const Stretch& one : stretches)
      bytes += one.bytes * std::clamp((place - one.low) / (one.high - one.low), 0.0, 1.0);
    return bytes;
  };
  const auto has_face_inside = [&](const Stretch& one) { return one.low > low || one.high < high; };
  while (true) {
    std::erase_if(stretches, [&](const Stretch& one) {
      if (one.high <= low) wanted -= one.bytes;
      return one.high <= low || one.low >= high;
    });
    auto pivot =
        std::find_if(stretches.begin() + std::ssize(stretches) / 2, stretches.end(), has_face_inside);
    if (pivot == stretches.end()) pivot = std::ranges::find_if(stretches, has_face_inside);
    if (pivot == stretches.end()) break;
    const double face = pivot->low > low ? pivot->low : pivot->high;
    (bytes_below(face) < wanted ? low : high) = face;
  }
  const double before = bytes_below(low), within = bytes_below(high) - before;
  const double place = within > 0 ? std::lerp(low, high, (wanted - before) / within) : high;
  return std::clamp(place, std::nextafter(low, high), high);
}

/// Whether a box has next to no extent on an axis. Its agents may then all be on its lower face.
bool is_flat(const Box& box, size_t axis, double radius) {
  return box.high[axis] <= std::nextafter(std::nextafter(box.low[axis], HUGE_VAL), HUGE_VAL) + 1e-8 * radius;
}

struct Cut {
  size_t axis = 0;
  double at = 0;
  double miss = 0;    ///< by how many bytes, if flat loads were in its way
  double spread = 0;  ///< the length of the middle half of the bytes
};

/// A cut with a `share` of the bytes below it. It goes to the better side of a flat layer in its way.
Cut cut_across(const Box& box, size_t axis, const Loads& loads, double share, double radius) {
  Cut cut{.axis = axis,
          .at = place_of_share(box, axis, loads, share),
          .spread = place_of_share(box, axis, loads, 0.75) - place_of_share(box, axis, loads, 0.25)};
  double before = cut.at, after = cut.at, layer_bytes = 0;
  for (const Load& load : loads) {
    if (!is_flat(load.box, axis, radius) || cut.at < load.box.low[axis] || cut.at > load.box.high[axis])
      continue;
    before = std::min(before, load.box.low[axis]);
    after = std::max(after, load.box.high[axis]);
    layer_bytes += load.bytes;
  }
  const double bytes = total(loads, &Load::bytes);
  if (layer_bytes <= bytes / 100) return cut;
  cut.miss = INFINITY;
  for (const double at : {after, before}) {
    Box below = box;
    below.high[axis] = at;
    const double miss = std::abs(total(loads, below).bytes - share * bytes);
    if (at <= box.low[axis] || at >= box.high[axis] || miss >= cut.miss) continue;
    cut.at = at;
    cut.miss = miss;
  }
  return cut;
}

/// Cuts a leaf in two again and again. Of the cuts that miss their share least, it takes the one across which
/// the middle half of the bytes is longest. A few strays do not change that axis.
void share_out_bytes(BoxTree& tree, BoxTree::Index leaf, const Loads& loads, std::span<const Share> shares,
                     double radius) {
  tree.set(leaf, shares.front().node);
  if (shares.size() == 1) return;
  const Box box = tree[leaf].box;
  const std::array halves{shares.first(shares.size() / 2), shares.subspan(shares.size() / 2)};
  std::array<Cut, 3> cuts;
  for (size_t axis = 0; axis < 3; ++axis)
    cuts[axis] = cut_across(box, axis, loads, weight_of(halves[0]) / weight_of(shares), radius);
  const Cut cut = std::ranges::min(cuts, {}, [](const Cut& one) { return std::pair(one.miss, -one.spread); });
  if (!(box.low[cut.axis] < cut.at && cut.at < box.high[cut.axis])) return;
  const BoxTree::Index lower = tree.split(leaf, cut.axis, cut.at);
  for (BoxTree::Index side = 0; side < 2; ++side) {
    Loads parts;
    for (const Load& load : loads) {
      if (const Load part = load.clipped(tree[lower + side].box); part.bytes > 0) parts.push_back(part);
    }
    share_out_bytes(tree, lower + side, parts, halves[side], radius);
  }
}

}  // namespace

Layout equal_boxes(const Domain& domain, uint32_t nodes) {
  return first_layout(domain, {{}, domain.size()}, std::vector<Capacity>(nodes));
}

Layout first_layout(const Domain& domain, const Box& populated, std::span<const Capacity> nodes) {
  std::vector<Share> shares;
  double mean_bytes = 0;
  for (const Capacity& node : nodes) mean_bytes += static_cast<double>(node.memory_bytes) / nodes.size();
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    // The state's size is not known yet, and a node that overflows would end the run.
    const double room = std::min(1.0, 1.25 * static_cast<double>(nodes[node].memory_bytes) / mean_bytes);
    shares.push_back({node, nodes[node].power() * room});
  }
  Layout layout{BoxTree(domain.box()), static_cast<uint32_t>(nodes.size())};
  SlabCutter(layout.tree, worth_cutting(domain, populated, nodes.size())).cut(BoxTree::root, shares);
  return layout;
}

Layout evenly_filled(const Domain& domain, Loads loads, std::span<const Capacity> nodes) {
  for (Load& load : loads) load.box = intersection(load.box, domain.box());
  std::erase_if(loads, [](const Load& load) { return load.box.empty(); });
  std::vector<Share> shares;
  for (NodeIndex node = 0; node < nodes.size(); ++node)
    shares.push_back({node, static_cast<double>(nodes[node].memory_bytes) + 1});
  Layout layout{BoxTree(domain.box()), static_cast<uint32_t>(nodes.size())};
  share_out_bytes(layout.tree, BoxTree::root, loads, shares, domain.radius());
  return layout;
}

Layout random_layout(const Domain& domain, uint32_t nodes, uint64_t seed) {
  std::mt19937_64 random(seed);
  Layout layout{BoxTree(domain.box()), nodes};
  std::vector<BoxTree::Index> leaves{BoxTree::root};
  const size_t regions = random() % 3 == 0 ? 1 + random() % nodes : nodes;
  for (size_t tries = 0; leaves.size() < regions && tries < 8 * regions; ++tries) {
    BoxTree::Index& leaf = leaves[random() % leaves.size()];
    const Box box = layout.tree[leaf].box;
    const size_t axis = random() % 3;
    double at = box.low[axis] + box.size()[axis] * uniform(random);
    const uint64_t style = random() % 6;
    if (style == 0) at = box.low[axis] + domain.radius() * uniform(random);
    if (style == 1) at = std::round(at / domain.radius()) * domain.radius();
    if (at <= box.low[axis] || at >= box.high[axis]) continue;
    leaf = layout.tree.split(leaf, axis, at);
    leaves.push_back(leaf + 1);
  }
  std::vector<NodeIndex> owners(nodes);
  std::iota(owners.begin(), owners.end(), 0);
  for (const BoxTree::Index leaf : leaves) {
    std::swap(owners[random() % owners.size()], owners.back());
    layout.tree.set(leaf, owners.back());
    owners.pop_back();
  }
  return layout;
}

Layout randomly_shifted(const Layout& layout, uint64_t seed) {
  std::mt19937_64 random(seed);
  Claims claims(layout.tree.branches().size());
  for (size_t index = 0; index < claims.size(); ++index) {
    const BoxTree::Branch& branch = layout.tree[index];
    if (branch.leaf())
      claims[index] = {{branch.value, volume(branch.box) * (0.3 + uniform(random)), INFINITY}};
  }
  Layout shifted = shift_cuts(layout.tree, layout.nodes, claims, {{layout.tree[BoxTree::root].box, 1, 1}});
  return same_shape(layout, shifted) ? shifted : layout;
}

}  // namespace halo
