#include "exchange/ghost_codec.hpp"

namespace halo {
namespace {

using codec::Strip;
using codec::strip_bytes;
using codec::strip_columns;

enum class Coding : uint8_t { whole, changes, changes_with_degrees };

/// Without its marks.
size_t sent_position_bytes(const SlotColumns& columns) { return columns.position_bytes / 4 * 3; }

/// Calls visit(column, bytes a slot, bytes sent, slots) for each part of the whole rows, in their order.
void for_each_whole_part(const GhostRows& rows, Coding coding, const auto& visit) {
  const SlotColumns& now = rows.now;
  const auto added = rows.slots.subspan(rows.kept), whole = coding == Coding::whole ? rows.slots : added;
  if (whole.empty()) return;
  visit(reinterpret_cast<std::byte*>(now.ids), sizeof(Id), sizeof(Id), added);
  visit(now.positions, now.position_bytes, sent_position_bytes(now), whole);
  visit(now.visible, now.visible_bytes, now.visible_bytes, whole);
}

void put_whole_rows(const GhostRows& rows, Coding coding, Bytes& out) {
  for_each_whole_part(rows, coding,
                      [&](const std::byte* column, size_t slot_bytes, size_t bytes, auto slots) {
                        with_copier(bytes, [&](auto copy) {
                          std::byte* to = out.extend(slots.size() * bytes);
                          for (const Slot slot : slots)
                            copy(std::exchange(to, to + bytes), column + slot * slot_bytes);
                        });
                      });
}

/// Returns the visible fields.
ByteView take_whole_rows(const GhostRows& rows, Coding coding, Reader& in) {
  for (const Slot slot : rows.slots.subspan(coding == Coding::whole ? 0 : rows.kept))
    store(rows.now.position_at(slot + 1) - sizeof(uint64_t), uint64_t{0});  // its marks
  ByteView part;
  for_each_whole_part(rows, coding, [&](std::byte* column, size_t slot_bytes, size_t bytes, auto slots) {
    part = in.take(slots.size(), bytes);
    with_copier(bytes, [&](auto copy) {
      const std::byte* from = part.data();
      for (const Slot slot : slots) copy(column + slot * slot_bytes, std::exchange(from, from + bytes));
    });
  });
  return part;
}

}  // namespace

GhostCodec::GhostCodec(std::span<const Schema> kinds, Simd simd, HaloCodec sending)
    : coder_(codec::strip_coder_for(simd)), sends_raw_(sending == HaloCodec::raw) {
  for (const Schema& schema : kinds) bools_.push_back(Bools::of_visible(schema));
}

void GhostCodec::find_strips(const GhostRows& rows) {
  strips_.clear();
  const auto cut = [&](const std::byte* before, std::byte* now, size_t slot_bytes, size_t sent_bytes) {
    for (size_t at = 0; at < sent_bytes; at += strip_bytes) {
      strips_.push_back({before + at, now + at, slot_bytes, std::min(strip_bytes, slot_bytes - at),
                         std::min(strip_columns, (sent_bytes - at + 3) / sizeof(uint32_t)), at % 64 == 0});
    }
  };
  cut(rows.before.positions, rows.now.positions, rows.now.position_bytes, sent_position_bytes(rows.now));
  cut(rows.before.visible, rows.now.visible, rows.now.visible_bytes, rows.now.visible_bytes);
}

codec::Degrees GhostCodec::review_forecast(const GhostRows& rows, GhostHistory& history) const {
  if (!history.choice.is_due()) return {};
  const auto changes_of = [&](size_t row, std::span<uint32_t> changes) {
    for (uint32_t* next = changes.data(); const Strip& strip : strips_) {
      std::array<uint32_t, strip_columns> before{}, now{};
      std::memcpy(&before, strip.before + rows.slots[row] * strip.slot_bytes, strip.bytes);
      std::memcpy(&now, strip.now + rows.slots[row] * strip.slot_bytes, strip.bytes);
      for (size_t column = 0; column < strip_columns; ++column)
        *next++ = column < strip.columns ? now[column] - before[column] : 0;
    }
  };
  return history.choice.sample(rows.dropped, rows.kept, columns(), changes_of, history.forecast.degrees());
}

void GhostCodec::for_each_strip(const GhostRows& rows, codec::Forecast& forecast, const auto& visit) {
  forecast.drop_rows(rows.dropped, rows.kept);
  for (size_t first = 0; first < rows.kept; first += codec::most_strip_rows) {
    for (size_t index = 0; index < strips_.size(); ++index) {
      Strip& strip = strips_[index];
      strip.slots = rows.slots.subspan(first, std::min(codec::most_strip_rows, rows.kept - first));
      for (size_t column = 0; column < strip.columns; ++column)
        strip.trends[column] = forecast.trend(index * strip_columns + column, first);
      visit(strip, index);
    }
  }
}

void GhostCodec::encode(const GhostRows& rows, GhostHistory& history, Bytes& out) {
  if (sends_raw_ || rows.kept == 0) {
    history = {};
    put(out, Coding::whole);
    return put_whole_rows(rows, Coding::whole, out);
  }
  find_strips(rows);
  const codec::Degrees degrees = review_forecast(rows, history);
  put(out, degrees.empty() ? Coding::changes : Coding::changes_with_degrees);
  out.append(std::as_bytes(std::span(degrees)));
  if (!degrees.empty()) history.forecast.set_degrees(degrees);
  for_each_strip(rows, history.forecast, [&](const Strip& strip, size_t) {
    const std::byte* const end = coder_.encode(strip, out.extend(codec::most_coded_strip_bytes));
    out.resize(end - out.data());
  });
  put_whole_rows(rows, Coding::changes, out);
}

void GhostCodec::decode_strips(const GhostRows& rows, codec::Forecast& forecast, Reader& in) {
  // With room for any strip after the bytes, their end need only be checked once for each.
  const size_t added_bytes =
      (rows.slots.size() - rows.kept) * (sizeof(Id) + sent_position_bytes(rows.now) + rows.now.visible_bytes);
  const ByteView bytes = in.take(in.left() - std::min(added_bytes, in.left()));
  padded_.resize(std::max(padded_.size(), bytes.size() + codec::most_coded_strip_bytes), std::byte{});
  const std::byte *next = padded_.data(), *const end =
                                              std::copy_n(bytes.data(), bytes.size(), padded_.data());

  bits_.assign(strips_.size(), {});
  for_each_strip(rows, forecast, [&](const Strip& strip, size_t index) {
    std::ranges::transform(coder_.decode(strip, next), bits_[index], bits_[index].begin(), std::bit_or());
    if (next > end) throw Corrupt("a table of ghosts ends too early");
  });
  if (next != end) throw Corrupt("a table of ghosts is too long");
  const ByteView visible_bits = std::as_bytes(std::span(bits_)).subspan(rows.now.position_bytes);
  bools_[rows.kind].check(visible_bits, visible_bits.size());
}

void GhostCodec::decode(const GhostRows& rows, GhostHistory& history, ByteView bytes) {
  Reader in(bytes);
  const auto coding = in.get<Coding>();
  if (coding > Coding::changes_with_degrees) throw Corrupt("a table of ghosts has an unknown coding");
  if (coding == Coding::whole) {
    history = {};
  } else {
    find_strips(rows);
    if (coding == Coding::changes_with_degrees) {
      const auto* const degrees = reinterpret_cast<const uint8_t*>(in.take(columns()).data());
      history.forecast.set_degrees({degrees, degrees + columns()});
    }
    decode_strips(rows, history.forecast, in);
  }
  bools_[rows.kind].check(take_whole_rows(rows, coding, in), rows.now.visible_bytes);
  if (in.left() != 0) throw Corrupt("a table of ghosts is too long");
}

}  // namespace halo
