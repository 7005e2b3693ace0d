// What a stand-in tells its heir of one state (replay.hpp).
#pragma once

#include <map>

#include "agents/compression/compressed_chunk.hpp"
#include "exchange/step_report.hpp"
#include "space/layout.hpp"
#include "step/block_plan.hpp"

namespace halo {

struct Account {
  StepReport report;                        ///< only its counts, observations and globals travel
  uint64_t deal_hash = 0;                   ///< see DealCheck
  std::vector<CompressedChunk> recorded;    ///< rows of this step and earlier ones, but of one segment
  std::vector<CompressedChunk> captured;    ///< if the state is saved
  std::vector<Clump> blocks;                ///< in the last state that it holds
  std::map<NodeIndex, uint64_t> witnesses;  ///< at its end: of all that it has made for each survivor

  /// A frame that has yet to be sealed.
  Bytes write() const;
  /// Throws Corrupt.
  static Account read(const World& world, ByteView frame);
  /// Adds the report, and moves the recorded rows there.
  void add_to(StepReport& whole);
};

}  // namespace halo
