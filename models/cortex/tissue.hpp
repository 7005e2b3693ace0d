// The slab of tissue that all the rules share: its measures, the cue, and what setup has made.
#pragma once

#include "agents.hpp"
#include "biology.hpp"

namespace cortex {

/// From the sheet of progenitors at z = 0 to the outer surface.
inline constexpr double thickness = 320;
/// Two of the largest cell bodies touch at this distance.
inline constexpr double radius = 8;
inline constexpr double longest_move = 2;
/// Where apical shafts fork into their tufts. All layers lie below.
inline constexpr double tuft_height = thickness - 32;

inline constexpr double cue_voxel = 16;
inline constexpr double cue_diffusion = 30;

/// The biological parameters, and what setup has made of them.
struct Tissue : Biology {
  double side = 0;
  double tuft_cue = 0;  ///< apical shafts end where the cue is this strong
  halo::Grid cue;
  halo::PairSum contact;
  halo::Subpopulation<Segment> cones;
  halo::Observable neurons_born, neurons_settled;
  halo::Observable signals_released, signals_taken_up, signals_decayed, signals_alive;

  /// Later layers lie farther out, so each passes through those born before it.
  double layer_height(size_t layer) const { return first_layer + layer_spacing * static_cast<double>(layer); }

  /// The steady concentration of the cue at a height, if no cell took any up. It is 1 at the surface.
  double undisturbed_cue(double height) const {
    return halo::cosh(height / cue_length) / halo::cosh(thickness / cue_length);
  }

  /// The cue is made just under the outer surface, as fast as it decays in the whole slab.
  halo::GridSettings cue_settings() const {
    const int across = static_cast<int>(std::lround(side / cue_voxel));
    const double decay = cue_diffusion / (cue_length * cue_length);
    const double production = decay * cue_length * halo::tanh(thickness / cue_length) / cue_voxel;
    return {.name = "cue",
            .voxels = {across, across, static_cast<int>(thickness / cue_voxel)},
            .diffusion = cue_diffusion,
            .decay = decay,
            .walls = {halo::GridWall::periodic, halo::GridWall::periodic, halo::GridWall::no_flux},
            .initial = [tissue = *this](Vec3 at) { return tissue.undisturbed_cue(at.z); },
            .source = [production](Vec3 at) { return at.z > thickness - cue_voxel ? production : 0; }};
  }
};

/// Moves `value` a fraction of the way to `target`.
void relax(auto& value, const auto& target, float fraction) { value += fraction * (target - value); }

}  // namespace cortex
