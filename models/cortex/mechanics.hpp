// Forces: whatever touches pushes, and links pull. Motion is overdamped, so a force is a move per step.
#pragma once

#include <halo/neurite/links.hpp>

#include "tissue.hpp"

namespace cortex {

using halo::neurite::Springs;

inline constexpr float largest_soma = 7.5;
inline constexpr float thickest_segment = 1.5;
/// Membranes repel from this far apart.
inline constexpr float clearance = 0.5;
inline constexpr float contact_stiffness = 0.2F;
inline constexpr double link_stiffness = 0.2;
/// No link ever gets longer. It is less than the radius, so its two ends always find each other.
inline constexpr double longest_link = 7.5;

template <class Kind, class Other>
void add_contact(halo::World& world, halo::PairSum sum, float farthest) {
  const auto push = [](const auto& pair) {
    return halo::neurite::push(pair, (pair.self.diameter + pair.other.diameter) / 2 + clearance,
                               contact_stiffness);
  };
  world.add_term(sum, lanes::term<Kind, Other, float>(push), halo::in_contact_within(farthest + clearance));
}

inline halo::PairSum add_contacts(halo::World& world) {
  const auto extent = [](const auto& agent) { return halo::neurite::extent(agent.diameter, clearance); };
  world.extent<Soma>(extent);
  world.extent<Segment>(extent);
  const halo::PairSum sum = world.pair_sum({.largest_term = 2, .antisymmetric = true});
  add_contact<Soma, Soma>(world, sum, largest_soma);
  add_contact<Soma, Segment>(world, sum, (largest_soma + thickest_segment) / 2);
  add_contact<Segment, Segment>(world, sum, thickest_segment);
  return sum;
}

/// What is left of a move, so that no link can break.
auto allowed(const auto& springs, const auto& move) {
  return springs.allowed(move, longest_link, longest_move);
}

}  // namespace cortex
