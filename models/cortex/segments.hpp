// What every segment of a neurite does: it carries material out and trophic factor in, tends its
// spines, and is pulled and pushed. Nearly all agents are segments, so this rule runs on lanes, 16 at a time.
#pragma once

#include "growth_cones.hpp"
#include "mechanics.hpp"

namespace cortex {

inline constexpr float background_signal = 0.01F;
/// A segment that is held farther than this from its shaft slowly takes the new shape.
inline constexpr float yield_strain = 0.25;

void follow_parent(Agents<Segment> auto& self, auto& springs, const Tissue& tissue) {
  self.follow(self->parent, [&](const auto& parent) {
    springs.add(parent.offset(), -self->shaft);
    self->supply = tissue.supply_passed_on * parent->supply;

    const auto displacement = -narrow(parent.offset()) - self->shaft;
    relax(self->strain, lanes::max(length(displacement), yield_strain / 2), 0.1F);
    self.when(self->strain > yield_strain,
              [&] { self->shaft = at_most(self->shaft + 0.05F * displacement, self->length); });
  });
}

/// A segment's cross-section is in proportion to the tips that it feeds.
void follow_daughters(Agents<Segment> auto& self, auto& springs) {
  auto tips = self.each(0);
  self->trophic = 0;
  for (const auto& link : self->daughters) {
    self.follow(link, [&](const auto& daughter) {
      springs.add(daughter.offset(), daughter->shaft);
      tips += daughter->tips;
      self->trophic += daughter->trophic;
    });
  }
  self->tips = lanes::convert<uint16_t>(lanes::max(tips, 1));
  self->diameter = lanes::min(0.5F * lanes::sqrt(lanes::convert<float>(self->tips)), thickest_segment);
}

/// The message comes a step after the meeting, so the cone may have moved on to a daughter by now.
inline void take_up_signals(Self<Segment> self, const Tissue& tissue) {
  for (const auto uptake : self.messages<Uptake>()) {
    const float affinity = self->receptors.at(uptake->layer);
    self->bound.at(uptake->layer) += affinity;
    self->attraction += affinity * uptake->bearing;
    // Only near its end: a cone beside a cell body could otherwise store up reach, and its forks multiply it.
    if (self->reach < tissue.oblique_reach) self->reach += affinity * tissue.reach_per_signal;
    ++self->signals_taken;
    self.observe(tissue.signals_taken_up);
  }
}

/// Bound signal fades, but leaves lasting spines, and these yield trophic factor for the cell body.
void tend_spines(auto& segment) {
#pragma GCC unroll 6  // so that the sum stays in registers
  for (size_t layer = 0; layer < layers; ++layer) {
    relax(segment.bound[layer], background_signal * segment.receptors[layer], 0.02F);
    relax(segment.spines[layer], segment.supply * segment.bound[layer], 0.005F);
    segment.trophic += segment.spines[layer];
  }
}

void step_segment(Agents<Segment> auto& self, const Tissue& tissue) {
  Springs<lanes::Each<decltype(self), double>> springs;
  follow_parent(self, springs, tissue);
  follow_daughters(self, springs);
  self.rarely(self.has_messages(), [&](Self<Segment> one) { take_up_signals(one, tissue); });
  tend_spines(*self);

  const Vec3 growth = self.rarely(self->is_cone, [&](Self<Segment> cone) { return grow(cone, tissue); });
  self.move_by(allowed(springs, growth + springs.pull(link_stiffness) + self.sum(tissue.contact).vector));
}

}  // namespace cortex
