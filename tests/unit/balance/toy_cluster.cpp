#include "unit/balance/toy_cluster.hpp"

#include <spdlog/spdlog.h>

namespace halo {
namespace {

constexpr double ghost_share = 0.3;                  // of what the agent costs
constexpr double box_seconds = 200e-6;               // not compute
constexpr double rebuild_seconds_per_byte = 0.2e-9;  // of all of a node's bytes, in every hand-over

/// Each crowd's part of the box is one block.
void add_blocks(const Loads& parts, double slowness, std::vector<BlockLoad>& blocks) {
  for (const Load& part : parts) {
    blocks.push_back({part.box, static_cast<uint64_t>(part.agents), static_cast<uint64_t>(part.bytes),
                      part.work * slowness});
  }
}

class ToyRun {
 public:
  ToyRun(const ToyCluster& cluster, uint64_t seed)
      : cluster_(cluster),
        random_(seed),
        balancer_(cube(cluster.side), cluster.nodes, true, cluster.planners),
        noise_(cluster.nodes.size()),
        slowness_sums_(cluster.nodes.size()) {
    result_.layout = equal_boxes(cube(cluster.side), cluster.nodes.size());
    for (double& noise : noise_) noise = cluster.noise * normal_(random_);
  }

  ToyCluster::Result run() {
    uint64_t survey_step = Balancer::steps_to_first_survey, move_step = 0;
    std::optional<Layout> next;
    for (uint64_t step = 1; step <= cluster_.steps && result_.bytes_needed == 0; ++step) {
      const Loads crowds = cluster_.crowds(static_cast<double>(step));
      take_step(crowds);
      if (step == survey_step) {
        Advice advice = balancer_.advise(result_.layout, survey(step, crowds));
        result_.bytes_needed = advice.bytes_needed;
        next = std::move(advice.layout);
        move_step = step + cluster_.lead_steps;
        survey_step = next ? move_step + advice.steps_to_next_survey
                           : step + std::max(advice.steps_to_next_survey, cluster_.lead_steps);
      }
      if (next && step == move_step) {
        hand_over(Layout::parse(next->serialise()), crowds);
        result_.move_steps.push_back(step);
      }
    }
    return result_;
  }

 private:
  double true_speed(NodeIndex node) const {
    if (cluster_.slowness) return 1 / cluster_.slowness(node, result_.seconds);
    const double speed = cluster_.true_speeds.empty() ? 1 : cluster_.true_speeds[node];
    const double phase = result_.imbalances.size() / (30.0 + 7 * node) + 2 * node;
    return node < cluster_.wanderers ? speed / (1.4 + 0.4 * std::sin(phase)) : speed;
  }

  void take_step(const Loads& crowds) {
    const std::vector<Burden> nodes = burdens(result_.layout, crowds, 1);
    const double memory = std::exp(-1 / cluster_.noise_steps);
    double slowest = 0, slowest_compute = 0, all_compute = 0;
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      noise_[node] =
          memory * noise_[node] + std::sqrt(1 - memory * memory) * cluster_.noise * normal_(random_);
      const double speed = true_speed(node);
      const double work = (nodes[node].work + ghost_share * nodes[node].ghost_work) / speed;
      const double compute = work / cluster_.nodes[node].threads;
      slowness_sums_[node] += std::exp(noise_[node]) * work / std::max(nodes[node].work, 1e-30);
      slowest = std::max(slowest, compute * std::exp(noise_[node]) + box_seconds * nodes[node].boxes);
      slowest_compute = std::max(slowest_compute, compute);
      all_compute += compute;
      result_.ghost_share += nodes[node].ghost_work / total(crowds, &Load::work) / cluster_.steps;
      result_.fill = std::max(result_.fill, nodes[node].bytes / cluster_.nodes[node].memory_bytes);
    }
    ++steps_measured_;
    result_.seconds += slowest;
    result_.imbalances.push_back(slowest_compute * nodes.size() / all_compute);
  }

  void restart_measuring() {
    steps_measured_ = 0;
    std::ranges::fill(slowness_sums_, 0);
  }

  Survey survey(uint64_t step, const Loads& crowds) {
    const Layout& layout = result_.layout;
    const std::vector<Loads> leaves = loads_by_leaf(layout.tree, crowds);
    std::vector<std::vector<Box>> regions(layout.nodes);
    std::vector<std::vector<BlockLoad>> blocks(layout.nodes);
    for (BoxTree::Index leaf = 0; leaf < leaves.size(); ++leaf) {
      if (!layout.tree[leaf].leaf()) continue;
      const NodeIndex node = layout.tree[leaf].value;
      regions[node].push_back(layout.tree[leaf].box);
      add_blocks(leaves[leaf], slowness_sums_[node] / steps_measured_, blocks[node]);
    }
    Survey survey{step, cluster_.steps - step, cluster_.lead_steps};
    for (NodeIndex node = 0; node < layout.nodes; ++node)
      survey.loads.push_back(summarise(regions[node], blocks[node]));
    restart_measuring();
    ++result_.surveys;
    return survey;
  }

  void hand_over(Layout next, const Loads& crowds) {
    const std::vector<Burden> nodes = burdens(next, owned(result_.layout, crowds), 0);
    double seconds = 0;
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      const Burden& burden = nodes[node];
      const double bytes = burden.bytes_in + burden.bytes_out;
      seconds = std::max(seconds,
                         2e-3 + cluster_.seconds_per_byte * bytes + rebuild_seconds_per_byte * burden.bytes);
      result_.bytes_moved += burden.bytes_in;
      result_.fill =
          std::max(result_.fill, (burden.bytes + burden.bytes_out) / cluster_.nodes[node].memory_bytes);
    }
    balancer_.handed_over(seconds);
    result_.seconds += seconds;
    result_.hand_over_seconds += seconds;
    result_.layout = std::move(next);
    restart_measuring();
  }

  const ToyCluster& cluster_;
  std::mt19937_64 random_;
  std::normal_distribution<double> normal_;
  Balancer balancer_;
  std::vector<double> noise_, slowness_sums_;
  double steps_measured_ = 0;
  ToyCluster::Result result_;
};

}  // namespace

Loads owned(const Layout& layout, const Loads& crowds) {
  const std::vector<Loads> leaves = loads_by_leaf(layout.tree, crowds);
  Loads loads;
  for (BoxTree::Index leaf = 0; leaf < leaves.size(); ++leaf) {
    for (Load load : leaves[leaf]) {
      load.owner = layout.tree[leaf].value;
      loads.push_back(load);
    }
  }
  return loads;
}

ToyCluster::Result ToyCluster::run(uint64_t seed) const {
  spdlog::set_level(spdlog::level::warn);
  return ToyRun(*this, seed).run();
}

}  // namespace halo
