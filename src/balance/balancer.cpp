#include "balance/balancer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace halo {
namespace {

// What things are taken to cost.
constexpr double first_seconds_per_byte = 15e-9;  // of a hand-over, until one has been measured
constexpr double fixed_steps = 1.5;  // in any hand-over, for cutting blocks anew and the first ghosts
constexpr double fixed_bytes = 1e5;
constexpr double telling_bytes = 5e6;
constexpr double ghost_share = 0.4;     // of what the agent itself costs
constexpr double box_seconds = 200e-6;  // for the frames and blocks of one more box

constexpr double least_gain = 0.02;     // of a step
constexpr double lasting_steps = 1000;  // how long a first move, or a better shape, is trusted to pay
constexpr uint64_t review_steps = 200;  // a balanced layout's shape is questioned this often
constexpr double longest_life = 80;     // no forecast looks more steps ahead
constexpr double most_patience = 256;

// Shares of a node's memory.
constexpr double urgent_fill = 0.85;
constexpr double hopeless_fill = 0.95;

double memory_of(const Capacity& node) { return std::max(1.0, static_cast<double>(node.memory_bytes)); }

/// The nodes, slowed to the work that their memory can hold of loads like their own or the usual.
std::vector<Capacity> usable(const Layout& layout, const Loads& loads, const std::vector<Burden>& held,
                             const std::vector<Capacity>& nodes) {
  const double usual_work_per_byte = total(loads, &Load::work) / (total(loads, &Load::bytes) + 1);
  std::vector<Capacity> slowed = nodes;
  const Situation situation{layout, loads, slowed};
  for (int round = 0; round < 8 && usual_work_per_byte > 0; ++round) {
    const double even_seconds = situation.even_seconds();
    for (NodeIndex node = 0; node < nodes.size(); ++node) {
      const double work_per_byte = std::max(held[node].work / (held[node].bytes + 1), usual_work_per_byte);
      const double most_power = (situation.most_bytes(node) + 1) * work_per_byte / even_seconds;
      slowed[node].speed = std::min(nodes[node].speed, most_power / nodes[node].threads);
    }
  }
  return slowed;
}

/// Nodes for which a planner goes only `stride` of the way, so that the hand-over needs less memory.
std::vector<Capacity> part_way(const std::vector<Burden>& held, std::vector<Capacity> nodes, double stride) {
  double work = 0, power = 0;
  for (const Burden& node : held) work += node.work;
  for (const Capacity& node : nodes) power += node.power();
  for (size_t index = 0; index < nodes.size() && stride < 1 && work > 0; ++index) {
    Capacity& node = nodes[index];
    node.speed = std::lerp(held[index].work / work * power / node.threads, node.speed, stride);
    const double excess = held[index].bytes / Situation::planned_fill - memory_of(node);
    if (excess > 0) node.memory_bytes += static_cast<uint64_t>(std::min((1 - stride) * excess, 0x1p62));
  }
  return nodes;
}

}  // namespace

struct Balancer::Horizon {
  Loads at_move;  ///< when a new layout could start
  Loads later;    ///< well into that layout's life
};

Balancer::Balancer(const Domain& domain, std::vector<Capacity> nodes, bool may_move,
                   std::vector<Planner> planners)
    : radius_(domain.radius()),
      planners_(may_move && nodes.size() > 1 ? std::move(planners) : std::vector<Planner>()),
      forecast_(std::move(nodes)),
      seconds_per_byte_(first_seconds_per_byte) {}

Advice Balancer::advise(const Layout& layout, const Survey& survey) {
  HALO_CHECK(layout.nodes == forecast_.nodes().size() && survey.loads.size() == layout.nodes);
  if (!move_step_) move_step_ = review_step_ = survey.step;
  forecast_.observe(layout, std::exchange(moved_, false), survey.step, survey.loads);
  Advice advice{.steps_to_next_survey = steps_to_next_survey(survey)};
  if (survey.steps_left <= survey.lead_steps) return advice;

  const Horizon horizon = look_ahead(survey, advice.steps_to_next_survey);
  // The slowest of many nodes is slow by this many standard errors through chance alone. While the agents
  // change, a move will be needed anyway, and one that is too early costs little.
  const double doubts = std::sqrt(2 * std::log(layout.nodes)) * (forecast_.changing() ? 0.3 : 1);
  const Outlook now = outlook(layout, horizon, doubts);
  std::optional<Proposal> best = choose(layout, now, horizon, survey);
  advice.bytes_needed = bytes_needed(survey, !best && now.fill > 1);
  if (best && advice.bytes_needed == 0) {
    note_move(*best, now, survey);
    advice.layout = std::move(best->layout);
    advice.steps_to_next_survey = steps_to_next_survey(survey);
  }
  return advice;
}

