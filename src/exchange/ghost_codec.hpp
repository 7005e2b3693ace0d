// The bytes that bring one table of ghosts from a state to the next.
//
// A table has a row for each agent of one kind that one block shows to one peer. Both ends list the rows in
// the same order, each with its own slots. In a step, some rows are dropped, the rest close up, and new ones
// are appended. The first `kept` rows were in the last state too, so both ends have their values in `before`.
//
//   a byte      0 if all rows are whole; 1 if the kept ones are coded; 2 if the degrees of their forecasts
//   change too degrees     if so, a byte for each column: four for each strip strips      for each 512 kept
//   rows, one for each 16 bytes of the position and the visible fields (codec/strip.hpp) whole rows  the new
//   rows' ids; the positions, without marks, of the rows that are not coded; their visible fields
#pragma once

#include "agents/bools.hpp"
#include "exchange/codec/forecast.hpp"
#include "exchange/halo_codec.hpp"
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
  codec::Forecast forecast;
  codec::ForecastChoice choice;

  size_t memory_bytes() const { return forecast.memory_bytes(); }
};

/// Each thread has one.
class GhostCodec {
 public:
  /// `sending` does not limit what it can decode.
  GhostCodec(std::span<const Schema> kinds, Simd simd, HaloCodec sending);

  /// Appends at least 16 bytes for each new row.
  void encode(const GhostRows& rows, GhostHistory& history, Bytes& out);
  /// Takes exactly what `encode` appended. Writes every row's position, with no marks, and visible fields to
  /// `rows.now`, and the new rows' ids. Throws Corrupt, also for a bool that is neither 0 nor 1.
  void decode(const GhostRows& rows, GhostHistory& history, ByteView bytes);

 private:
  /// Fills strips_, but for their slots and trends.
  void find_strips(const GhostRows& rows);
  size_t columns() const { return strips_.size() * codec::strip_columns; }
  /// Returns the new degrees, if they are to change.
  codec::Degrees review_forecast(const GhostRows& rows, GhostHistory& history) const;
  void for_each_strip(const GhostRows& rows, codec::Forecast& forecast, const auto& visit);
  void decode_strips(const GhostRows& rows, codec::Forecast& forecast, Reader& in);

  std::vector<Bools> bools_;  ///< for each kind
  codec::StripCoder coder_;
  bool sends_raw_;
  std::vector<codec::Strip> strips_;
  Array<codec::StripBits> bits_;
  Bytes padded_;
};

}  // namespace halo
