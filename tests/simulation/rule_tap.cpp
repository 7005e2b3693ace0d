#include "rule_tap.hpp"

namespace halo::simulation {

class RuleTap::TappedRules final : public detail::Plugin {
 public:
  TappedRules(RuleTap& tap, ModelPtr model) : tap_(tap), model_(std::move(model)), rules_(*model_->rules) {}

  void step(const World& world, detail::Batch& batch, Simd simd) const override {
    tap_.note_batch(batch);
    rules_.step(world, batch, simd);
  }

  const char* name() const override { return rules_.name(); }
  bool fuses_multiply_add() const override { return rules_.fuses_multiply_add(); }
  bool skips_rounding() const override { return rules_.skips_rounding(); }
  bool vectorises_loops() const override { return rules_.vectorises_loops(); }
  bool looks_at(uint32_t kind) const override { return rules_.looks_at(kind); }
  void parameters(Parameters& parameters) override { rules_.parameters(parameters); }
  void setup(World& world) override { rules_.setup(world); }
  void populate(const World& world, uint64_t seed, uint64_t index, detail::Nursery& nursery) const override {
    rules_.populate(world, seed, index, nursery);
  }
  void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                  detail::Nursery& nursery) const override {
    rules_.add_agents(world, addition, seed, step, index, nursery);
  }
  void show(uint32_t kind, const std::byte* records, size_t count, std::byte* visible) const override {
    rules_.show(kind, records, count, visible);
  }
  void make_default(uint32_t kind, std::byte* metadata) const override {
    rules_.make_default(kind, metadata);
  }

 private:
  RuleTap& tap_;
  ModelPtr model_;
  detail::Plugin& rules_;
};

RuleTap::RuleTap(const ModelPtr& model, const sim::SimWorld& world, Findings& findings)
    : world_(world),
      findings_(findings),
      model_(std::make_shared<const Model>(Model{.rules = std::make_unique<TappedRules>(*this, model),
                                                 .parameters = model->parameters,
                                                 .world = model->world,
                                                 .domain = model->domain})) {}

void RuleTap::note_batch(const detail::Batch& batch) {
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
