// real_balancer TRACE WIRE_NS FIXED_STEPS UNEVEN: the model of replay.py, under the Balancer itself.
//
// TRACE is from dump.py. With UNEVEN 0 a slow machine slows all its patches alike. Otherwise what it takes
// beyond the usual machine falls on a third of them, and on others after every UNEVEN load reports.
// Link it with halo_balance, halo_space and halo_base.
#include <cstdio>
#include <fstream>
#include <numeric>
#include <random>

#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"
#include "space/layout_path.hpp"

using namespace halo;
using Row = std::vector<double>;

constexpr double held_bytes = 330, latency_s = 0.0037, side = 30000, computed_share = 0.4;
constexpr uint64_t lead_steps = 16;

double mean(const Row& row) { return std::reduce(row.begin(), row.end()) / row.size(); }
double median(Row row) { return std::ranges::sort(row), row[row.size() / 2]; }

int main(int, char** arguments) {
  std::ifstream in(arguments[1]);
  const double wire_seconds = 1e-9 * std::stod(arguments[2]), fixed_steps = std::stod(arguments[3]);
  const uint64_t uneven = std::stoul(arguments[4]);
  const bool tells = std::getenv("TELL") != nullptr;
  size_t steps, nodes;
  uint32_t threads;
  double slack, halo_share, wire_bytes;
  in >> steps >> nodes >> threads >> slack >> halo_share >> wire_bytes;

  World world;
  world.size = {side, side, 1};
  const Domain domain(world);
  const std::vector<Capacity> machines(nodes, {threads, 1, uint64_t{threads} * 2'300'000'000});
  LayoutPath path(0, std::make_shared<Layout>(first_layout(domain, domain.box(), machines)));
  Balancer balancer(machines, {.radius = 1, .seconds_per_byte = MovePrice::over_network_for(threads)});
  std::shared_ptr<const Layout> layout = path.at(0);
  std::vector<Row> ended(steps + 2, Row(nodes));
  Row cost(nodes), seen(nodes), usual_seen(nodes);
  double moved = 0, step_seconds = 0;
  uint64_t reported = 0, next_report = 4, reports = 0;
  std::vector<std::vector<size_t>> peers;
  for (uint64_t step = 0; step < steps; ++step) {
    double agents;
    in >> agents;
    for (double& one : cost) in >> one;
    const double usual = median(cost), mean_cost = mean(cost);
    const uint64_t begun = path.changes_begun();
    const auto last = std::exchange(layout, path.at(step));
    const std::vector<Box> boxes = layout->regions();
    const Row carried =
        last == layout ? Row(nodes) : bytes_carried(*last, *layout, {{domain.box(), 0, 1.0 * nodes}});
    if (peers.empty() || last != layout) {
      peers.assign(nodes, {});
      for (size_t a = 0; a < nodes; ++a) {
        for (size_t b = 0; b < nodes; ++b) {
          const auto near = [&](size_t axis) {
            const double apart = std::abs(boxes[a].centre()[axis] - boxes[b].centre()[axis]);
            return std::min(apart, side - apart) <= (boxes[a].size() + boxes[b].size())[axis] / 2 + 1e-6;
          };
          if (near(0) && near(1)) peers[a].push_back(b);
        }
      }
    }
    const double planned = std::ranges::max(ended[step + 2 > lead_steps ? step + 2 - lead_steps : 0]);
    for (size_t node = 0; node < nodes; ++node) {
      const Vec3 size = boxes[node].size() / side;
      const double share = size.x * size.y * nodes, rim = (size.x + size.y) * std::sqrt(nodes) / 2;
      double extra = carried[node] * agents * wire_bytes * wire_seconds;
      if (carried[node] > 1e-9 && path.changes_begun() != begun) extra += fixed_steps * usual;
      extra *= cost[node] / mean_cost;
      const double own = share + halo_share * rim, work = cost[node] * own + extra;
      seen[node] += cost[node] * own + computed_share * extra;
      usual_seen[node] += usual * own;
      double before = 0, now = 0;
      for (const size_t peer : peers[node])
        before = std::max(before, ended[step][peer]), now = std::max(now, ended[step + 1][peer]);
      ended[step + 2][node] = work + std::max({ended[step + 1][node], planned, before + latency_s,
                                               now + latency_s - (slack - 1) * work});
      moved += carried[node] / 2 * agents * wire_bytes;
    }
    const double seconds = mean(ended[step + 2]) - mean(ended[step + 1]);
    step_seconds = step == 0 ? seconds : std::lerp(step_seconds, seconds, 0.2);
    balancer.note_step(step, seconds);
    if (step != next_report) continue;

    const uint64_t first = std::max(step + lead_steps - 1, path.last_step()) + 1;
    LoadReport report{step, step - std::exchange(reported, step), first - step,
                      steps - std::min(steps, first)};
    for (size_t node = 0; node < nodes; ++node) {
      LoadSummary& summary = report.summaries.emplace_back();
      std::mt19937 random(node + nodes * (uneven == 0 ? 0 : reports / uneven));
      std::array<double, 9> lost{3, 3, 3};
      std::ranges::shuffle(lost, random);
      const double excess = uneven == 0 ? 0 : std::max(0.0, seen[node] - usual_seen[node]);
      for (size_t part = 0; part < 9 && !boxes[node].empty(); ++part) {
        Box box = boxes[node];
        for (const auto& [axis, third] : {std::pair(0, part % 3), std::pair(1, part / 3)}) {
          box.low[axis] = std::lerp(boxes[node].low[axis], boxes[node].high[axis], third / 3.0);
          box.high[axis] = std::lerp(boxes[node].low[axis], boxes[node].high[axis], (third + 1) / 3.0);
        }
        const double held = agents * nodes * volume(box) / volume(domain.box());
        const double work = (seen[node] - excess + lost[part] * excess) / 9 * threads / report.steps;
        summary.patches.push_back({{box, work, held * held_bytes, held}});
        summary.patches.back().counts.of[0] = held;
      }
      seen[node] = usual_seen[node] = 0;
    }
    ++reports;
    const double least_seconds = std::max(0.1, 2e-3 * nodes);
    next_report +=
        std::max(std::clamp(1 / step_seconds, 2.0, 8.0), std::min(least_seconds / step_seconds, 64.0));
    const Layout from = path.last();
    if (const std::optional<Move> move = balancer.advise(from, report).move) {
      path.add({first, move->steps, std::make_shared<Layout>(move->layout)});
      if (move->then) path.add({first + move->steps, 1, std::make_shared<Layout>(*move->then)});
      if (tells) {
        const Row shares = bytes_carried(from, move->last(), {{domain.box(), 0, 1.0 * nodes}});
        std::printf(
            "step %lu: %lu steps, %s, mean %.2f and most %.2f of a share, believed %.2f ns, noise %.2f\n",
            first, move->steps, same_shape(from, move->last()) ? "shift" : "new cuts", mean(shares),
            std::ranges::max(shares), 1e9 * balancer.seconds_per_byte() * held_bytes / wire_bytes,
            balancer.speeds().noise());
      }
    }
  }
  std::printf("%.1f s %.0f GB %lu moves\n", median(ended.back()), moved / 1e9, path.changes_begun());
}
