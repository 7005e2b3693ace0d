// What every segment of a neurite does: it carries material out and trophic factor in, tends its
// spines, and is pulled and pushed.
#pragma once

#include "growth_cones.hpp"
#include "mechanics.hpp"

namespace cortex {

inline constexpr float background_signal = 0.01F;
/// A segment that is held farther than this from its shaft slowly takes the new shape.
inline constexpr float yield_strain = 0.25;

template <class Parent>
void follow_parent(Self<Segment> self, Links& links, const Tissue& tissue) {
  const halo::Neighbour<Parent> parent = linked<Parent>(self, self->parent);
  links.add(parent.offset(), -self->shaft);
  self->supply = tissue.supply_passed_on * parent->supply;

  const Vec3f displacement = -narrow(parent.offset()) - self->shaft;
  relax(self->strain, std::max(length(displacement), yield_strain / 2), 0.1F);
  if (self->strain > yield_strain) self->shaft = at_most(self->shaft + 0.05F * displacement, self->length);
}

/// A segment's cross-section is in proportion to the tips that it feeds.
inline void follow_daughters(Self<Segment> self, Links& links) {
  int tips = 0;
  self->trophic = 0;
  for (const Id id : self->daughters) {
    if (!id) break;
    const auto daughter = linked<Segment>(self, id);
    links.add(daughter.offset(), daughter->shaft);
    tips += daughter->tips;
    self->trophic += daughter->trophic;
  }
  self->tips = static_cast<uint16_t>(std::max(tips, 1));
  self->diameter = std::min(0.5F * halo::sqrt(static_cast<float>(self->tips)), thickest_segment);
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
inline void tend_spines(Segment& segment) {
  for (size_t layer = 0; layer < layers; ++layer) {
    relax(segment.bound[layer], background_signal * segment.receptors[layer], 0.02F);
    relax(segment.spines[layer], segment.supply * segment.bound[layer], 0.005F);
    segment.trophic += segment.spines[layer];
  }
}

inline void step_segment(Self<Segment> self, const Tissue& tissue) {
  Links links;
  if (self->parent == self->neuron) {
    follow_parent<Soma>(self, links, tissue);
  } else {
    follow_parent<Segment>(self, links, tissue);
  }
  follow_daughters(self, links);
  take_up_signals(self, tissue);
  tend_spines(*self);

  const Vec3 growth = self->is_cone ? grow(self, tissue) : Vec3{};
  self.move_by(allowed(links, growth + links.pull(link_stiffness) + self.sum(tissue.contact).vector));
}

}  // namespace cortex
