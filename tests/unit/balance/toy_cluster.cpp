#include "unit/balance/toy_cluster.hpp"

#include "balance/summary.hpp"
#include "space/layout_path.hpp"

namespace halo {
namespace {

constexpr double ghost_share = 0.3;                  // of what the agent costs
constexpr double box_seconds = 200e-6;               // not compute
constexpr double hand_over_seconds = 2e-3;           // once in every change of layout
constexpr double rebuild_seconds_per_byte = 0.2e-9;  // likewise, of all of a node's bytes

/// The crowds' parts in each node's region, widened by `margin`.
std::vector<Loads> parts_of(const Layout& layout, const Domain& domain, const Loads& crowds, double margin) {
  std::vector<Loads> parts(layout.nodes);
  const Vec3 by{margin, margin, margin};
  for (const Load& crowd : crowds) {
    layout.tree.for_each_near(domain, crowd.box, margin, [&](const BoxTree::Branch& leaf) {
      const Load part = crowd.clipped({leaf.box.low - by, leaf.box.high + by});
      if (!part.box.empty()) parts[leaf.value].push_back(part);
    });
  }
  return parts;
}

class ToyRun {
 public:
  ToyRun(const ToyCluster& cluster, uint64_t seed)
      : cluster_(cluster),
        domain_(cube(cluster.side)),
        random_(seed),
        path_(0, std::make_shared<const Layout>(equal_boxes(domain_, cluster.nodes.size()))),
        layout_(path_.at(0)),
        balancer_(cluster.nodes, {.may_move = cluster.balances,
                                  .seconds_per_byte = cluster.seconds_per_byte > MovePrice::over_loopback
                                                          ? MovePrice::over_network
                                                          : MovePrice::over_loopback}),
        noise_(cluster.nodes.size()),
        slowness_sums_(cluster.nodes.size()) {
    for (double& noise : noise_) noise = cluster.noise * normal_(random_);
  }

  ToyCluster::Result run() {
    for (uint64_t step = 1; step <= cluster_.steps && result_.bytes_needed == 0; ++step) {
      const Loads crowds = cluster_.crowds(static_cast<double>(step));
      const uint64_t changes = path_.changes_begun();
      const std::shared_ptr<const Layout> last = std::exchange(layout_, path_.at(step));
      const std::vector<Loads> parts = parts_of(*layout_, domain_, crowds, 0);
      const double began = result_.seconds;
      if (layout_ != last) hand_over(*last, parts, path_.changes_begun() != changes);
      take_step(step, crowds, parts);
      balancer_.note_step(step, result_.seconds - began);
      if (step % 8 == 4) load_report(step, parts);
    }
    result_.layout = *layout_;
    return result_;
  }

 private:
  double true_speed(NodeIndex node, uint64_t step) const {
    if (!cluster_.recorded_slowness.empty()) return 1 / cluster_.recorded_slowness[node][step - 1];
    const double speed = cluster_.true_speeds.empty() ? 1 : cluster_.true_speeds[node];
    const double phase = (step - 1) / (30.0 + 7 * node) + 2 * node;
    return node < cluster_.wanderers ? speed / (1.4 + 0.4 * std::sin(phase)) : speed;
  }

  void take_step(uint64_t step, const Loads& crowds, const std::vector<Loads>& parts) {
    const std::vector<Loads> with_ghosts = parts_of(*layout_, domain_, crowds, 1);
    const double memory = std::exp(-1 / cluster_.noise_steps), all_work = total(crowds, &Load::work);
    double slowest = 0, slowest_compute = 0, all_compute = 0;
    for (NodeIndex node = 0; node < parts.size(); ++node) {
      noise_[node] =
          memory * noise_[node] + std::sqrt(1 - memory * memory) * cluster_.noise * normal_(random_);
      const double own_work = total(parts[node], &Load::work);
      const double ghost_work = total(with_ghosts[node], &Load::work) - own_work;
      const double work = (own_work + ghost_share * ghost_work) / true_speed(node, step);
      const double compute = work / cluster_.nodes[node].threads;
      slowness_sums_[node] += std::exp(noise_[node]) * work / std::max(own_work, 1e-30);
      slowest = std::max(slowest, compute * std::exp(noise_[node]) + box_seconds);
      slowest_compute = std::max(slowest_compute, compute);
      all_compute += compute;
      result_.ghost_share += ghost_work / all_work / cluster_.steps;
      note_bytes(node, total(parts[node], &Load::bytes));
    }
    ++steps_measured_;
    result_.seconds += slowest;
    result_.imbalances.push_back(slowest_compute * parts.size() / all_compute);
  }

