// A base for whatever wraps a model's rules: it passes on every call that it does not override.
#pragma once

#include "agents/model.hpp"

namespace halo {

class ForwardingRules : public detail::Plugin {
 public:
  /// `rules` must outlive this.
  explicit ForwardingRules(detail::Plugin& rules) : rules_(rules) {}

  const char* name() const override { return rules_.name(); }
  bool fuses_multiply_add() const override { return rules_.fuses_multiply_add(); }
  bool skips_rounding() const override { return rules_.skips_rounding(); }
  bool vectorises_loops() const override { return rules_.vectorises_loops(); }
  bool looks_at(uint32_t kind) const override { return rules_.looks_at(kind); }
  double sight_of(const World& world, uint32_t kind) const override { return rules_.sight_of(world, kind); }
  const Plugin& singly() const override { return rules_.singly(); }
  const detail::lanes::Rule* rule_on_lanes(uint32_t kind) const override {
    return rules_.rule_on_lanes(kind);
  }
  void parameters(Parameters& parameters) override { rules_.parameters(parameters); }
  void setup(World& world) override { rules_.setup(world); }
  void populate(const World& world, uint64_t seed, uint64_t index, detail::Nursery& nursery) const override {
    rules_.populate(world, seed, index, nursery);
  }
  void add_agents(const World& world, uint32_t addition, uint64_t seed, uint64_t step, uint64_t index,
                  detail::Nursery& nursery) const override {
    rules_.add_agents(world, addition, seed, step, index, nursery);
  }
  void step(const World& world, detail::Batch& batch, Simd simd) const override {
    rules_.step(world, batch, simd);
  }
  void to_slots(uint32_t kind, const std::byte* records, size_t count, const detail::Columns& columns,
                size_t first) const override {
    rules_.to_slots(kind, records, count, columns, first);
  }
  void to_records(uint32_t kind, const detail::Columns& columns, size_t first, size_t count,
                  std::byte* records) const override {
    rules_.to_records(kind, columns, first, count, records);
  }
  void show(uint32_t kind, const std::byte* records, size_t count, std::byte* visible) const override {
    rules_.show(kind, records, count, visible);
  }
  void make_default(uint32_t kind, std::byte* record) const override { rules_.make_default(kind, record); }

 private:
  detail::Plugin& rules_;
};

}  // namespace halo