/// No layout fits a load that overfills the whole cluster, so it looks less far ahead than that if it can.
Balancer::Horizon Balancer::look_ahead(const Survey& survey, uint64_t steps_to_survey) const {
  const auto lead = static_cast<double>(survey.lead_steps);
  const double shortest_life = lead + static_cast<double>(steps_to_survey);
  double room = 0;
  for (const Capacity& node : forecast_.nodes()) room += Situation::planned_fill * memory_of(node);
  for (double life = expected_life(survey);; life /= 2) {
    Loads later =
        forecast_.loads_after(std::min<double>(lead + std::max(life, shortest_life), survey.steps_left));
    if (life <= shortest_life || total(later, &Load::bytes) <= room)
      return {forecast_.loads_after(lead), std::move(later)};
  }
}

void Balancer::handed_over(double seconds) {
  if (!(seconds > 0) || moves_ == 0) return;
  const double carrying = std::max(seconds - fixed_steps * adopted_.slowest_seconds, 0.3 * seconds);
  // A small hand-over says little about the cost of a byte.
  const double trust = (moves_ == 1 ? 0.9 : 0.5) * std::min(1.0, adopted_.hand_over_bytes / telling_bytes);
  seconds_per_byte_ *= std::pow(carrying / adopted_.hand_over_bytes / seconds_per_byte_, trust);
}

/// Each node's time is lowered by `doubts` standard errors.
Balancer::Outlook Balancer::outlook(const Layout& layout, const Horizon& horizon, double doubts) const {
  const std::vector<Burden> later = burdens(layout, horizon.later, radius_);
  const std::vector<Burden> at_move = burdens(layout, horizon.at_move, 0);
  Outlook outlook;
  for (NodeIndex node = 0; node < layout.nodes; ++node) {
    const Capacity& capacity = forecast_.nodes()[node];
    const Burden& move = at_move[node];
    const double seconds = later[node].work / capacity.power() * std::exp(-doubts * forecast_.doubt(node));
    outlook.slowest_seconds = std::max(outlook.slowest_seconds, seconds);
    outlook.border_seconds +=
        (ghost_share * later[node].ghost_work / capacity.power() + box_seconds * move.boxes) / layout.nodes;
    outlook.fill = std::max(outlook.fill, std::max(later[node].bytes, move.bytes) / memory_of(capacity));
    if (move.bytes_in > 0) {
      outlook.hand_over_fill =
          std::max(outlook.hand_over_fill, (move.bytes + move.bytes_out) / memory_of(capacity));
    }
    outlook.hand_over_bytes = std::max(outlook.hand_over_bytes, move.bytes_in + move.bytes_out + fixed_bytes);
  }
  return outlook;
}

/// Only those whose hand-over fits in memory, with some room for error.
std::vector<Balancer::Proposal> Balancer::proposals(const Layout& layout, const Horizon& horizon) const {
  const std::vector<Burden> held = burdens(layout, horizon.later, 0);
  const std::vector<Capacity> nodes = usable(layout, horizon.later, held, forecast_.nodes());
  std::vector<Proposal> found;
  for (const Planner planner : planners_) {
    for (const double stride : {1.0, 0.4, 0.15}) {
      Layout next = planner({layout, horizon.later, part_way(held, nodes, stride)});
      const Outlook next_outlook = outlook(next, horizon);
      if (next_outlook.hand_over_fill > hopeless_fill) continue;
      found.push_back({std::move(next), next_outlook});
      break;
    }
  }
  return found;
}

double Balancer::hand_over_seconds(const Outlook& next) const {
  return fixed_steps * next.slowest_seconds + seconds_per_byte_ * next.hand_over_bytes;
}

double Balancer::profit(const Outlook& now, const Outlook& next, const Survey& survey) const {
  const auto left = static_cast<double>(survey.steps_left - survey.lead_steps);
  const double lasting = std::min(left, lasting_steps);
  const double lately = steps_since_move(survey) / std::min(patience_, 2.0);
  const double paying = std::min(
      left, forecast_.changing() && moves_ > 0 ? lately : std::max(lately, lasting_steps / patience_));
  const double balance_gain = now.slowest_seconds - next.slowest_seconds;
  const double border_gain = now.border_seconds - next.border_seconds;
  const double cost = hand_over_seconds(next);
  const double profit =
      balance_gain * paying + border_gain * std::max(paying, lasting / 4 / patience_) - cost;
  return balance_gain + border_gain > least_gain * now.slowest_seconds ? profit : std::min(profit, 0.0);
}

