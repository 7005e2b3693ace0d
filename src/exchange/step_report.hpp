// What a node tells of each step: its counts for the ledger, and where its time and bytes went.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "agents/observations.hpp"
#include "agents/recorded/rows.hpp"
#include "agents/save_sample.hpp"

namespace halo {

/// Where the wall time of one node's step went, in seconds.
struct StepTimes {
  double compute = 0;    ///< rules, search, grids and moving agents between blocks
  double codec = 0;      ///< finding the border, encoding and decoding
  double waiting = 0;    ///< for frames, or to be allowed on
  double hand_over = 0;  ///< cutting the region into other blocks
  double capture = 0;    ///< compressing the state for a save
  double total = 0;      ///< since the last report
  /// The part of the first two in which the compute thread was off its core: with one core, the network's.
  double interrupted = 0;

  static constexpr std::array of_jobs{&StepTimes::compute, &StepTimes::codec, &StepTimes::hand_over,
                                      &StepTimes::capture};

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
  uint64_t agent_messages_sent = 0,
           agent_messages_dropped = 0;  ///< the second means something only in a sum over all nodes
  uint64_t ghosts_sent = 0;
  uint64_t halo_bytes_sent = 0;       ///< in all frames
  uint64_t hand_over_bytes_sent = 0;  ///< the part of that which a change of layout caused
  uint64_t memory_bytes = 0;          ///< of the state, without the buffers of a save
  bool logs_are_half_full = false;    ///< and a save would empty them
  StepTimes times;                    ///< since the last report, whichever states they were spent on
  double compute_seconds = 0;         ///< spent on this state
  SaveSample save_sample;
  Observations observations;
  RecordedRows recorded;
  Bytes globals;  ///< in the first state, as a chunk, if this node has loaded them
};

}  // namespace halo
