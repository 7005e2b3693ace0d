#include "agents/compression/agent_words.hpp"

#include <cmath>

namespace halo::compression {
namespace {

/// Bytes of a record that lie between two ids, and where they are among a row's other words.
struct Stretch {
  size_t in_record = 0, in_row = 0, bytes = 0;
};

std::vector<Stretch> stretches_of(const RowLayout& layout) {
  std::vector<Stretch> stretches;
  size_t from = 0, in_row = 0;
  const auto add_until = [&](size_t end) {
    if (end > from) stretches.push_back({from, in_row, end - from});
    in_row += end - from;
    from = end + sizeof(Id);
  };
  for (const uint32_t offset : layout.id_offsets) add_until(offset);
  add_until(layout.record_bytes);
  return stretches;
}

void gather(const std::vector<Stretch>& stretches, const std::byte* record, uint32_t* words) {
  for (const Stretch& stretch : stretches)
    std::memcpy(reinterpret_cast<std::byte*>(words) + stretch.in_row, record + stretch.in_record,
                stretch.bytes);
}

/// The other words that are not all of fields, each with the bits that are.
std::vector<std::pair<size_t, uint32_t>> masks_of(const RowLayout& layout, const Schema& schema) {
  Bytes record(schema.bytes, std::byte{});
  for (const detail::Field& field : schema.fields)
    std::fill_n(&record[field.offset], field.bytes, std::byte{0xff});
  Array<uint32_t> words(layout.columns() - layout.first_other_column(), 0);
  gather(stretches_of(layout), record.data(), words.data());
  std::vector<std::pair<size_t, uint32_t>> masks;
  for (size_t word = 0; word < words.size(); ++word) {
    if (words[word] != UINT32_MAX) masks.emplace_back(word, words[word]);
  }
  return masks;
}

bool are_fixed_point(const double* places, size_t count, double resolution) {
  const double per_unit = 1 / resolution;
  return std::all_of(places, places + count, [&](double place) {
    const double units = place * per_unit;
    return !std::signbit(place) && units < 0x1p32 && static_cast<uint32_t>(units) * resolution == place;
  });
}

}  // namespace

RowLayout RowLayout::of(const World& world, const Schema& schema, const AgentColumns& agents) {
  RowLayout layout{schema.bytes, world.fixed_point_bits != 0 ? std::ldexp(1.0, -world.fixed_point_bits) : 0};
  for (const double* places : {agents.x, agents.y, agents.z}) {
    if (layout.resolution != 0 && !are_fixed_point(places, agents.count, layout.resolution))
      layout.resolution = 0;
  }
  for (const detail::Field& field : schema.fields) {
    for (uint32_t index = 0; field.scalar == detail::Scalar::id && index < field.count; ++index)
      layout.id_offsets.push_back(field.offset + index * sizeof(Id));
  }
  std::ranges::sort(layout.id_offsets);
  return layout;
}

RowLayout RowLayout::read(Reader& in, uint32_t record_bytes) {
  RowLayout layout{record_bytes, in.get<double>()};
  size_t free_from = 0;
  for (Reader offsets(in.take(in.get<uint32_t>(), sizeof(uint32_t))); offsets.left() != 0;) {
    const size_t offset = layout.id_offsets.emplace_back(offsets.get<uint32_t>());
    if (offset < free_from || offset + sizeof(Id) > record_bytes) throw Corrupt("an id is out of place");
    free_from = offset + sizeof(Id);
  }
  return layout;
}

void RowLayout::write(Bytes& out) const {
  put(out, resolution);
  put(out, static_cast<uint32_t>(id_offsets.size()));
  out.append(std::as_bytes(std::span(id_offsets)));
}

WordTable to_words(const RowLayout& layout, const Schema& schema, const AgentColumns& agents,
                   IdNumbers& numbers) {
  WordTable table(agents.count, layout.columns());
  const std::vector<Stretch> stretches = stretches_of(layout);
  const auto masks = masks_of(layout, schema);
  const double per_unit = layout.resolution != 0 ? 1 / layout.resolution : 0;
  for (size_t index = 0; index < agents.count; ++index) {
    uint32_t* word = table.row(index);
    for (const double place : {agents.x[index], agents.y[index], agents.z[index]}) {
      if (per_unit != 0) {
        *word++ = static_cast<uint32_t>(place * per_unit);
      } else {
        std::memcpy(std::exchange(word, word + 2), &place, sizeof place);
      }
    }
    const std::byte* record = agents.records + index * schema.bytes;
    for (const uint32_t offset : layout.id_offsets) *word++ = numbers.number_of(load<Id>(record + offset));
    gather(stretches, record, word);
    for (const auto& [at, mask] : masks) word[at] &= mask;
  }
  return table;
}

void from_words(const RowLayout& layout, const WordTable& table, std::span<const Id> ids, Bytes& out) {
  const size_t count = table.rows();
  std::byte* const places = out.extend(count * (sizeof(Vec3) + layout.record_bytes));
  std::byte* record = places + count * sizeof(Vec3);
  const std::vector<Stretch> stretches = stretches_of(layout);
  for (size_t index = 0; index < count; ++index, record += layout.record_bytes) {
    const uint32_t* word = table.row(index);
    for (size_t axis = 0; axis < 3; ++axis) {
      std::byte* const place = places + (axis * count + index) * sizeof(double);
      if (layout.resolution != 0) {
        store(place, *word++ * layout.resolution);
      } else {
        std::memcpy(place, std::exchange(word, word + 2), sizeof(double));
      }
    }
    for (const uint32_t offset : layout.id_offsets) {
      const uint32_t number = *word++;
      if (number > ids.size()) throw Corrupt("a field has the number of no id");
      store(record + offset, number == 0 ? Id() : ids[number - 1]);
    }
    for (const Stretch& stretch : stretches) {
      std::memcpy(record + stretch.in_record, reinterpret_cast<const std::byte*>(word) + stretch.in_row,
                  stretch.bytes);
    }
  }
}

std::optional<GroupColumn> choose_group(const RowLayout& layout, const WordTable& table, size_t ids) {
  constexpr size_t most_rows = 2048;
  const size_t rows = std::min(table.rows(), most_rows);
  std::optional<GroupColumn> best;
  size_t most_repeats = rows / 8;
  Array<uint32_t> seen_in(layout.id_offsets.empty() ? 0 : ids + 1, 0);
  for (auto column = static_cast<uint32_t>(layout.first_id_column()); column < layout.first_other_column();
       ++column) {
    size_t repeats = 0;
    for (size_t row = 0; row < rows; ++row) {
      const uint32_t number = table.row(row)[column];
      repeats += number != 0 && std::exchange(seen_in[number], column) == column ? 1 : 0;
    }
    if (repeats <= most_repeats) continue;
    most_repeats = repeats;
    best = GroupColumn{column, ids + 1};
  }
  return best;
}

}  // namespace halo::compression
