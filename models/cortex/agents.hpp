// The three kinds of agent in the cortex, and the one message. Lengths are in micrometres, times in steps.
#pragma once

#include <halo/lanes.hpp>

namespace cortex {

using halo::Id;
using halo::Link;
using halo::Self;
using halo::Vec3;
using halo::Vec3f;
using halo::lanes::Agents;
namespace lanes = halo::lanes;

/// Layers are numbered from the deepest, which is born first. Each has a signal of its own.
inline constexpr size_t layers = 6;
using PerLayer = std::array<float, layers>;

enum class Stage : uint8_t { progenitor, retired, migrating, settled };

struct Segment;

/// A cell body.
struct Soma {
  float diameter = 6;
  float supply = 1;  ///< of building material, sent out along the neurites

  Stage stage = Stage::progenitor;
  uint8_t layer = 0;
  PerLayer identity{};  ///< the level of each layer's transcription factor
  float cycle = 0;      ///< a progenitor divides when this reaches 1
  float cycle_rate = 0;

  Vec3f heading{0, 0, 1};
  float sensed_cue = 0;    ///< a running mean
  float settling_cue = 0;  ///< migration ends at this concentration

  std::array<Link<Segment>, 5> neurites{};  ///< their first segments: the apical one, then the basal ones
  PerLayer receptors{};                     ///< for each layer's signal; neurites inherit them
  PerLayer vesicles{};                      ///< a signal is released when its vesicle is full, at 1
  float nourishment = 0;                    ///< a running mean of the trophic factor that the neurites bring
  uint32_t signals_released = 0;

  HALO_VISIBLE(diameter, supply)
  HALO_PRIVATE(stage, layer, identity, cycle, cycle_rate, heading, sensed_cue, settling_cue, neurites,
               receptors, vesicles, nourishment, signals_released)
};

/// The values are those of the SWC format.
enum class NeuriteType : uint8_t { basal = 3, apical = 4 };

/// A piece of a neurite. Its position is its far end; its near end is its parent's position.
struct Segment {
  Id neuron;    ///< the cell body at the root of its tree
  Vec3f shaft;  ///< from the parent to here, when nothing pulls
  float diameter = 0.5;
  float supply = 1;     ///< flows outwards, one segment a step
  float trophic = 0;    ///< what the spines from here outwards yield; flows inwards
  uint16_t tips = 1;    ///< how many lie beyond it, itself included
  bool is_cone = true;  ///< a growth cone: a tip that still advances

  NeuriteType type = NeuriteType::basal;
  Link<Segment, Soma> parent;
  std::array<Link<Segment>, 2> daughters{};
  uint16_t order = 0;  ///< of branching; 0 on the main apical shaft

  Vec3f heading;
  Vec3f attraction;       ///< where signals have lately come from
  float length = 0;       ///< that it has grown so far
  float full_length = 0;  ///< at which a new segment takes over the growth cone
  float reach = 0;        ///< how much farther the cone can go
  float strain = 0;       ///< a running mean of how far it is pulled from its shaft

  PerLayer receptors{};
  PerLayer bound{};   ///< signal on the receptors
  PerLayer spines{};  ///< the strength of its contacts with each layer
  uint32_t signals_taken = 0;

  HALO_VISIBLE(neuron, shaft, diameter, supply, trophic, tips, is_cone)
  HALO_PRIVATE(type, parent, daughters, order, heading, attraction, length, full_length, reach, strain,
               receptors, bound, spines, signals_taken)
};

/// A particle that a cell body has released.
struct Signal {
  Id source;
  uint8_t layer = 0;
  bool caught = false;  ///< it has told a growth cone, and is gone when that hears of it
  HALO_PRIVATE(source, layer, caught)
};

/// From a signal to the one growth cone that takes it up.
struct Uptake {
  Vec3f bearing;  ///< from the cone to the signal
  uint8_t layer = 0;
  HALO_FIELDS(bearing, layer)
};

static_assert(sizeof(Soma) >= 200 && sizeof(Segment) >= 200);

}  // namespace cortex
