// Two ways to die. An apoptotic cell shrinks, and is gone within hours. A necrotic cell swells, bursts, and
// then dries out over days.
#pragma once

#include "halo/cell/body.hpp"
#include "halo/cell/rounding.hpp"

namespace halo::cell {

enum class Fate : uint8_t { alive, apoptotic, swelling, burst };

struct Death {
  Fate fate = Fate::alive;
  float elapsed = 0;  ///< since it died, or burst
  float volume_at_death = 0;
  HALO_VISIBLE(fate)
  HALO_PRIVATE(elapsed, volume_at_death)
};

// These take a cell's own `death`, or a neighbour's.
bool is_alive(const auto& death) { return death.fate == Fate::alive; }
bool is_apoptotic(const auto& death) { return death.fate == Fate::apoptotic; }
bool is_necrotic(const auto& death) { return death.fate == Fate::swelling || death.fate == Fate::burst; }

// Neither changes a cell that is already dead.
inline void start_apoptosis(Death& death, const Body& body) {
  if (is_alive(death)) death = {Fate::apoptotic, 0, static_cast<float>(body.volume())};
}
inline void start_necrosis(Death& death, const Body& body) {
  if (is_alive(death)) death = {Fate::swelling, 0, static_cast<float>(body.volume())};
}

struct DeathModel {
  VolumeModel shrinking{0, 0, 0, 3.0 / 60, 0.35 / 60, 1.0 / 60};
  VolumeModel swelling{1, 0, 0, 0.67 / 60, 0.13 / 60, 0.0032 / 60};
  VolumeModel drying{0, 0, 0, 0.05 / 60, 0.13 / 60, 0.0032 / 60};
  double apoptosis_minutes = 8.6 * 60;
  double bursting_size = 2;  ///< in volumes at death
  double debris_minutes = 60 * 24 * 60;
  double smallest_volume = 20;  ///< less than this is not kept

  /// Returns true once a dead cell is to be removed.
  bool advance(Death& death, Body& body, double minutes) const {
    if (is_alive(death)) return false;
    Random dice({std::bit_cast<uint32_t>(death.elapsed), std::bit_cast<uint64_t>(body.volume())}, 0);
    death.elapsed = add_without_drift(death.elapsed, minutes, dice);
    if (death.fate == Fate::swelling) {
      swelling.advance(body, minutes);
      if (body.volume() >= bursting_size * death.volume_at_death)
        death = {Fate::burst, 0, death.volume_at_death};
      return false;
    }
    const bool apoptotic = is_apoptotic(death);
    (apoptotic ? shrinking : drying).advance(body, minutes);
    return death.elapsed >= (apoptotic ? apoptosis_minutes : debris_minutes) ||
           body.volume() < smallest_volume;
  }
};

}  // namespace halo::cell
