#include "cluster/coordinator/epochs/shortages.hpp"

#include <utility>

namespace halo {
namespace {

/// A guess, a map with measurements, and one without.
constexpr uint32_t most_stuck_tries = 3;

}  // namespace

void Shortages::note(const Shortage& shortage) {
  wants_map_ = true;
  // A node blames its earliest unfinished step, but a later one's migrants may have filled it. So the next
  // epoch pauses after that step.
  if (shortage.crowded_step) pause_step_ = crowded_step_ = shortage.crowded_step;
  if (shortage.pause_step) {
    pause_step_ = shortage.pause_step;
    return;
  }
  stuck_tries_ = shortage.kind == Shortage::Kind::stuck ? stuck_tries_ + 1 : 0;
  is_exhausted_ = shortage.kind == Shortage::Kind::full || stuck_tries_ >= most_stuck_tries;
}

void Shortages::note_fit() {
  wants_map_ = false;
  stuck_tries_ = 0;
  map_.reset();
}

void Shortages::note_map(uint64_t step, Loads map) {
  if (map_of(step) != nullptr) {
    next_map_ = std::move(map);
  } else {
    map_ = {step, std::move(map)};
    next_map_.reset();
  }
}

void Shortages::note_launch(double room_bytes) {
  launched_room_bytes_ = room_bytes;
  if (std::exchange(is_exhausted_, false)) stuck_tries_ = 0;
}

}  // namespace halo
