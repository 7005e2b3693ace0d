// How the tip of a neurite steers, advances, branches and stops. The segments' kind needs a field `cone`.
//
// A cone lengthens its own segment. When that is full, a daughter takes over, with a copy of the model's own
// fields.
#pragma once

#include <cmath>
#include <stdexcept>
#include <utility>

#include "halo/neurite/segment.hpp"

namespace halo::neurite {

struct Cone {
  Vec3f heading;
  float full_length = 0;  ///< at which a new segment takes over
  float reach = 0;        ///< how much farther the cone can go
  HALO_FIELDS(heading, full_length, reach)
};

/// One sort of neurite.
struct Growth {
  Type type = Type::dendrite;
  float speed = 0.5;         ///< at most Mechanics::longest_move
  float segment_length = 2;  ///< at most 15/16 of world.radius
  double waver = 0.15;       ///< the largest random turn in a step, on each axis
  double reach = 50;         ///< the mean length from the cell's centre to a tip; each gets 0.7 to 1.3 of it
  double forking = 0;        ///< the chance in a step of splitting into two, which both go on as far
  double branching = 0;      ///< the chance in a step that the main shaft puts out a branch to the side
  double branch_reach = 30;

  /// Starts a neurite from a cell body. Its first segment grows from the centre, so it is longer by the
  /// radius.
  template <class SegmentKind, class SomaKind>
  Id start(Agent<SomaKind>& self, Vec3 direction, SegmentKind root = {}) const {
    const auto slot = std::ranges::find(self->soma.neurites, Id{});
    if (slot == self->soma.neurites.end()) throw std::length_error("a cell body can have 8 neurites at most");
    root.segment = {.neuron = self.id(), .type = type, .parent = self.id()};
    root.cone = {narrow(unit(self.flattened(direction))), self->soma.diameter / 2 + segment_length,
                 drawn(self, reach)};
    return *slot = give_birth(self, root);
  }

  /// One step of a growth cone. `guidance` is added to its heading, whose length is 1.
  /// Returns how far it moves by growing, for Mechanics::move.
  template <class Kind>
  Vec3 grow(Agent<Kind>& self, Vec3 guidance = {}) const {
    const double progress = give_back_lost_growth(*self);
    self->cone.heading =
        narrow(unit(self.flattened(widen(self->cone.heading) + guidance + self.jitter(waver))));
    if (self->cone.reach <= 0) {
      self->segment.is_cone = false;
    } else if (self.chance(progress * forking)) {
      fork(self, 0.5F);
    } else if (self->segment.order == 0 && self.chance(progress * branching)) {
      const Vec3f turn = 2 * sideways(self);
      sprout(self, {}, 0, self->cone.reach);
      sprout(self, turn, 1, drawn(self, branch_reach));
    } else if (self->segment.length + speed > self->cone.full_length) {
      return hand_over(self);
    } else {
      return advance(*self, speed);
    }
    return {};
  }

  /// Splits a cone into two, in place of `grow`. `spread` is the tangent of each one's turn.
  template <class Kind>
  void fork(Agent<Kind>& self, float spread) const {
    const Vec3f turn = spread * sideways(self);
    sprout(self, turn, 1, self->cone.reach);
    sprout(self, -turn, 1, self->cone.reach);
  }

 private:
  static float drawn(Random& random, double mean) {
    return static_cast<float>(mean * random.uniform(0.7, 1.3));
  }

  /// Growth that a wall, a neighbour or the link has prevented is still to come. Returns the share of the
  /// last step's that counts. Branches come in proportion, or a cone that is held back would fork without
  /// end.
  double give_back_lost_growth(auto& agent) const {
    constexpr float most_lost = 15.0F / 16;  // so that a cone that is stuck stops at last
    const float grown = length(agent.segment.shaft);
    const float lost = std::min(std::exchange(agent.segment.length, grown) - grown, most_lost * speed);
    agent.cone.reach += lost;
    return lost > 0 ? 1 - lost / speed : 1;
  }

  /// A random direction at right angles to the cone's heading.
  static Vec3f sideways(auto& self) {
    return unit(narrow(self.flattened(widen(cross(self->cone.heading, narrow(self.random_direction()))))));
  }

  /// If whole steps do not fill a segment, it shares this step's growth with its daughter.
  Vec3 hand_over(auto& self) const {
    const float unfilled = segment_length - speed * std::floor(segment_length / speed);
    const float own = unfilled > segment_length / 64 ? self->cone.full_length - self->segment.length : 0;
    const Vec3 move = own > 0 ? advance(*self, own) : Vec3{};
    sprout(self, {}, 0, self->cone.reach, std::max(own, 0.0F));
    return move;
  }

  /// The parent has `grown` by so much of this step's growth.
  Id give_birth(auto& self, auto cone, float grown = 0) const {
    advance(cone, speed - grown);
    const Vec3 offset = AbsorbingWalls(self.world()).stopped(self, widen(speed * cone.cone.heading));
    return self.give_birth(cone, offset);
  }

  /// A segment is straight, so growth across it would add nothing to its length. If the heading wavers far
  /// within one segment, the cone therefore keeps near to its shaft, and leaves the turn to its daughter.
  Vec3f course(Vec3f shaft, const Cone& cone) const {
    if (waver * waver * cone.full_length <= 0.5 * speed || shaft == Vec3f{}) return cone.heading;
    const Vec3f along = unit(shaft);
    return unit(along + at_most(cone.heading - dot(cone.heading, along) * along, 0.2F));
  }

  Vec3 advance(auto& agent, float way) const {
    if (!(speed >= 0)) throw std::range_error("a Growth's speed may not be negative: use retract");
    const Vec3f growth = way * course(agent.segment.shaft, agent.cone);
    agent.segment.shaft += growth;
    agent.segment.length += way;
    agent.cone.reach -= way;
    return widen(growth);
  }

  /// Hands the growth cone on to a daughter.
  template <class Kind>
  void sprout(Agent<Kind>& self, Vec3f turn, int orders, float new_reach, float grown = 0) const {
    Segment& segment = self->segment;
    Kind daughter = *self;
    daughter.segment = {.neuron = segment.neuron,
                        .type = segment.type,
                        .parent = self.id(),
                        .path = segment.path,
                        .order = static_cast<uint16_t>(segment.order + orders)};
    daughter.cone = {unit(self->cone.heading + turn), segment_length, new_reach};
    if constexpr (requires { daughter.site.used; }) daughter.site.used = false;
    segment.daughters[segment.daughters[0] ? 1 : 0] = give_birth(self, daughter, grown);
    segment.is_cone = false;
  }
};

}  // namespace halo::neurite
