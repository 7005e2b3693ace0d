#include "cluster/coordinator/epochs/ledger.hpp"

#include <fmt/format.h>

#include "cluster/costs.hpp"
#include "cluster/history_size.hpp"

namespace halo {

std::optional<std::string> Ledger::enter(const StepTotal& step) {
  const wire::StepSum& sum = step.sum;
  const uint64_t before = std::exchange(agents_, sum.agents());
  if (sum.step() == opening_.step) {
    if (sum.agents() == opening_.agents.value_or(sum.agents())) return std::nullopt;
    return fmt::format("step {} was saved with {} agents, but {} were restored", sum.step(), *opening_.agents,
                       sum.agents());
  }
  if (sum.agents() + sum.deaths() != before + sum.births()) {
    return fmt::format(
        "the ledger does not hold at step {}: {} agents, {} births and {} deaths became {} agents",
        sum.step(), before, sum.births(), sum.deaths(), sum.agents());
  }
  if (sum.step() > opening_.announced_step) {
    add_row(step);
    add_costs_of(sum);
    add_kept_bytes(step.packed_bytes + bytes_beside_kept_report);
  }
  return std::nullopt;
}

void Ledger::add_row(const StepTotal& step) {
  const bool first = pages_.told.ledger().empty();
  LedgerRow& row = *pages_.told.add_ledger();
  row.set_step(step.sum.step());
  row.set_agents(step.sum.agents());
  row.set_births(step.sum.births());
  row.set_deaths(step.sum.deaths());
  row.set_agent_messages_sent(step.sum.agent_messages_sent());
  row.set_agent_messages_dropped(step.sum.agent_messages_dropped());
  for (const Observations::Value& value : step.observations.values()) {
    row.mutable_observed()->Add(value.numbers.begin(), value.numbers.end());
    if (!first) continue;
    SavedStep::Observable& observable = *pages_.told.add_observables();
    observable.set_name(value.name);
    observable.set_numbers(static_cast<uint32_t>(value.numbers.size()));
  }
}

void Ledger::add_costs_of(const wire::StepSum& sum) {
  CostSums& costs = pages_.costs;
  StepSplit mean;
  add_split(mean, sum.seconds(), 1.0 / opening_.nodes);
  count_step(costs, sum.agents(), mean);
  costs.set_ghosts(costs.ghosts() + sum.ghosts());
  costs.set_halo_bytes(costs.halo_bytes() + sum.halo_bytes());
  costs.set_hand_over_bytes(costs.hand_over_bytes() + sum.hand_over_bytes());
  const bool whole_window = sum.step() >= opening_.step + window_steps;
  if (whole_window && sum.window_compute() > 0) {
    count_imbalance(costs, sum.window_slowest() * opening_.nodes / sum.window_compute());
  }
}

}  // namespace halo
