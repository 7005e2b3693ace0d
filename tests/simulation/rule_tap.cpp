#include "rule_tap.hpp"

#include "agents/forwarding_rules.hpp"

namespace halo::simulation {

class RuleTap::TappedRules final : public ForwardingRules {
 public:
  TappedRules(RuleTap& tap, ModelPtr model)
      : ForwardingRules(*model->rules), tap_(tap), model_(std::move(model)) {}

  void step(const World& world, detail::Batch& batch, Simd simd) const override {
    tap_.note_batch(batch);
    ForwardingRules::step(world, batch, simd);
  }

 private:
  RuleTap& tap_;
  ModelPtr model_;
};

RuleTap::RuleTap(const ModelPtr& model, const sim::SimWorld& world, Findings& findings)
    : world_(world),
      findings_(findings),
      model_(std::make_shared<const Model>(Model{.rules = std::make_unique<TappedRules>(*this, model),
                                                 .parameters = model->parameters,
                                                 .world = model->world,
                                                 .domain = model->domain})) {}

void RuleTap::note_batch(const detail::Batch& batch) {
  updates_[batch.step] +=
      batch.count - std::count(batch.states, batch.states + batch.count, detail::SlotState::skipped);
  uint64_t& highest = highest_steps_[&world_.current()->machine()];
  highest = std::max(highest, batch.step);
  // This block is still at the state that it reads, and another has made the one after `highest`.
  const uint64_t apart = highest + 1 - batch.step;
  if (apart >= 2) findings_.count("blocks of a node are 2 or more steps apart");
  if (apart >= 4) findings_.count("blocks of a node are 4 or more steps apart");
  if (!model_->world.conditions.empty() && batch.met_in[0] == batch.step)
    findings_.count("a condition is met");
}

}  // namespace halo::simulation
