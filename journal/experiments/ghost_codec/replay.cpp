// Replays ghosts that dump_ghosts.patch has recorded through the codec, and through that of 7a7df4e3. It
// checks every row. build.sh builds it; give it the file.
#include <chrono>
#include <fstream>
#include <map>
#include <numeric>
#include <sstream>

#include "exchange/delta.hpp"
#include "exchange/ghost_codec.hpp"
#include "step/ghost_forecast.hpp"

using namespace halo;

struct Head {
  uint32_t state, kind, block, peer, rows_before, dropped, rows, kept, position_bytes, visible_bytes;
};
struct Side {
  Array<Id> ids;
  Bytes positions[2], visible[2];
  SlotColumns columns(const Head& h, size_t slots, int g) {
    ids.resize(std::max(ids.size(), slots));
    positions[g].resize(ids.size() * h.position_bytes);
    visible[g].resize(ids.size() * h.visible_bytes);
    return {ids.data(),       positions[g].data(), visible[g].data(),
            h.position_bytes, h.visible_bytes,     h.position_bytes == 16 ? 1.0 : 0};
  }
};
struct Table {
  ByteView last;
  GhostHistory sender, receiver;
  GhostForecast old_sender, old_receiver;
  ForecastChoice old_choice;
  Bytes old_sent, old_received;
  std::vector<uint32_t> old_rows;  // the old codec fills a dropped row with the last
};

double now() {
  return std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

std::array<double, 3> replay(ByteView file, Simd simd, HaloCodec sending, bool old) {
  const std::vector<Schema> kinds(8);
  GhostCodec codec(kinds, simd, sending);
  std::map<std::array<uint32_t, 3>, Table> tables;
  Side senders[8], receivers[8];
  double ghosts = 0, bytes = 0, encoding = 0, decoding = 0;
  Bytes out;
  const uint32_t first = load<Head>(file.data()).state;
  for (Reader in(file); in.left() != 0;) {
    auto h = in.get<Head>();
    std::vector<uint32_t> dropped(h.dropped);
    for (auto& row : dropped) row = in.get<uint32_t>();
    const size_t width = 20 + h.position_bytes + h.visible_bytes, sent = h.position_bytes / 4 * 3;
    const ByteView rows = in.take(h.rows, width);
    Table& t = tables[{h.kind, h.block, h.peer}];
    if (h.rows_before == 0 || t.last.empty()) t = {}, h.kept = 0, dropped.clear();
    std::vector<Slot> slots(h.rows), places(h.rows);
    for (size_t row = 0; row < h.rows; ++row) slots[row] = load<Slot>(&rows[row * width]);
    std::iota(places.begin(), places.end(), 0);
    const size_t room = std::ranges::max(slots) + 1;
    const GhostRows from{
        h.kind, senders[h.kind].columns(h, room, 0), senders[h.kind].columns(h, room, 1), dropped, slots,
        h.kept};
    const GhostRows to{h.kind,
                       receivers[h.kind].columns(h, h.rows, 0),
                       receivers[h.kind].columns(h, h.rows, 1),
                       dropped,
                       places,
                       h.kept};
    const auto set = [&](const SlotColumns& c, Slot slot, const std::byte* row) {
      c.ids[slot] = load<Id>(row + 4);
      std::memcpy(c.position_at(slot), row + 20, h.position_bytes);
      std::memcpy(c.visible_at(slot), row + 20 + h.position_bytes, h.visible_bytes);
    };
    for (size_t row = 0, was = 0; row < h.rows; ++row, ++was) {
      set(from.now, slots[row], &rows[row * width]);
      if (row >= h.kept) continue;
      while (std::ranges::binary_search(dropped, was)) ++was;
      set(from.before, slots[row], &t.last[was * width]);
      set(to.before, row, &t.last[was * width]);
    }
    t.last = rows;
    out.clear();
    double a, b, c;
    if (old) {
      std::vector<uint32_t> free;
      for (size_t i = dropped.size(); i-- > 0;)
        free.push_back(t.old_rows[dropped[i]]), t.old_rows.erase(t.old_rows.begin() + dropped[i]);
      for (uint32_t row = h.kept + dropped.size(); row < h.rows; ++row) free.push_back(row);
      std::erase_if(free, [&](uint32_t row) { return row >= h.rows; });
      t.old_rows.resize(h.rows, UINT32_MAX);
      for (auto& row : t.old_rows)
        if (row >= h.rows) row = free.back(), free.pop_back();
      const size_t row_bytes = round_up(16 + sent + h.visible_bytes, 8);
      Bytes after(h.rows * row_bytes, std::byte{});
      a = now();
      for (size_t row = 0; row < h.rows; ++row) {
        std::byte* at = &after[t.old_rows[row] * row_bytes];
        store(at, from.now.ids[slots[row]]);
        copy_small(at + 16, from.now.position_at(slots[row]), sent);
        copy_small(at + 16 + sent, from.now.visible_at(slots[row]), h.visible_bytes);
      }
      const ColumnSet columns = t.old_choice.update(row_bytes, t.old_sent, after);
      if (t.old_sent.empty()) t.old_choice = {};
      t.old_sender.extrapolate(row_bytes, columns, t.old_sent);
      encode_delta(row_bytes, t.old_sent, after, out);
      b = now();
      t.old_receiver.extrapolate(row_bytes, columns, t.old_received);
      apply_delta(row_bytes, out, t.old_received);
      c = now();
      HALO_CHECK(t.old_received == after);
      t.old_sent = std::move(after);
    } else {
      a = now();
      codec.encode(from, t.sender, out);
      b = now();
      codec.decode(to, t.receiver, out);
      c = now();
      for (size_t row = 0; row < h.rows; ++row) {
        HALO_CHECK(to.now.ids[row] == from.now.ids[slots[row]]);
        HALO_CHECK(std::memcmp(to.now.position_at(row), from.now.position_at(slots[row]), sent) == 0);
        HALO_CHECK(std::memcmp(to.now.visible_at(row), from.now.visible_at(slots[row]), h.visible_bytes) ==
                   0);
      }
    }
    if (h.state >= first + 8) ghosts += h.rows, bytes += out.size(), encoding += b - a, decoding += c - b;
  }
  return {bytes / ghosts, encoding / ghosts, decoding / ghosts};
}

int main(int, char** argv) {
  const std::string file = (std::ostringstream() << std::ifstream(argv[1]).rdbuf()).str();
  const char* const names[] = {"plain", "avx2", "avx512", "raw", "7a7df4e3"};
  std::vector<std::array<double, 3>> best(5, {1e9, 1e9, 1e9});
  for (int round = 0; round < 5; ++round) {
    for (int way = 0; way < 5; ++way) {
      const auto got =
          replay(view_of(file), Simd(way % 3), way == 3 ? HaloCodec::raw : HaloCodec::delta, way == 4);
      for (int i = 0; i < 3; ++i) best[way][i] = std::min(best[way][i], got[i]);
    }
  }
  for (int way = 0; way < 5; ++way)
    std::printf("%-16s %-9s %6.2f bytes %6.2f + %6.2f ns\n", argv[1], names[way], best[way][0], best[way][1],
                best[way][2]);
}
