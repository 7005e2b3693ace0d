// Any bytes are either refused or applied safely as a delta, and any two tables survive the round trip.
#include "exchange/delta.hpp"
#include "step/ghost_forecast.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  if (size < 2) return 0;
  const size_t row_bytes = 16 + 8 * (data[0] % 10);
  const size_t rows = data[1];
  const ByteView input = std::as_bytes(std::span(data + 2, size - 2));

  try {
    Bytes table(rows * row_bytes, std::byte{});
    GhostForecast forecast;
    for (int step = 0; step < 2; ++step) {
      forecast.extrapolate(row_bytes, data[0] / 10, table);
      apply_delta(row_bytes, Bytes(input), table);
    }
  } catch (const Corrupt&) {
  }

  const ByteView whole = input.first(input.size() / row_bytes * row_bytes);
  Bytes table(whole.first(std::min(whole.size(), rows * row_bytes)));
  const Bytes after(whole.subspan(table.size()));
  Bytes delta;
  encode_delta(row_bytes, table, after, delta);
  apply_delta(row_bytes, delta, table);
  HALO_CHECK(table == after);
  return 0;
}
