// What a node tells of each step: its counts for the ledger, and where its time and bytes went.
#pragma once

#include <algorithm>
#include <cstdint>

#include "agents/observations.hpp"

namespace halo {

/// Where the wall time of one node's step went, in seconds.
struct StepTimes {
  double compute = 0;    ///< rules, search, grids and moving agents between blocks
  double codec = 0;      ///< finding the border, encoding and decoding
  double waiting = 0;    ///< for frames, or to be allowed on
  double hand_over = 0;  ///< adopting a new layout
  double capture = 0;    ///< copying the state for a save
  double total = 0;      ///< since the last report
  /// The part of the first two in which the compute thread was off its core: with one core, the network's.
  double interrupted = 0;

  /// Sets the total, and counts as waiting what nothing else explains.
  void close(double elapsed_seconds) {
    const double busy = compute + codec + hand_over + capture;
    total = std::max(busy, elapsed_seconds);
    waiting = total - busy;
  }
};

/// One node's account of reaching one state. The first state of an epoch has one too, with only `agents`.
struct StepReport {
  uint64_t step = 0;
  uint64_t agents = 0;              ///< counted in the blocks, once all migrants are in
  uint64_t births = 0, deaths = 0;  ///< counted as the rules ran
  uint64_t letters_sent = 0, letters_dropped = 0;
  uint64_t ghosts_sent = 0;
  uint64_t halo_bytes_sent = 0;  ///< in frames of all rounds but hand_over
  uint64_t hand_over_bytes_sent = 0;
  uint64_t memory_bytes = 0;  ///< of the state, without any copy for a save
  StepTimes times;
  Observations observations;
  Bytes globals;  ///< in the first state, as a parcel, if this node has loaded them
};

}  // namespace halo
