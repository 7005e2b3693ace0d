#include "cluster/coordinator/epochs/steering.hpp"

#include <cmath>

#include "balance/first_layout.hpp"

namespace halo {

Steering::Steering(const Domain& domain, std::vector<Capacity> nodes, const RunDefinition& definition,
                   Layout layout, uint64_t first_step)
    : domain_(domain),
      random_every_(definition.random_layout_every()),
      seed_(definition.seed()),
      balancer_(domain, std::move(nodes), !definition.balance_off()) {
  layouts_.push_back({first_step, std::move(layout)});
  if (random_every_ == 0) next_survey_ = first_step + Balancer::steps_to_first_survey;
}

void Steering::add_to(wire::Plan& plan, uint64_t from_step, uint64_t final_step) {
  const uint64_t through_step = std::min(plan.through_step(), final_step - 1);
  if (through_step <= from_step) return;
  for (uint64_t step = from_step + 1; random_every_ != 0 && step <= through_step; ++step) {
    if (step % random_every_ == 0) change(plan, step, random_layout(domain_, layout().nodes, seed_ + step));
  }
  if (advised_) {
    change(plan, from_step + 1, *std::exchange(advised_, std::nullopt));
    next_survey_ = from_step + 1 + steps_to_survey_;
  }
  if (next_survey_ && *next_survey_ <= through_step) {
    survey_ = {.step = std::max(*std::exchange(next_survey_, std::nullopt), from_step + 1)};
    survey_.loads.resize(layout().nodes);
    missing_loads_ = layout().nodes;
    plan.add_surveys(survey_.step);
  }
}

void Steering::change(wire::Plan& plan, uint64_t step, Layout layout) {
  wire::Plan::LayoutChange& change = *plan.add_layouts();
  change.set_step(step);
  change.set_layout(string_of(layout.serialise()));
  layouts_.push_back({step, std::move(layout)});
}

void Steering::take(const wire::Report::Survey& part, uint64_t last_step, uint64_t planned_step) {
  if (missing_loads_ == 0 || part.node() >= survey_.loads.size()) throw Corrupt("a survey was not asked for");
  survey_.loads[part.node()] = LoadSummary::parse(view_of(part.summary()));
  if (--missing_loads_ > 0) return;
  if (passes_over_survey()) {
    next_survey_ = survey_.step + steps_to_survey_;
    return;
  }
  survey_.steps_left = last_step - survey_.step;
  survey_.lead_steps = planned_step + 1 - survey_.step;
  Advice advice = balancer_.advise(layouts_.back().layout, survey_);
  bytes_needed_ = advice.bytes_needed;
  steps_to_survey_ = std::max<uint64_t>(1, advice.steps_to_next_survey);
  advised_ = std::move(advice.layout);
  if (!advised_) next_survey_ = survey_.step + steps_to_survey_;
}

bool Steering::passes_over_survey() {
  constexpr double real_change = 0.05;
  std::vector<double> bytes;
  for (const LoadSummary& load : survey_.loads) bytes.push_back(load.total(&Patch::bytes));
  const auto alike = [](double now, double then) { return std::abs(now - then) <= real_change * then; };
  if (std::exchange(disturbed_, false) && std::ranges::equal(bytes, known_bytes_, alike)) return true;
  known_bytes_ = std::move(bytes);
  return false;
}

bool Steering::note(const wire::StepSum& sum) {
  if (layouts_.size() == 1 || layouts_[1].step >= sum.step()) return false;
  layouts_.pop_front();
  if (random_every_ == 0) balancer_.handed_over(sum.longest_hand_over());
  return true;
}

}  // namespace halo
