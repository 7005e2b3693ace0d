// Signal particles wander until they decay or meet a growth cone. The particle chooses the cone, and
// only once, which is why no two cones can take up the same one.
#pragma once

#include "tissue.hpp"

namespace cortex {

inline constexpr double signal_wander = 1.1;

/// The nearest growth cone in range that is not of the neuron that released the signal.
inline std::optional<halo::Neighbour<Segment>> nearest_cone(Self<Signal> self, const Tissue& tissue) {
  std::optional<halo::Neighbour<Segment>> nearest;
  for (const auto segment : self.neighbours(tissue.cones, tissue.capture_range)) {
    if (segment->neuron == self->source) continue;
    if (!nearest || segment.distance() < nearest->distance()) nearest = segment;
  }
  return nearest;
}

inline void tell_nearest_cone(Self<Signal> self, const Tissue& tissue) {
  const auto cone = nearest_cone(self, tissue);
  if (!cone) return;
  self.send(*cone, Uptake{narrow(unit(-cone->offset())), self->layer});
  self->caught = true;
}

void step_signal(Agents<Signal> auto& self, const Tissue& tissue) {
  self.observe(tissue.signals_alive);
  auto is_gone = self->caught;
  self.when(!self->caught, [&] {
    is_gone = self.chance(tissue.signal_decay);
    self.when(is_gone, [&] { self.observe(tissue.signals_decayed); });
  });
  self.when(is_gone, [&] { self.die(); });
  self.when(!is_gone, [&] {
    const auto meets_cone = !self.neighbours(tissue.cones, tissue.capture_range).empty();
    self.rarely(meets_cone, [&](Self<Signal> one) { tell_nearest_cone(one, tissue); });
    self.when(!self->caught, [&] { self.move_by(self.jitter(signal_wander)); });
  });
}

}  // namespace cortex
