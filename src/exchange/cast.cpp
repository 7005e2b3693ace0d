#include "exchange/cast.hpp"

#include <cmath>
#include <numeric>

#include "grid/solved.hpp"
#include "step/transition.hpp"

namespace halo {
namespace {

/// Cuts `leaf` as `cells` is cut below `from`. The cell numbered j goes to node `first + j`.
void graft(BoxTree& tree, BoxTree::Index leaf, const BoxTree& cells, BoxTree::Index from, NodeIndex first) {
  const BoxTree::Branch& cell = cells[from];
  const Box box = tree[leaf].box;
  if (cell.leaf()) return tree.set(leaf, first + cell.value);
  if (cell.cut <= box.low[cell.axis]) return graft(tree, leaf, cells, cell.lower + 1, first);
  if (cell.cut >= box.high[cell.axis]) return graft(tree, leaf, cells, cell.lower, first);
  const BoxTree::Index lower = tree.split(leaf, cell.axis, cell.cut);
  graft(tree, lower, cells, cell.lower, first);
  graft(tree, lower + 1, cells, cell.lower + 1, first);
}

}  // namespace

bool can_be_replayed(const Model& model) {
  for (uint32_t grid = 0; grid < model.world.grids.size(); ++grid) {
    if (is_solved(model.world, grid)) return false;
  }
  return std::isfinite(model.domain.longest_move());
}

Cast::Cast(Script script, LayoutPath layouts) : script_(std::move(script)), layouts_(std::move(layouts)) {
  if (script_.lost.empty() || script_.last_state <= script_.saved_state)
    throw Corrupt("a replay has no region or no step");
  std::shared_ptr<const Layout> last = layouts_.at(script_.saved_state);
  firsts_.push_back(last->nodes);
  for (const LostNode& lost : script_.lost) {
    if (lost.node >= last->nodes) throw Corrupt("a replay is of a node that the run lacks");
    firsts_.push_back(firsts_.back() + lost.cells.nodes);
  }
  LayoutPath path = layouts_;
  for (uint64_t state = script_.saved_state; covers(state); ++state) {
    const std::shared_ptr<const Layout>& layout = path.at(state);
    if (layout->nodes != firsts_.front()) throw Corrupt("nodes have joined during the steps of a replay");
    const bool is_last = state == script_.last_state;
    const bool is_new = std::exchange(last, layout) != layout || scenes_.empty() || is_last;
    scenes_.push_back(is_new ? std::make_shared<const Scene>(scene_of(*layout, !is_last)) : scenes_.back());
  }
}

Cast::Scene Cast::scene_of(const Layout& run_layout, bool is_shared_out) const {
  Layout layout{run_layout.tree, firsts_.back()};
  for (BoxTree::Index leaf = 0; is_shared_out && leaf < run_layout.tree.branches().size(); ++leaf) {
    const BoxTree::Branch& branch = run_layout.tree[leaf];
    if (const LostNode* lost = branch.leaf() ? find(branch.value) : nullptr)
      graft(layout.tree, leaf, lost->cells.tree, BoxTree::root, firsts_[place_of(lost->node)]);
  }
  return {std::make_shared<const Layout>(layout), layout.regions(), run_layout.regions()};
}

const Cast::Scene& Cast::scene(uint64_t state) const {
  return *scenes_.at(state - std::min(state, script_.saved_state));
}

const LostNode* Cast::find(NodeIndex node) const {
  const auto found = std::ranges::find(script_.lost, node, &LostNode::node);
  return found != script_.lost.end() ? &*found : nullptr;
}

size_t Cast::place_of(NodeIndex node) const {
  HALO_CHECK(!is_survivor(node) && node < firsts_.back());
  if (!is_stand_in(node)) return find(node) - script_.lost.data();
  return std::ranges::upper_bound(firsts_, node) - firsts_.begin() - 1;
}

const LostNode& Cast::role_of(NodeIndex node) const { return script_.lost[place_of(node)]; }

StepperId Cast::stepper_of(NodeIndex node) const {
  return role_of(node).heir + (is_stand_in(node) ? 1 + node - firsts_[place_of(node)] : 0);
}

std::vector<NodeIndex> Cast::stand_ins_of(NodeIndex node) const {
  std::vector<NodeIndex> nodes(role_of(node).cells.nodes);
  std::iota(nodes.begin(), nodes.end(), firsts_[place_of(node)]);
  return nodes;
}

std::vector<NodeIndex> Cast::survivors_near(const Domain& domain, NodeIndex node, uint64_t state,
                                            double reach) const {
  if (!covers(state)) return {};
  std::vector<NodeIndex> nodes = nodes_within(domain, scene_before(state).run_regions,
                                              scene(state).run_regions, role_of(node).node, reach);
  std::erase_if(nodes, [&](NodeIndex other) { return !is_survivor(other); });
  return nodes;
}

}  // namespace halo
