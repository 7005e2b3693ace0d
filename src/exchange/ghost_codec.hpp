// The bytes that bring one table of ghosts from a state to the next.
//
// A table has a row for each agent of one kind that one block shows to one peer. Both ends list the rows in
// the same order, each with its own slots. In a step, some rows are dropped, the rest close up, and new ones
// are appended. The first `kept` rows were in the last state too, so both ends have their values in `before`.
#pragma once

#include "exchange/codec_choice.hpp"
#include "step/slot_store.hpp"

namespace halo {

struct GhostRows {
  uint32_t kind = 0;
  SlotColumns before, now;
  std::span<const uint32_t> dropped;  ///< rows of the last state, rising
  std::span<const Slot> slots;        ///< of this state's rows. The receiver's rise, mostly by 1
  size_t kept = 0;
};

/// What one end remembers of a table from step to step. It starts anew with each table.
struct GhostHistory {
  size_t memory_bytes() const { return 0; }
};

/// Each thread has one.
class GhostCodec {
 public:
  /// `model` must outlive this.
  GhostCodec(const Model& model, Simd simd);

  /// Appends at least 16 bytes for each new row. They are raw unless there is a `trial`, to which the deltas'
  /// bytes are added. A position's marks are not sent.
  void encode(const GhostRows& rows, GhostHistory& history, DeltaTrial* trial, Bytes& out);
  /// Takes exactly what `encode` appended. Writes every row's position, with no marks, and visible fields to
  /// `rows.now`, and the new rows' ids. Throws Corrupt, also for a bool that is neither 0 nor 1.
  void decode(const GhostRows& rows, GhostHistory& history, ByteView bytes);

 private:
  const Model& model_;
};

}  // namespace halo
