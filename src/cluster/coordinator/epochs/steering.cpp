#include "cluster/coordinator/epochs/steering.hpp"

#include <cmath>

#include "balance/first_layout.hpp"
#include "balance/summary.hpp"
#include "cluster/wire.hpp"

namespace halo {

Steering::Steering(const Domain& domain, std::vector<Capacity> nodes, const RunDefinition& definition,
                   Layout layout, uint64_t first_step)
    : domain_(domain),
      random_every_(definition.random_layout_every()),
      seed_(definition.seed()),
      may_move_(!definition.balance_off()),
      balancer_(std::move(nodes)),
      path_(first_step, std::make_shared<const Layout>(std::move(layout))),
      noted_(path_.at(first_step)),
      surveyed_step_(first_step) {}

/// Every 8 steps, but fewer if they take over a second, and more if surveys would keep the coordinator busy.
uint64_t Steering::steps_between_surveys(double step_seconds) const {
  if (step_seconds <= 0) return 4;
  const double least_seconds = std::max(0.1, 1e-3 * layout().nodes);
  return static_cast<uint64_t>(
      std::max(std::clamp(1 / step_seconds, 2.0, 8.0), std::min(least_seconds / step_seconds, 64.0)));
}

void Steering::add_to(wire::Plan& plan, uint64_t from_step, uint64_t final_step, double step_seconds) {
  const uint64_t through_step = plan.through_step();
  for (uint64_t step = from_step + 1; random_every_ != 0 && step <= through_step; ++step) {
    if (step % random_every_ != 0) continue;
    const bool jumps = step / random_every_ % 3 != 2;
    Layout next = jumps ? random_layout(domain_, path_.last().nodes, seed_ + step)
                        : randomly_shifted(path_.last(), seed_ + step);
    change({step, jumps ? 1 : random_every_, std::make_shared<const Layout>(std::move(next))});
  }
  for (const LayoutChange& change : std::exchange(unsent_, {})) {
    wire::Plan::LayoutChange& sent = *plan.add_layouts();
    sent.set_step(change.first_step);
    sent.set_steps(change.steps);
    sent.set_layout(string_of(change.layout->serialise()));
  }
  while (random_every_ == 0) {
    const uint64_t step = std::max(surveyed_step_ + steps_between_surveys(step_seconds), from_step + 1);
    if (step > through_step || step >= final_step) break;
    surveys_[step] = {{.steps = step - std::exchange(surveyed_step_, step)}, path_.last().nodes};
    plan.add_surveys(step);
  }
}

void Steering::change(LayoutChange change) {
  path_.add(change);
  unsent_.push_back(std::move(change));
}

void Steering::take(const wire::Report::Survey& part, uint64_t last_step, uint64_t planned_step) {
  const auto open = surveys_.find(part.step());
  if (open == surveys_.end()) throw Corrupt("a survey was not asked for");
  std::ranges::copy(LoadSummary::parse(view_of(part.summary())).patches,
                    std::back_inserter(open->second.survey.loads));
  if (--open->second.missing_parts > 0) return;
  Survey survey = std::move(surveys_.extract(open).mapped().survey);

  const uint64_t first_step = std::max(planned_step, path_.last_step()) + 1;
  survey.lead_steps = first_step - part.step();
  survey.steps_left = last_step - std::min(last_step, first_step);
  const bool may_move = may_move_ && first_step <= planned_step + survey.steps;
  Advice advice = balancer_.advise(path_.last(), survey, may_move);
  bytes_needed_ = advice.bytes_needed;
  if (advice.layout)
    change({first_step, advice.steps, std::make_shared<const Layout>(std::move(*advice.layout))});
}

uint64_t Steering::note(uint64_t step) {
  const uint64_t before = path_.changes_begun();
  noted_ = path_.at(step);
  return path_.changes_begun() - before;
}

}  // namespace halo
