// Every node's Solver in one process, and the reference beside them.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <random>

#include "agents/digest.hpp"
#include "reference/plain_substances.hpp"
#include "solver/solver.hpp"

namespace halo {

/// For a grid, its amount and rate of uptake. For a substance, its production and clearance.
struct AgentDeposit {
  uint32_t grid = 0;
  Vec3 position;
  double amount = 0, uptake = 0;
};

inline ModelPtr model_of(const World& world) {
  return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
}

inline std::vector<Bytes> chunks_of(const Values& values, const Box& region) {
  std::vector<Bytes> chunks;
  for (const GridPart& part : values.parts_in(region)) chunks.push_back(values.chunk_of(part, region));
  return chunks;
}

/// Cuts the world in halves, along one axis after another, `cuts` times.
inline Layout halved(const Domain& domain, int cuts) {
  Layout layout{BoxTree(domain.box()), 1};
  for (int cut = 0; cut < cuts; ++cut) {
    const size_t axis = cut % (domain.size().z == 0 ? 2 : 3);
    for (auto index = static_cast<BoxTree::Index>(layout.tree.branches().size()); index-- > 0;) {
      const BoxTree::Branch branch = layout.tree[index];
      if (branch.leaf())
        layout.tree.set(layout.tree.split(index, axis, branch.box.centre()[axis]), layout.nodes++);
    }
  }
  return layout;
}

class Nodes {
 public:
  /// Counted since the last step began.
  struct Traffic {
    size_t messages = 0, bytes = 0;
    size_t depth = 0;  ///< the longest chain of messages, each sent after the last arrived
  };

  /// Nodes take turns to use each level of instructions. `seed` decides who runs when.
  Nodes(ModelPtr model, Layout first, size_t threads = 1, SolverTuning tuning = {}, uint64_t seed = 0)
      : layout(std::move(first)), model_(std::move(model)), workers_(threads), tuning_(tuning), dice_(seed) {
    add_nodes(layout.nodes);
  }

  void generate() {
    for (Solver& solver : solvers) solver.generate();
    introduce();
  }

  void load(const std::vector<Bytes>& chunks, uint64_t step) {
    state = step;
    for (const Bytes& chunk : chunks) {
      for (const GridPart& part : unpack(model_->world, chunk).grids) {
        for (Solver& solver : solvers) solver.load(part);
      }
    }
    introduce();
  }

  void step(const std::vector<AgentDeposit>& deposits = {}) { step(deposits, layout); }

  void step(const std::vector<AgentDeposit>& deposits, const Layout& after) {
    add_nodes(after.nodes);
    traffic = {};
    const Moment moment{state++};
    std::vector<StripedDeposits> tables(solvers.size());
    for (const auto& [grid, position, amount, uptake] : deposits)
      at(position).note(grid, position, amount, uptake, tables[layout.owner(position)]);
    const bool acts = solvers[0].acts_in(moment, layout, after);
    for (const Solver& solver : solvers) EXPECT_EQ(solver.acts_in(moment, layout, after), acts);
    if (acts) run([&](NodeIndex node) { return solvers[node].begin(moment, layout, after, tables[node]); });
    layout = after;
    while (solvers.size() > layout.nodes) solvers.pop_back();
  }

  const Values& at(Vec3 position) const { return *solvers[layout.owner(position)].values(); }

  std::vector<Bytes> chunks() const {
    std::vector<Bytes> all;
    for (NodeIndex node = 0; node < solvers.size(); ++node)
      std::ranges::move(chunks_of(*solvers[node].values(), layout.region(node)), std::back_inserter(all));
    return all;
  }

  Digest digest() const {
    Digest digest;
    for (const Bytes& chunk : chunks()) digest += digest_of(model_->world, unpack(model_->world, chunk));
    return digest;
  }