  void note_bytes(NodeIndex node, double bytes) {
    result_.fill = std::max(result_.fill, bytes / cluster_.nodes[node].memory_bytes);
  }

  /// Each crowd's part of a region is one block.
  void load_report(uint64_t step, const std::vector<Loads>& parts) {
    const uint64_t first_step = std::max(step + cluster_.run_ahead_steps, path_.last_step()) + 1;
    LoadReport load_report{step, steps_measured_, first_step - step,
                           cluster_.steps - std::min(cluster_.steps, first_step)};
    for (NodeIndex node = 0; node < parts.size(); ++node) {
      std::vector<BlockLoad> blocks;
      for (const Load& part : parts[node]) {
        blocks.push_back({part.box, static_cast<uint64_t>(part.agents), static_cast<uint64_t>(part.bytes),
                          part.work * slowness_sums_[node] / steps_measured_});
        blocks.back().counts.of[0] = part.agents;
        if (cluster_.work_is_in_pairs)
          blocks.back().counts.of[WorkCounts::pairs] = std::max(0.0, part.work - 40e-9 * part.agents) / 5e-9;
      }
      load_report.summaries.push_back(summarise(blocks));
    }
    steps_measured_ = 0;
    std::ranges::fill(slowness_sums_, 0);

    const Advice advice = balancer_.advise(path_.last(), load_report);
    result_.bytes_needed = advice.bytes_needed;
    if (!advice.move) return;
    path_.add({first_step, advice.move->steps,
               std::make_shared<const Layout>(Layout::parse(advice.move->layout.serialise()))});
    if (const std::optional<Layout>& then = advice.move->then)
      path_.add({path_.last_step() + 1, 1, std::make_shared<const Layout>(Layout::parse(then->serialise()))});
    result_.move_steps.push_back(first_step);
  }

  /// One step's part of a change of layout. What is on its way takes room at both ends.
  void hand_over(const Layout& last, const std::vector<Loads>& parts, bool begins) {
    std::vector<double> carried(parts.size());
    for (NodeIndex taker = 0; taker < parts.size(); ++taker) {
      const std::vector<Load> givers = loads_by_node(last, parts[taker]);
      for (NodeIndex giver = 0; giver < parts.size(); ++giver) {
        if (giver == taker) continue;
        carried[giver] += givers[giver].bytes;
        carried[taker] += givers[giver].bytes;
        result_.bytes_moved += givers[giver].bytes;
      }
    }
    double seconds = 0;
    for (NodeIndex node = 0; node < parts.size(); ++node) {
      const double bytes = total(parts[node], &Load::bytes);
      const double once = begins ? hand_over_seconds + rebuild_seconds_per_byte * bytes : 0;
      seconds = std::max(seconds, once + cluster_.seconds_per_byte * carried[node]);
      note_bytes(node, bytes + carried[node]);
    }
    result_.seconds += seconds;
    result_.hand_over_seconds += seconds;
  }

  const ToyCluster& cluster_;
  const Domain domain_;
  std::mt19937_64 random_;
  std::normal_distribution<double> normal_;
  LayoutPath path_;
  std::shared_ptr<const Layout> layout_;
  Balancer balancer_;
  std::vector<double> noise_, slowness_sums_;
  uint64_t steps_measured_ = 0;
  ToyCluster::Result result_;
};

}  // namespace

ToyCluster::Result ToyCluster::run(uint64_t seed) const { return ToyRun(*this, seed).run(); }

}  // namespace halo
