// Forces: whatever touches pushes, and links pull. Motion is overdamped, so a force is a move per step.
#pragma once

#include <halo/neurite/links.hpp>

#include "tissue.hpp"

namespace cortex {

using halo::neurite::linked;
using halo::neurite::Links;

inline constexpr float largest_soma = 7.5;
inline constexpr float thickest_segment = 1.5;
/// Membranes repel from this far apart.
inline constexpr float clearance = 0.5;
inline constexpr float contact_stiffness = 0.2F;
inline constexpr double link_stiffness = 0.2;
/// No link ever gets longer. It is less than the radius, so its two ends always find each other.
inline constexpr double longest_link = 7.5;

template <class Kind, class Other>
constexpr auto contact_push = [](const halo::Pair<Kind, Other, float>& pair) {
  return halo::neurite::push(pair, (pair.self.diameter + pair.other.diameter) / 2 + clearance,
                             contact_stiffness);
};

inline halo::PairSum add_contacts(halo::World& world) {
  const halo::PairSum sum = world.pair_sum({.largest_term = 2, .antisymmetric = true});
  world.add_term(sum, contact_push<Soma, Soma>, largest_soma + clearance);
  world.add_term(sum, contact_push<Soma, Segment>, (largest_soma + thickest_segment) / 2 + clearance);
  world.add_term(sum, contact_push<Segment, Segment>, thickest_segment + clearance);
  return sum;
}

/// What is left of a move, so that no link can break.
inline Vec3 allowed(const Links& links, Vec3 move) { return links.allowed(move, longest_link, longest_move); }

}  // namespace cortex
