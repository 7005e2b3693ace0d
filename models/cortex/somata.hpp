// The life of a cell body: a progenitor divides; its daughter migrates, settles in its layer, puts out
// neurites and releases signals.
#pragma once

#include "growth_cones.hpp"
#include "mechanics.hpp"

namespace cortex {

/// A cell body gives way to a force this much less than a segment does.
inline constexpr double soma_mobility = 0.3;

/// One hill and one hollow across the sheet, whatever its size. By default the fastest divide four times as
/// often as the slowest.
inline Soma new_progenitor(halo::Random& random, Vec3 position, const Tissue& tissue) {
  const double turn = 2 * halo::pi / tissue.side;
  const double vigour = 1 - 0.4 * tissue.unevenness * halo::cos(turn * position.x) -
                        0.2 * tissue.unevenness * halo::cos(turn * position.y);
  return {.identity = {1},
          .cycle = static_cast<float>(random.uniform()),
          .cycle_rate = static_cast<float>(vigour / tissue.cycle_steps)};
}

/// A neuron belongs to the layer whose factor was strongest in its mother.
inline Soma new_neuron(halo::Random& random, const PerLayer& identity, const Tissue& tissue) {
  Soma neuron{.diameter = 5, .stage = Stage::migrating, .identity = identity};
  neuron.layer = static_cast<uint8_t>(std::max_element(identity.begin(), identity.end()) - identity.begin());
  neuron.settling_cue =
      static_cast<float>(tissue.undisturbed_cue(tissue.layer_height(neuron.layer) + random.normal(0, 4)));
  for (size_t layer = 0; layer < layers; ++layer) {
    neuron.receptors[layer] = static_cast<float>(random.uniform(0.1, 0.5)) + identity[layer];
    neuron.vesicles[layer] = static_cast<float>(random.uniform());
  }
  return neuron;
}

/// Each transcription factor turns into the next, and the last into nothing. Returns how much is left.
inline float age_identity(PerLayer& identity, float steps_per_layer) {
  float inflow = 0;
  float left = 0;
  for (float& level : identity) {
    const float outflow = level / steps_per_layer;
    level += inflow - outflow;
    inflow = outflow;
    left += level;
  }
  return left;
}

inline void proliferate(Self<Soma> self, const Tissue& tissue) {
  if (age_identity(self->identity, tissue.steps_per_layer) < 0.45F) self->stage = Stage::retired;
  self->cycle += self->cycle_rate;
  self->diameter = 6 + std::min(self->cycle, 1.0F);
  if (self->cycle < 1) return;
  self->cycle -= 1;
  const Soma daughter = new_neuron(self, self->identity, tissue);
  self.give_birth(daughter, Vec3{0, 0, 1} + self.jitter(0.5));
  self.observe(tissue.neurons_born);
}

/// A neurite's first segment grows from the cell's centre, so it is longer by the cell's radius.
inline Id start_neurite(Self<Soma> self, NeuriteType type, Vec3 direction, double reach,
                        const Tissue& tissue) {
  Segment root{.neuron = self.id(),
               .type = type,
               .parent = self.id(),
               .heading = narrow(unit(direction)),
               .full_length = largest_soma / 2 + segment_length,
               .reach = static_cast<float>(reach),
               .receptors = self->receptors};
  const Vec3 offset = advance(root, tissue);
  return self.give_birth(root, offset);
}

/// The apical neurite carries on the way that the cell came. The basal ones fan out around and below.
inline void settle(Self<Soma> self, const Tissue& tissue) {
  self->stage = Stage::settled;
  self->neurites[0] = start_neurite(self, NeuriteType::apical, widen(self->heading), thickness, tissue);
  double angle = self.uniform(0, 2 * halo::pi);
  for (size_t i = 1; i < self->neurites.size(); ++i, angle += halo::pi / 2) {
    const Vec3 direction{halo::cos(angle), halo::sin(angle), self.uniform(-1, 0)};
    self->neurites[i] = start_neurite(self, NeuriteType::basal, direction,
                                      tissue.basal_reach * self.uniform(0.7, 1.3), tissue);
  }
  self.observe(tissue.neurons_settled);
}

/// Returns the move that the cell makes by crawling.
inline Vec3 migrate(Self<Soma> self, const Tissue& tissue) {
  relax(self->sensed_cue, static_cast<float>(self.concentration(tissue.cue)), 0.2F);
  if (self->sensed_cue >= self->settling_cue) {
    settle(self, tissue);
    return {};
  }
  const Vec3 course = unit(widen(self->heading) + 0.3 * unit(self.gradient(tissue.cue)) + self.jitter(0.2));
  self->heading = narrow(course);
  return tissue.migration_speed * course;
}

/// The better its neurites nourish a neuron, the more it supplies them, and the more it signals.
inline void feed_neurites(Self<Soma> self, Springs<double>& springs) {
  float trophic = 0;
  for (const Link<Segment>& neurite : self->neurites) {
    self.follow(neurite, [&](const auto& root) {
      springs.add(root.offset(), root->shaft);
      trophic += root->trophic;
    });
  }
  relax(self->nourishment, trophic, 0.05F);
  self->supply = 1 + 0.5F * self->nourishment / (self->nourishment + 5);
  relax(self->diameter, largest_soma, 0.02F);
}

inline void release_signals(Self<Soma> self, const Tissue& tissue) {
  for (uint8_t layer = 0; layer < layers; ++layer) {
    self->vesicles[layer] += tissue.signals_per_step * self->supply * self->identity[layer];
    if (self->vesicles[layer] < 1) continue;
    self->vesicles[layer] -= 1;
    self.give_birth(Signal{self.id(), layer});
    ++self->signals_released;
    self.observe(tissue.signals_released);
  }
}

inline void step_soma(Self<Soma> self, const Tissue& tissue) {
  Springs<double> springs;
  Vec3 crawl;
  switch (self->stage) {
    case Stage::progenitor:
      proliferate(self, tissue);
      break;
    case Stage::migrating:
      crawl = migrate(self, tissue);
      break;
    case Stage::settled:
      feed_neurites(self, springs);
      release_signals(self, tissue);
      break;
    case Stage::retired:
      break;
  }
  self.take_up(tissue.cue, tissue.cue_uptake);
  self.move_by(allowed(
      springs, crawl + soma_mobility * (springs.pull(link_stiffness) + self.sum(tissue.contact).vector)));
}

}  // namespace cortex
