// Growth, the cycle and death together, for a kind with the fields `body`, `cycle` and `death`.
#pragma once

#include "halo/cell/body.hpp"
#include "halo/cell/cycle.hpp"
#include "halo/cell/death.hpp"

namespace halo::cell {

/// What a cell's surroundings do to it.
struct Cues {
  double cycle_entry = 1;  ///< multiplies the pace of the cycle's first phase
  double apoptosis = 0;    ///< a rate, added to that of the cell line
  double necrosis = 0;     ///< a rate
};

struct CellLine {
  VolumeModel volume;
  CycleModel cycle = CycleModel::live();
  DeathModel death;
  double apoptosis = 0.00319 / 60;  ///< a rate

  /// Lets `minutes` pass for a cell, living or dead. Returns true if it is to divide now.
  /// These processes take hours, so steps of several minutes will do.
  template <class Kind>
  [[nodiscard]] bool advance(Agent<Kind>& self, double minutes, Cues cues = {}) const {
    if (!is_alive(self->death)) {
      if (death.advance(self->death, self->body, minutes)) self.die();
    } else if (self.chance(minutes * (apoptosis + cues.apoptosis))) {
      start_apoptosis(self->death, self->body);
    } else if (self.chance(minutes * cues.necrosis)) {
      start_necrosis(self->death, self->body);
    } else {
      volume.advance(self->body, minutes, cycle.size(self->cycle));
      return cycle.advance(self->cycle, self, minutes, cues.cycle_entry);
    }
    return false;
  }
};

}  // namespace halo::cell
