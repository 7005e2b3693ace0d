// Runs the real balancer on speeds that were recorded on 64 machines, and prints each run's seconds.
// Unlike the tests' toy cluster it has slack, surveys as often as the coordinator does, and lets a move's
// cost show in the surveys. A trace has a row for each machine and a column for each step: ns for an update.
// One of 1,000 steps is replayed as the main job, and a shorter one as `spheres`. The traces in
// tests/unit/balance/traces will do: their mean is 100.
// Link it with libhalo_balance, libhalo_space and libhalo_base.
#include <cstdio>
#include <fstream>
#include <numbers>
#include <sstream>

#include "space/layout_path.hpp"
#include "unit/balance/toy_cluster.hpp"

namespace {

using namespace halo;
using Trace = std::vector<std::vector<double>>;

constexpr size_t nodes = 64, slack = 2, lead_steps = 20, shuffles = 4;
constexpr double side = 480, bytes_per_agent = 375;
constexpr double updates_per_byte = 0.04;  // sent or received in a move
constexpr double latency_seconds = 0.01;

Trace read(const std::string& path) {
  Trace trace;
  std::ifstream file(path);
  for (std::string row; std::getline(file, row);) {
    std::istringstream cells(row);
    trace.emplace_back();
    for (std::string cell; std::getline(cells, cell, ',');) trace.back().push_back(1e-9 * std::stod(cell));
  }
  return trace;
}

/// Its work is in updates. The middle of the tissue comes to be 2.5 times as dense as its corners.
Loads tissue(double step) {
  const double agents = nodes * (2e3 + 2.6e3 * step * step / (step + 260) * (1 - step / 4500)) / 144;
  const auto wave = [](int i) { return -std::cos(std::numbers::pi * (i + 0.5) / 6); };
  const double unevenness = std::min(1.0, std::pow(step / 300, 1.5));
  Loads loads;
  for (int i = 0; i < 12; ++i) {
    for (int j = 0; j < 12; ++j) {
      const double count = agents * (1 + unevenness * (0.29 * wave(i) + 0.17 * wave(j)));
      const Box box{{40.0 * i, 40.0 * j, 0}, {40.0 * i + 40, 40.0 * j + 40, 20}};
      loads.push_back({box, count, bytes_per_agent * count, count});
    }
  }
  return loads;
}

Loads spheres(double) { return {{{{}, {side, side, side}}, 128e6, 200 * 128e6, 128e6}}; }

struct Result {
  double seconds = 0, moves = 0, bytes = 0;
};

class Replay {
 public:
  Replay(Trace trace, bool balances)
      : trace_(std::move(trace)),
        steps_(trace_[0].size()),
        crowds_(steps_ == 1000 ? tissue : spheres),
        domain_(cube(side)),
        path_(0, std::make_shared<const Layout>(first_layout())),
        layout_(path_.at(0)),
        balancer_(std::vector<Capacity>(nodes), {.may_move = balances}) {}

  Result run() {
    for (uint64_t step = 1; step <= steps_; ++step) {
      const Loads crowds = crowds_(static_cast<double>(step));
      const double seconds = take_step(step, crowds);
      balancer_.note_step(step, seconds);
      step_seconds_ = std::lerp(step_seconds_, seconds, 0.2);
      const double between = std::max(std::clamp(1 / step_seconds_, 2.0, 8.0), 0.128 / step_seconds_);
      if (step == 4 || (step > 4 && step - surveyed_ >= static_cast<uint64_t>(between))) survey(step, crowds);
    }
    result_.seconds = std::ranges::max(finished_.back());
    return result_;
  }

 private:
  Layout first_layout() const {
    Claims claims(1);
    for (NodeIndex node = 0; node < nodes; ++node) claims[0].push_back({node, 1, INFINITY});
    const Box box{{}, {side, side, steps_ == 1000 ? 20 : side}};
    return shift_cuts(BoxTree(domain_.box()), nodes, claims, {{box, 1, 1, 1}});
  }