std::optional<Balancer::Proposal> Balancer::choose(const Layout& layout, const Outlook& now,
                                                   const Horizon& horizon, const Survey& survey) {
  const bool urgent = now.fill > urgent_fill;
  const double even_seconds = Situation{layout, horizon.later, forecast_.nodes()}.even_seconds();
  const bool balanced = now.slowest_seconds <= (1 + least_gain) * even_seconds;
  if (balanced && !urgent && survey.step < review_step_ + review_steps) return std::nullopt;
  review_step_ = survey.step;

  std::vector<Proposal> found = proposals(layout, horizon);
  std::erase_if(found, [&](const Proposal& next) {
    if (urgent) return next.outlook.fill > now.fill - 0.02;
    return next.outlook.fill > urgent_fill || profit(now, next.outlook, survey) <= 0;
  });
  if (found.empty()) return std::nullopt;
  return std::move(*std::ranges::max_element(found, {}, [&](const Proposal& next) {
    return std::pair(-std::max(next.outlook.fill, urgent_fill), profit(now, next.outlook, survey));
  }));
}

void Balancer::note_move(const Proposal& proposal, const Outlook& now, const Survey& survey) {
  spdlog::info(
      "step {}: a new layout of {} boxes should take a step from {:.2f} to {:.2f} ms, and cost {:.0f} ms",
      survey.step + survey.lead_steps, proposal.layout.tree.branches().size() / 2 + 1,
      1e3 * now.slowest_seconds, 1e3 * proposal.outlook.slowest_seconds,
      1e3 * hand_over_seconds(proposal.outlook));
  patience_ = forecast_.changing() ? 1 : std::min(3 * patience_, most_patience);
  adopted_ = proposal.outlook;
  move_step_ = survey.step + survey.lead_steps;
  moved_ = true;
  ++moves_;
}

/// `stuck` says that a node is expected to overflow, and that no layout helps.
uint64_t Balancer::bytes_needed(const Survey& survey, bool stuck) const {
  double memory = 0, fullest = 0;
  for (size_t node = 0; node < survey.loads.size(); ++node) {
    const double held = survey.loads[node].total(&Patch::bytes);
    memory += memory_of(forecast_.nodes()[node]);
    fullest = std::max(fullest, held / memory_of(forecast_.nodes()[node]));
  }
  if (!stuck || fullest < hopeless_fill) return 0;
  const double later = total(forecast_.loads_after(static_cast<double>(survey.steps_left)), &Load::bytes);
  const double needed = planners_.empty() ? fullest * memory : memory;
  return static_cast<uint64_t>(std::min(std::max(later, needed) / Situation::planned_fill, 0x1p63));
}

/// Soon after a move, and whenever a node's time or memory changes fast; otherwise ever more seldom.
uint64_t Balancer::steps_to_next_survey(const Survey& survey) const {
  const std::vector<Capacity>& nodes = forecast_.nodes();
  std::vector<double> slowing(nodes.size()), filling(nodes.size());
  double slowest = 1e-6;
  for (const Load& load : forecast_.loads_after(0)) {
    slowing[load.owner] += load.growth * load.work / nodes[load.owner].power();
    filling[load.owner] += load.growth * load.bytes / memory_of(nodes[load.owner]);
  }
  for (size_t node = 0; node < nodes.size(); ++node) {
    slowest = std::max(slowest, survey.loads[node].total(&Patch::seconds) / nodes[node].threads);
  }
  const double for_time =
      planners_.empty() ? 100 : 0.02 * slowest / std::max(std::ranges::max(slowing), 1e-12);
  const double for_memory = 0.04 / std::max(std::ranges::max(filling), 1e-12);
  // A survey costs the coordinator time for each node, and short steps are noisy.
  const double fewest = std::clamp((0.03 + 4e-4 * nodes.size()) / slowest, 8.0, 200.0);
  const double steps = std::max(fewest, std::min({for_time, 0.5 * steps_since_move(survey), 80.0}));
  return static_cast<uint64_t>(std::max(1.0, std::min(steps, for_memory)));
}

/// In steps, of a new layout. Where bytes are dear it is long, which also moves agents before they multiply.
double Balancer::expected_life(const Survey& survey) const {
  double bytes = 0, seconds = 1e-9;
  for (size_t node = 0; node < survey.loads.size(); ++node) {
    bytes += survey.loads[node].total(&Patch::bytes);
    seconds += survey.loads[node].total(&Patch::seconds) / forecast_.nodes()[node].threads;
  }
  const double steps_to_move_all = seconds_per_byte_ * bytes / seconds;
  return std::min(std::max(steps_since_move(survey), 1.5 * steps_to_move_all), longest_life);
}

double Balancer::steps_since_move(const Survey& survey) const {
  return static_cast<double>(std::max(survey.step, *move_step_) - *move_step_);
}

}  // namespace halo
