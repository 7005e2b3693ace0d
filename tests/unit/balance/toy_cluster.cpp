#include "unit/balance/toy_cluster.hpp"

#include "space/layout_path.hpp"

namespace halo {
namespace {

constexpr uint64_t steps_between_surveys = 8;

/// Each node's time over what it would be without noise.
class Noise {
 public:
  Noise(const ToyCluster& toy, uint64_t seed) : toy_(toy), random_(seed), drift_(toy.nodes.size()) {}

  double next(NodeIndex node, uint64_t step) {
    const double kept = std::exp(-1 / toy_.noise_steps);
    drift_[node] =
        kept * drift_[node] + std::sqrt(1 - kept * kept) * std::normal_distribution(0.0, 1.0)(random_);
    const bool slow = node < toy_.wanderers && (step + 170 * node) / 300 % 2 == 1;
    return std::exp(toy_.noise * drift_[node]) * (slow ? 1.8 : 1);
  }

 private:
  const ToyCluster& toy_;
  std::mt19937_64 random_;
  std::vector<double> drift_;
};

}  // namespace

ToyCluster::Result ToyCluster::run(uint64_t seed) const {
  const auto count = static_cast<uint32_t>(nodes.size());
  LayoutPath path(0, std::make_shared<const Layout>(equal_boxes(cube(side), count)));
  Balancer balancer(nodes);
  Noise noises(*this, seed);
  Result result;
  std::vector<double> slowness(count);
  double last_fullest = 0;
  std::shared_ptr<const Layout> layout = path.at(0);
  for (uint64_t step = 0; step < steps && result.bytes_needed == 0; ++step) {
    const Loads loads = crowds(static_cast<double>(step));
    const std::shared_ptr<const Layout> last = std::exchange(layout, path.at(step));
    const std::vector<Load> held = loads_by_node(*layout, loads);
    double fullest = 0, slowest = 0, slowest_without_noise = 0, power = 0;
    for (NodeIndex node = 0; node < count; ++node) {
      const double speed = true_speeds.empty() ? 1 : true_speeds[node], factor = noises.next(node, step);
      const double seconds = held[node].work / (nodes[node].threads * speed);
      slowest = std::max(slowest, seconds * factor);
      slowest_without_noise = std::max(slowest_without_noise, seconds);
      power += nodes[node].threads * speed;
      slowness[node] += factor / speed / steps_between_surveys;
      fullest = std::max(fullest, held[node].bytes / static_cast<double>(nodes[node].memory_bytes));
    }
    const double growth = fullest - std::exchange(last_fullest, fullest);
    result.fill = std::max(result.fill, fullest);
    const double moving = layout == last ? 0 : seconds_per_byte * most_bytes_moved(*last, *layout, loads);
    result.seconds += slowest + moving;
    result.hand_over_seconds += moving;
    result.imbalances.push_back(slowest_without_noise * power / total(loads, &Load::work));
    if ((step + 1) % steps_between_surveys != 0) continue;

    // As in the engine, plans reach less far while memory fills.
    const auto lead = static_cast<uint64_t>(
        std::clamp(growth > 0 ? (1.1 - fullest) / growth / 4 : INFINITY, 2.0, 1.0 * lead_steps));
    const uint64_t first_step = std::max(step + lead, path.last_step()) + 1;
    Survey survey{steps_between_surveys, first_step - step, steps - std::min(steps, first_step)};
    for (NodeIndex node = 0; node < count; ++node) {
      for (const Load& load : loads) {
        Load part = load.clipped(held[node].box);
        part.work *= slowness[node];
        if (!part.box.empty()) survey.loads.push_back(part);
      }
      slowness[node] = 0;
    }
    Advice advice = balancer.advise(path.last(), survey, balances);
    result.bytes_needed = advice.bytes_needed;
    if (!advice.layout) continue;
    path.add({first_step, advice.steps, std::make_shared<const Layout>(std::move(*advice.layout))});
    result.move_steps.push_back(first_step);
  }
  result.layout = *layout;
  return result;
}

}  // namespace halo
