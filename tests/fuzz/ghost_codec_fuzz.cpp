// Any bytes are either refused or applied safely to a table of ghosts, and any rows survive the round trip.
#include "support/ghost_table.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  if (size < 3) return 0;
  const GhostTable::Shape shape{size_t{16} << data[0] % 2, {.visible_bytes = data[0] / 2 % 40U}};
  const size_t count = data[1] < 250 ? data[1] : 2 * data[1] + 10;
  const auto sending = static_cast<Simd>(data[2] % 3), receiving = static_cast<Simd>(data[2] / 3 % 3);
  const ByteView input = std::as_bytes(std::span(data + 3, size - 3));
  const auto some_of = [&](const GhostTable& table) {
    std::vector<uint32_t> rows;
    for (uint32_t row = data[2] / 9; row < table.size(); row += 1 + row) rows.push_back(row);
    return rows;
  };

  try {
    GhostTable table(shape, receiving);
    table.receive({}, count, Bytes(1 + count * (sizeof(Id) + shape.row_bytes()), std::byte{}), false);
    table.receive({}, count, input, false);
    table.receive(some_of(table), count - some_of(table).size(), input, false);
    table.receive({}, count, input, false);
  } catch (const Corrupt&) {
  }

  constexpr size_t states = 6;
  GhostTable sender(shape, sending), receiver(shape, receiving);
  const size_t rows = input.size() / states / shape.row_bytes();
  Reader in(input);
  for (size_t state = 0; state < states; ++state) {
    const ByteView sent = in.take(rows, shape.row_bytes());
    const std::vector<uint32_t> dropped = some_of(sender);
    HALO_CHECK(std::ranges::equal(receiver.receive(dropped, rows, sender.send(dropped, sent)), sent));
  }
  return 0;
}
