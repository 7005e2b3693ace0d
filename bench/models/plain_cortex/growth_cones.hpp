// How the tip of a neurite steers, advances, branches and stops.
#pragma once

#include "tissue.hpp"

namespace cortex {

inline constexpr float segment_length = 2;

inline bool on_main_shaft(const Segment& segment) {
  return segment.type == NeuriteType::apical && segment.order == 0;
}

inline float speed_of(const Segment& cone, const Tissue& tissue) {
  return cone.type == NeuriteType::apical ? tissue.apical_speed : tissue.basal_speed;
}

/// Grows a cone by one step along its heading, and returns how far its far end moves.
inline Vec3 advance(Segment& cone, const Tissue& tissue) {
  const float speed = speed_of(cone, tissue);
  const Vec3f growth = speed * cone.heading;
  cone.shaft += growth;
  cone.length += speed;
  cone.reach -= speed / cone.supply;
  return widen(growth);
}

/// A new segment that carries on from `cone`, with its receptors, memory and reach.
inline Segment successor(Self<Segment> cone) {
  return {.neuron = cone->neuron,
          .supply = cone->supply,
          .type = cone->type,
          .parent = cone.id(),
          .order = cone->order,
          .heading = cone->heading,
          .attraction = cone->attraction,
          .full_length = segment_length,
          .reach = cone->reach,
          .receptors = cone->receptors};
}

/// Hands the growth cone on to a daughter.
inline void sprout(Self<Segment> self, Segment daughter, const Tissue& tissue) {
  const Vec3 offset = advance(daughter, tissue);
  self->daughters[self->daughters[0] ? 1 : 0] = self.give_birth(daughter, offset);
  self->is_cone = false;
}

/// A random direction at right angles to the cone's heading.
inline Vec3f sideways(Self<Segment> self) {
  return unit(cross(self->heading, narrow(self.random_direction())));
}

/// Starts a branch of the next order, turned aside by `turn`.
inline void branch(Self<Segment> self, Vec3f turn, const Tissue& tissue) {
  Segment daughter = successor(self);
  daughter.heading = unit(self->heading + turn);
  ++daughter.order;
  if (on_main_shaft(*self))
    daughter.reach = tissue.oblique_reach * static_cast<float>(self.uniform(0.5, 1.5));
  sprout(self, daughter, tissue);
}

inline void fork(Self<Segment> self, float spread, const Tissue& tissue) {
  const Vec3f turn = spread * sideways(self);
  branch(self, turn, tissue);
  branch(self, -turn, tissue);
}

/// Cones keep their course, waver, and turn towards signals. Apical ones also climb the cue.
inline void steer(Self<Segment> self, const Tissue& tissue) {
  Vec3 course =
      widen(self->heading + tissue.signal_attraction * self->attraction) + self.jitter(tissue.waver);
  if (self->type == NeuriteType::apical) {
    course += (on_main_shaft(*self) ? tissue.apical_guidance : 0.015) * unit(self.gradient(tissue.cue));
  }
  self->heading = narrow(unit(course));
  self->attraction *= 0.8F;
}

/// One step of a growth cone. Returns how far it moves by growing.
inline Vec3 grow(Self<Segment> self, const Tissue& tissue) {
  steer(self, tissue);
  const bool main_shaft = on_main_shaft(*self);
  if (self->reach <= 0) {
    self->is_cone = false;
  } else if (main_shaft && self.concentration(tissue.cue) > tissue.tuft_cue) {
    fork(self, 1.5F, tissue);
  } else if (main_shaft && self.chance(tissue.apical_branching)) {
    sprout(self, successor(self), tissue);
    branch(self, 2 * sideways(self), tissue);
  } else if (self->type == NeuriteType::basal && self.chance(tissue.basal_forking)) {
    fork(self, 0.5F, tissue);
  } else if (self->length + speed_of(*self, tissue) > self->full_length) {
    sprout(self, successor(self), tissue);
  } else {
    return advance(*self, tissue);
  }
  return {};
}

}  // namespace cortex
