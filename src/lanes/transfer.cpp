#include "lanes/transfer.hpp"

#include <algorithm>
#include <map>

namespace halo::on_lanes {
namespace {

using detail::Scalar;

/// The words of one column that are needed.
class NeededWords {
 public:
  explicit NeededWords(uint32_t& spare) : spare_(spare) {}

  /// Returns the word's cell, which is the leaf's own if the leaf is the whole word.
  uint32_t need(uint32_t word, const Leaf& leaf, Use use) {
    if (leaf.bytes == 4) cells_[word] = leaf.cell;
    uses_[word] = std::max(uses_[word], use);
    return cell_of(word);
  }

  /// Takes out the words that `cover` cannot reach. Past a row's end, another block may be writing.
  void take_lone_words(uint32_t row_bytes, Transfer& transfer) {
    for (auto next = uses_.lower_bound(row_bytes < 16 ? 0 : row_bytes / 4); next != uses_.end();
         next = uses_.erase(next)) {
      const size_t offset = size_t{4} * next->first;
      transfer.in.lone.push_back({offset, std::min<size_t>(4, row_bytes - offset), cell_of(next->first)});
      if (next->second == Use::written) transfer.out.lone.push_back(transfer.in.lone.back());
    }
  }

  /// A quad begins at a multiple of 16 bytes if that covers the same words, since it then straddles fewer
  /// cache lines.
  void cover(uint32_t row_bytes, std::vector<Quad>& in, std::vector<Quad>& out) {
    const uint32_t last_start = row_bytes / 4 - 4;
    for (auto next = uses_.begin(); next != uses_.end();) {
      const uint32_t aligned = next->first / 4 * 4;
      const bool covers_as_much = uses_.lower_bound(aligned + 4) == uses_.lower_bound(next->first + 4);
      const uint32_t start = std::min(covers_as_much ? aligned : next->first, last_start);
      in.push_back(
          {size_t{4} * start, {cell_of(start), cell_of(start + 1), cell_of(start + 2), cell_of(start + 3)}});
      bool is_written = false;
      for (; next != uses_.end() && next->first < start + 4; ++next)
        is_written |= next->second == Use::written;
      if (is_written) out.push_back(in.back());
    }
  }

  std::vector<Run> runs(Use least) {
    std::vector<Run> runs;
    for (const auto& [word, use] : uses_) {
      if (use < least) continue;
      const uint32_t cell = cell_of(word);
      if (runs.empty() || runs.back().count == Run::longest || word != runs.back().word + runs.back().count ||
          cell != runs.back().cell + runs.back().count)
        runs.push_back({word, cell, 0});
      ++runs.back().count;
    }
    return runs;
  }

 private:
  uint32_t cell_of(uint32_t word) {
    const auto [entry, is_new] = cells_.try_emplace(word, spare_);
    if (is_new) ++spare_;
    return entry->second;
  }

  uint32_t& spare_;
  std::map<uint32_t, uint32_t> cells_;
  std::map<uint32_t, Use> uses_;
};

}  // namespace

Packed::Packed(const Leaf& leaf, CellAt low_word, CellAt high_word)
    : form(leaf.bytes == 8 ? Form::wide
           : leaf.is_bool  ? Form::flag
                           : Form::narrow),
      cell(leaf.cell),
      low(low_word),
      high(high_word) {
  if (form == Form::wide) return;
  below = 8 * (leaf.offset % 4);
  unused = leaf.is_bool ? 31 : 32 - 8 * leaf.bytes;
  above = unused - below;
  in_word = (~0U >> (32 - 8 * leaf.bytes)) << below;
  in_cell = leaf.is_signed ? ~0U : in_word >> below;
}

CellMap::CellMap(std::span<const detail::Field> fields, uint32_t id_cell, uint32_t first_cell)
    : leaves{{Leaf::Home::id, 0, id_cell, 8}, {Leaf::Home::id, 8, id_cell + 2, 8}}, end(first_cell) {
  for (const detail::Field& field : fields) {
    const auto bytes = static_cast<uint8_t>(field.scalar == Scalar::id ? 8 : field.bytes / field.count);
    const uint32_t start = field.visible ? field.visible_offset : field.offset;
    is_aligned &= start % std::min<uint32_t>(bytes, 4) == 0;
    for (uint32_t at = 0; at < field.bytes; at += bytes) {
      leaves.push_back({field.visible ? Leaf::Home::visible : Leaf::Home::record, start + at, end, bytes,
                        field.scalar >= Scalar::i8 && field.scalar <= Scalar::i64,
                        field.scalar == Scalar::boolean});
      end += bytes == 8 ? 2 : 1;
      if (field.scalar == Scalar::id && at % sizeof(Id) != 0)
        links.push_back({field.offset + at - 8, end++, field.link_kinds});
    }
  }
  if (fields.empty()) ++end;  // an empty struct takes room too
}

CellMap CellMap::of_visible(const Schema& kind, uint32_t id_cell, uint32_t first_cell) {
  const size_t count = std::ranges::count(kind.fields, true, &detail::Field::visible);
  return {std::span(kind.fields).first(count), id_cell, first_cell};
}

Transfer plan_transfer(const CellMap& map, std::span<const Use> uses, uint32_t visible_bytes,
                       std::span<const WordPlace> places, uint32_t& spare) {
  NeededWords ids(spare), visible(spare), hot(spare), cold(spare);
  Transfer transfer;
  for (const Leaf& leaf : map.leaves) {
    const Use use = uses[leaf.cell];
    if (use == Use::none) continue;
    const auto need = [&](uint32_t word) {
      if (leaf.home != Leaf::Home::record)
        return (leaf.home == Leaf::Home::id ? ids : visible).need(word, leaf, use);
      return (places[word].column == WordPlace::Column::hot ? hot : cold).need(places[word].index, leaf, use);
    };
    const Packed packed{leaf, need(leaf.offset / 4), need((leaf.offset + leaf.bytes - 1) / 4)};
    if (leaf.bytes == 4) continue;
    transfer.in.packed.push_back(packed);
    if (use == Use::written) transfer.out.packed.push_back(packed);
  }
  const auto cold_words =
      static_cast<uint32_t>(std::ranges::count(places, WordPlace::Column::cold, &WordPlace::column));
  ids.cover(sizeof(Id), transfer.in.ids, transfer.out.ids);
  visible.take_lone_words(visible_bytes, transfer);
  visible.cover(visible_bytes, transfer.in.visible, transfer.out.visible);
  cold.cover(4 * cold_words, transfer.in.cold, transfer.out.cold);
  transfer.in.hot = hot.runs(Use::read);
  transfer.out.hot = hot.runs(Use::written);
  return transfer;
}

}  // namespace halo::on_lanes
