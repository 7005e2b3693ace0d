#include "balance/growth.hpp"

#include <algorithm>
#include <cmath>

#include "balance/summary.hpp"

namespace halo {
namespace {

/// Fewer say little about growth.
constexpr double few_agents = 50;
/// No forecast multiplies a region's load by more than e to this power.
constexpr double most_growth = 1.4;
/// Of what regions gain. If others lose more, the agents are only moving.
constexpr double most_loss = 0.25;
/// Of the rate where agents are added, over the whole population's. Growth that is everywhere leads nowhere.
constexpr double least_growth_contrast = 2;

/// The share that is added in so many steps.
double more(double rate, double steps) {
  return std::expm1(std::clamp(rate * steps, -most_growth, most_growth));
}

}  // namespace

Growth::Growth(const Layout& layout, const Loads& loads, const Loads& last, double steps) {
  const std::vector<Loads> now = parts_by_node(layout, loads), before = parts_by_node(layout, last);
  for (NodeIndex node = 0; node < layout.nodes; ++node) {
    Region region{total(now[node], &Load::agents), total(now[node], &Load::bytes)};
    region.agent_rate =
        std::log((region.agents + few_agents) / (total(before[node], &Load::agents) + few_agents)) / steps;
    // Bytes also jump when blocks are cut anew, and those of grids do not grow with the agents.
    const double byte_rate = std::log((region.bytes + 1) / (total(before[node], &Load::bytes) + 1)) / steps;
    region.byte_rate = std::max(0.0, std::min(region.agent_rate, byte_rate));
    for (const Load& load : now[node]) {
      const double change = load.agents - total(before[node], load.box).agents;
      parts_.push_back({load, node, change * region.agent_rate > 0 ? std::abs(change) : 0});
      region.changed_agents += parts_.back().changed_agents;
    }
    regions_.push_back(region);
  }
}

double Growth::foreseeable_steps() const {
  double gained = 0, lost = 0, rates = 0, agents = 0;
  for (const Region& region : regions_) {
    const double change = region.agents * region.agent_rate;
    (change > 0 ? gained : lost) += std::abs(change);
    agents += region.agents;
    if (change > 0) rates += change * region.agent_rate;
  }
  if (gained == 0 || lost > most_loss * gained) return 0;
  const double rate = rates / gained;
  return rate >= least_growth_contrast * gained / agents ? most_growth / rate : 0;
}

Loads Growth::forecast(double work_steps, double byte_steps) const {
  std::vector<Load> gains;
  for (const Region& region : regions_) {
    gains.push_back({.bytes = region.bytes * more(region.byte_rate, byte_steps),
                     .agents = region.agents * more(region.agent_rate, work_steps)});
  }
  Loads loads;
  loads.reserve(parts_.size());
  for (const Part& part : parts_) {
    Load& load = loads.emplace_back(part.load);
    if (part.changed_agents == 0 || load.agents <= 0) continue;
    const double share = part.changed_agents / regions_[part.region].changed_agents;
    const double fold = 1 + share * gains[part.region].agents / load.agents;
    if (fold != 1)
      load.work *= std::pow(std::clamp(fold, std::exp(-most_growth), std::exp(most_growth)), crowding);
    load.bytes += share * gains[part.region].bytes;
  }
  return loads;
}

double Growth::bytes_after(double steps) const {
  double bytes = 0;
  for (const Region& region : regions_)
    bytes += region.bytes * (1 + (region.changed_agents > 0 ? more(region.byte_rate, steps) : 0));
  return bytes;
}

}  // namespace halo
