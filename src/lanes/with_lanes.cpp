#include "lanes/with_lanes.hpp"

#include "agents/forwarding_rules.hpp"
#include "lanes/step_batch.hpp"
#include "lanes/term_on_lanes.hpp"

namespace halo {
namespace {

class RulesWithLanes final : public ForwardingRules {
 public:
  RulesWithLanes(std::unique_ptr<detail::Plugin> rules, World& world,
                 const on_lanes::WhileFrozen& while_frozen, OffLanes& off_lanes)
      : ForwardingRules(*rules), rules_(std::move(rules)), kinds_(world.kinds.size()) {
    if (!while_frozen) return;
    for (uint32_t kind = 0; kind < world.kinds.size(); ++kind) {
      std::string obstacle;
      kinds_[kind] = on_lanes::KindOnLanes::make(*rules_, world, kind, while_frozen, obstacle);
      if (!obstacle.empty()) off_lanes.kinds[kind] = obstacle;
      if (kinds_[kind]) world.slot_layouts[kind] = kinds_[kind]->layout();
    }
    for (detail::PairSumSpec& sum : world.pair_sums) {
      for (detail::PairTerm& term : sum.terms) {
        std::string obstacle;
        on_lanes::put_term_on_lanes(term, world, while_frozen, obstacle);
        if (!obstacle.empty()) off_lanes.terms[{term.self_kind, term.other_kind}] = obstacle;
      }
    }
  }

  /// Unlike the plug-in's own, it may be called at any time.
  const detail::lanes::Rule* rule_on_lanes(uint32_t kind) const override {
    return kinds_[kind] ? &kinds_[kind]->rule : nullptr;
  }

  void step(const World& world, detail::Batch& batch, Simd simd) const override {
    if (!kinds_[batch.kind]) return rules_->step(world, batch, simd);
    on_lanes::step_batch(*kinds_[batch.kind], world, batch, simd);
  }

  void to_slots(uint32_t kind, const std::byte* records, size_t count, const detail::Columns& columns,
                size_t first) const override {
    const on_lanes::KindOnLanes* const split = kinds_[kind].get();
    if (split == nullptr) return rules_->to_slots(kind, records, count, columns, first);
    for (size_t i = 0; i < count; ++i)
      split->to_slot(records + i * split->record.bytes(), columns, first + i);
  }

  void to_records(uint32_t kind, const detail::Columns& columns, size_t first, size_t count,
                  std::byte* records) const override {
    const on_lanes::KindOnLanes* const split = kinds_[kind].get();
    if (split == nullptr) return rules_->to_records(kind, columns, first, count, records);
    for (size_t i = 0; i < count; ++i)
      split->record.join(columns, first + i, records + i * split->record.bytes());
  }

 private:
  std::unique_ptr<detail::Plugin> rules_;
  std::vector<std::unique_ptr<const on_lanes::KindOnLanes>>
      kinds_;  ///< null for those that are stepped singly
};

}  // namespace

std::unique_ptr<detail::Plugin> with_lanes(std::unique_ptr<detail::Plugin> rules, World& world,
                                           const on_lanes::WhileFrozen& while_frozen, OffLanes& off_lanes) {
  return std::make_unique<RulesWithLanes>(std::move(rules), world, while_frozen, off_lanes);
}

}  // namespace halo