  /// Calls visit(centre, value) for each voxel.
  void for_each_value(uint32_t grid, const std::function<void(Vec3, double)>& visit) const {
    const GridRule rule = grid_rule(model_->world, grid);
    for (const Bytes& chunk : chunks()) {
      for (GridPart part : unpack(model_->world, chunk).grids) {
        if (part.grid == grid)
          for_each_voxel(part.range, [&](Voxel at) { visit(rule.centre(at), *part.values++); });
      }
    }
  }

  Layout layout;
  uint64_t state = 0;
  std::deque<Solver> solvers;
  Traffic traffic;
  std::function<void(Bytes&)> tamper;  ///< is given each message

 private:
  void add_nodes(size_t count) {
    for (auto node = static_cast<NodeIndex>(solvers.size()); node < count; ++node) {
      const auto simd = std::min(static_cast<Simd>(2 - node % 3), detail::widest_simd());
      solvers.emplace_back(model_, layout, node, Processors{workers_, simd}, tuning_);
    }
  }

  void introduce() {
    run([&](NodeIndex node) { return solvers[node].introduce(state); });
  }

  void run(const std::function<Solver::Round(NodeIndex)>& begin) {
    std::map<std::pair<NodeIndex, NodeIndex>, std::deque<std::pair<Bytes, size_t>>> links;
    std::vector<Solver::Round> rounds(solvers.size());
    std::vector<size_t> depths(solvers.size());
    const auto post = [&](NodeIndex node, Solver::Round round) {
      for (auto& [to, bytes] : round.send) {
        if (tamper) tamper(bytes);
        traffic = {traffic.messages + 1, traffic.bytes + bytes.size(),
                   std::max(traffic.depth, depths[node] + 1)};
        links[{node, to}].emplace_back(std::move(bytes), depths[node] + 1);
      }
      rounds[node] = std::move(round);
    };
    for (NodeIndex node = 0; node < solvers.size(); ++node) post(node, begin(node));
    for (;;) {
      std::vector<NodeIndex> ready;
      for (NodeIndex node = 0; node < solvers.size(); ++node) {
        const auto has_sent = [&](NodeIndex from) { return !links[{from, node}].empty(); };
        if (!rounds[node].last && std::ranges::all_of(rounds[node].await, has_sent)) ready.push_back(node);
      }
      if (ready.empty()) break;
      const NodeIndex node = ready[dice_() % ready.size()];
      std::map<NodeIndex, Bytes> received;
      for (const NodeIndex from : rounds[node].await) {
        auto& link = links[{from, node}];
        depths[node] = std::max(depths[node], link.front().second);
        received[from] = std::move(link.front().first);
        link.pop_front();
      }
      post(node, solvers[node].resume(std::move(received)));
    }
    if (tamper) return;
    EXPECT_TRUE(std::ranges::all_of(rounds, &Solver::Round::last)) << "a node waits for ever";
    for (const auto& [ends, link] : links) EXPECT_TRUE(link.empty()) << "a message was never read";
  }

  ModelPtr model_;
  Workers workers_;
  SolverTuning tuning_;
  std::mt19937_64 dice_;
};

/// The reference's grids, without agents.
class PlainGrids {
 public:
  explicit PlainGrids(const Model& model) : world_(model.world), rules_(substance_rules(world_)) {
    for (uint32_t grid = 0; grid < world_.grids.size(); ++grid)
      grids.emplace_back(world_, grid, std::vector{model.domain.box()}, substance_of(rules_, grid))
          .generate();
  }

  void step(uint64_t state, const std::vector<AgentDeposit>& deposits) {
    for (const auto& [grid, position, amount, uptake] : deposits)
      grids[grid].deposit(position, amount, uptake);
    advance_substances(world_, rules_, {state}, grids);
    for (PlainGrid& grid : grids) grid.step(world_, {state});
  }

  Digest digest() const {
    ChunkView all;
    for (const PlainGrid& grid : grids) all.grids.push_back(grid.whole());
    return digest_of(world_, all);
  }

  std::vector<PlainGrid> grids;

 private:
  const World& world_;
  std::vector<SubstanceRule> rules_;
};

}  // namespace halo