  /// A node begins a step once its peers have finished the one `slack` before. Returns the mean wall time.
  double take_step(uint64_t step, const Loads& crowds) {
    const uint64_t changes = path_.changes_begun();
    const std::shared_ptr<const Layout> last = std::exchange(layout_, path_.at(step));
    const std::vector<double> carried = bytes_carried(*last, *layout_, crowds);
    const std::vector<Load> held = loads_by_node(*layout_, crowds);
    const std::vector<double>& earlier = finished_[finished_.size() - slack];
    std::vector<double> now = finished_.back();
    // New blocks, and ghosts that have no deltas.
    const double upset = 1 + (path_.changes_begun() != changes ? 0.6 : 0) + (last != layout_ ? 0.05 : 0);
    double seconds = 0;
    for (NodeIndex node = 0; node < nodes; ++node) {
      layout_->tree.for_each_near(domain_, held[node].box, 1, [&](const BoxTree::Branch& peer) {
        now[node] = std::max(now[node], earlier[peer.value] + latency_seconds);
      });
      const double busy =
          (upset * held[node].work + updates_per_byte * carried[node]) * trace_[node][step - 1];
      now[node] += busy;
      costs_[node] += busy / held[node].work;
      seconds += (now[node] - finished_.back()[node]) / nodes;
      result_.bytes += carried[node] / 2;
    }
    finished_.push_back(std::move(now));
    return seconds;
  }

  void survey(uint64_t step, const Loads& crowds) {
    const uint64_t first_step = std::max(step + (step == 4 ? 6 : lead_steps), path_.last_step()) + 1;
    Survey survey{step, step - std::exchange(surveyed_, step), first_step - step,
                  steps_ - std::min(steps_, first_step)};
    for (NodeIndex node = 0; const Loads& parts : parts_by_node(*layout_, crowds)) {
      const double cost = std::exchange(costs_[node++], 0) / static_cast<double>(survey.steps);
      LoadSummary& summary = survey.summaries.emplace_back();
      for (const Load& part : parts) {
        summary.patches.push_back({{part.box, part.work * cost, part.bytes, part.agents}});
        summary.patches.back().counts.of[0] = static_cast<float>(part.agents);
      }
    }
    const std::optional<Move> move = balancer_.advise(path_.last(), survey).move;
    if (!move) return;
    path_.add({first_step, move->steps, std::make_shared<const Layout>(move->layout)});
    if (move->then) path_.add({path_.last_step() + 1, 1, std::make_shared<const Layout>(*move->then)});
    ++result_.moves;
  }

  const Trace trace_;
  const uint64_t steps_;
  Loads (*crowds_)(double step);
  const Domain domain_;
  LayoutPath path_;
  std::shared_ptr<const Layout> layout_;
  Balancer balancer_;
  Trace finished_ = Trace(slack, std::vector<double>(nodes));
  std::vector<double> costs_ = std::vector<double>(nodes);  ///< of an update, summed since the last survey
  uint64_t surveyed_ = 0;
  double step_seconds_ = 0.01;
  Result result_;
};

/// The mean over several placings of the machines.
Result replay(Trace trace, bool balances) {
  Result mean;
  std::mt19937 random(1);
  for (size_t shuffle = 0; shuffle < shuffles; ++shuffle) {
    const Result run = Replay(trace, balances).run();
    mean = {mean.seconds + run.seconds / shuffles, mean.moves + run.moves / shuffles,
            mean.bytes + run.bytes / shuffles};
    std::ranges::shuffle(trace, random);
  }
  return mean;
}

}  // namespace

int main(int count, char** paths) {
  const bool balances = std::getenv("NO_BALANCING") == nullptr;
  for (int index = 1; index < count; ++index) {
    const Result run = replay(read(paths[index]), balances);
    std::printf("%s: %.1f s, %.1f moves, %.1f GB\n", paths[index], run.seconds, run.moves, run.bytes / 1e9);
  }
}
