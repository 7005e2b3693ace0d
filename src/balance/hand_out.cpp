// The planner that hands single boxes to idle nodes.
#include <algorithm>
#include <numeric>
#include <queue>

#include "balance/cuts.hpp"
#include "balance/planners.hpp"

namespace halo {
namespace {

// All three are parts of a node's even share of the work.
constexpr double tolerance = 0.04;       // nodes are filled to this much above it
constexpr double smallest_piece = 0.02;  // less is not worth a box of its own
constexpr double crumb = 0.005;          // a box that has dwindled to this is merged with its sibling

constexpr size_t deepest = 200;

class Dealer {
 public:
  explicit Dealer(const Situation& situation)
      : situation_(situation),
        even_seconds_(situation.even_seconds()),
        layout_{BoxTree(situation.layout.tree[BoxTree::root].box), situation.layout.nodes},
        work_(layout_.nodes),
        bytes_(layout_.nodes),
        boxes_(layout_.nodes) {
    copy_without_crumbs();
    leaves_ = loads_by_leaf(layout_.tree, situation.loads);
    for (BoxTree::Index leaf = 0; leaf < leaves_.size(); ++leaf) {
      if (!layout_.tree[leaf].leaf()) continue;
      const NodeIndex owner = layout_.tree[leaf].value;
      work_[owner] += total(leaves_[leaf], &Load::work);
      bytes_[owner] += total(leaves_[leaf], &Load::bytes);
      if (depths_[leaf] < deepest) boxes_[owner].push_back(leaf);
    }
  }

  Layout dealt() && {
    std::vector<NodeIndex> nodes(layout_.nodes);
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) { return room(node) / power(node); });
    for (const NodeIndex node : nodes) offer(node);
    for (const NodeIndex node : nodes) relieve(node);
    return std::move(layout_);
  }

 private:
  double power(NodeIndex node) const { return situation_.nodes[node].power(); }
  double room(NodeIndex node) const { return (1 + tolerance) * even_seconds_ * power(node) - work_[node]; }
  double room_bytes(NodeIndex node) const { return situation_.most_bytes(node) - bytes_[node]; }
  double least_work(NodeIndex node) const { return smallest_piece * even_seconds_ * power(node); }

  void offer(NodeIndex node) {
    if (room(node) > least_work(node) && room_bytes(node) > 0) idlest_.emplace(room(node), node);
  }

  void copy_without_crumbs() {
    const BoxTree& old = situation_.layout.tree;
    const std::vector<Loads> leaves = loads_by_leaf(old, situation_.loads);
    const double crumb_work = crumb * total(situation_.loads, &Load::work) / layout_.nodes;
    const double crumb_bytes = crumb * total(situation_.loads, &Load::bytes) / layout_.nodes;
    const auto is_crumb = [&](BoxTree::Index leaf) {
      return total(leaves[leaf], &Load::work) < crumb_work && total(leaves[leaf], &Load::bytes) < crumb_bytes;
    };
    std::vector<BoxTree::Index> originals{BoxTree::root};
    depths_ = {0};
    for (BoxTree::Index index = 0; index < originals.size(); ++index) {
      const BoxTree::Branch& branch = old[originals[index]];
      const BoxTree::Index lower = branch.lower, upper = lower + 1;
      if (branch.leaf()) {
        layout_.tree.set(index, branch.value);
      } else if (old[lower].leaf() && old[upper].leaf() && (is_crumb(lower) || is_crumb(upper))) {
        layout_.tree.set(index, old[is_crumb(lower) ? upper : lower].value);
      } else {
        layout_.tree.split(index, branch.axis, branch.cut);
        originals.insert(originals.end(), {lower, upper});
        depths_.resize(originals.size(), depths_[index] + 1);
      }
    }
  }

  void relieve(NodeIndex node) {
    // Most work for the fewest bytes, if it is time that is short.
    const double sign = room_bytes(node) < 0 ? 1 : -1;
    std::ranges::stable_sort(boxes_[node], {}, [&](BoxTree::Index leaf) {
      return sign * total(leaves_[leaf], &Load::work) / (total(leaves_[leaf], &Load::bytes) + 1);
    });
    for (const BoxTree::Index leaf : boxes_[node]) {
      if (room(node) > -0.5 * least_work(node) && room_bytes(node) >= 0) return;
      hand_out(node, leaf);
    }
  }

  void hand_out(NodeIndex giver, BoxTree::Index leaf) {
    Loads loads = std::move(leaves_[leaf]);
    const double work = total(loads, &Load::work) + 1e-12, bytes = total(loads, &Load::bytes) + 1;
    // The giver goes down to its even share, since its load is likely to grow again.
    const double for_time = (work_[giver] - even_seconds_ * power(giver)) / work;
    const double for_memory = -room_bytes(giver) / bytes;
    const double wanted = std::min(1.0, std::max(for_time, for_memory));
    const double most_kept_bytes = std::max(1.0, bytes + room_bytes(giver));

    std::vector<Claim> claims;
    double given = 0;
    const auto give = [&](NodeIndex taker, double most) {
      const double share = std::min(most, room_bytes(taker) / bytes);
      if (share <= 0) return;
      claims.push_back({taker, share, room_bytes(taker)});
      transfer(giver, taker, share * work, share * bytes);
      given += share;
    };
    for (; (wanted - given) * work > 0.5 * least_work(giver) && !idlest_.empty(); idlest_.pop()) {
      give(idlest_.top().second, std::min(wanted - given, room(idlest_.top().second) / work));
    }
    for (const Claim& claim : claims) offer(claim.node);
    while (given < std::min(wanted, for_memory) - 1e-9) {
      const NodeIndex taker = emptiest();
      if (room_bytes(taker) < 1e-3 * bytes) break;
      give(taker, std::min(wanted, for_memory) - given);
    }
    if (given < 0.999) claims.push_back({giver, 1 - given, most_kept_bytes});
    if (for_memory > for_time) {
      for (Load& load : loads) load.work = load.bytes;  // so that the shares are of bytes
    }
    bisect(layout_.tree, leaf, std::move(loads), claims);
  }

  NodeIndex emptiest() const {
    NodeIndex best = 0;
    for (NodeIndex node = 1; node < layout_.nodes; ++node) {
      if (room_bytes(node) > room_bytes(best)) best = node;
    }
    return best;
  }

  void transfer(NodeIndex from, NodeIndex to, double work, double bytes) {
    work_[from] -= work;
    work_[to] += work;
    bytes_[from] -= bytes;
    bytes_[to] += bytes;
  }

  const Situation& situation_;
  double even_seconds_;
  Layout layout_;
  std::vector<size_t> depths_;  // of each branch, before anything is handed out
  std::vector<Loads> leaves_;
  std::vector<double> work_, bytes_;  // of each node
  std::vector<std::vector<BoxTree::Index>> boxes_;
  std::priority_queue<std::pair<double, NodeIndex>> idlest_;
};

}  // namespace

Layout hand_out_boxes(const Situation& situation) { return Dealer(situation).dealt(); }

}  // namespace halo
