// How the tip of a neurite steers, advances, branches and stops.
#pragma once

#include "tissue.hpp"

namespace cortex {

inline constexpr float segment_length = 2;
inline constexpr float apical_speed = 1;
inline constexpr float basal_speed = 0.5;
inline constexpr double apical_branching = 0.038;
inline constexpr double basal_forking = 0.006;
/// How far each sort of branch goes, on average, with an ordinary supply and no signals.
inline constexpr float basal_reach = 50;
inline constexpr float oblique_reach = 30;

inline bool on_main_shaft(const Segment& segment) {
  return segment.type == NeuriteType::apical && segment.order == 0;
}

inline float speed_of(const Segment& cone) {
  return cone.type == NeuriteType::apical ? apical_speed : basal_speed;
}

/// Grows a cone by one step along its heading, and returns how far its far end moves.
inline Vec3 advance(Segment& cone) {
  const Vec3f growth = speed_of(cone) * cone.heading;
  cone.shaft += growth;
  cone.length += speed_of(cone);
  cone.reach -= speed_of(cone) / cone.supply;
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
inline void sprout(Self<Segment> self, Segment daughter) {
  const Vec3 offset = advance(daughter);
  self->daughters[self->daughters[0] ? 1 : 0] = self.give_birth(daughter, offset);
  self->is_cone = false;
}

/// A random direction at right angles to the cone's heading.
inline Vec3f sideways(Self<Segment> self) {
  return unit(cross(self->heading, narrow(self.random_direction())));
}

/// Starts a branch of the next order, turned aside by `turn`.
inline void branch(Self<Segment> self, Vec3f turn) {
  Segment daughter = successor(self);
  daughter.heading = unit(self->heading + turn);
  ++daughter.order;
  if (on_main_shaft(*self)) daughter.reach = oblique_reach * static_cast<float>(self.uniform(0.5, 1.5));
  sprout(self, daughter);
}

inline void fork(Self<Segment> self, float spread) {
  const Vec3f turn = spread * sideways(self);
  branch(self, turn);
  branch(self, -turn);
}

/// Cones keep their course, waver, and turn towards signals. Apical ones also climb the cue.
inline void steer(Self<Segment> self, const Tissue& tissue) {
  Vec3 course = widen(self->heading + 0.3F * self->attraction) + self.jitter(0.15);
  if (self->type == NeuriteType::apical) {
    course += (on_main_shaft(*self) ? 0.2 : 0.015) * unit(self.gradient(tissue.cue));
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
    fork(self, 1.5F);
  } else if (main_shaft && self.chance(apical_branching)) {
    sprout(self, successor(self));
    branch(self, 2 * sideways(self));
  } else if (self->type == NeuriteType::basal && self.chance(basal_forking)) {
    fork(self, 0.5F);
  } else if (self->length + speed_of(*self) > self->full_length) {
    sprout(self, successor(self));
  } else {
    return advance(*self);
  }
  return {};
}

}  // namespace cortex
