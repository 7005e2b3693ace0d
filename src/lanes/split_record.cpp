#include "lanes/split_record.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/bytes.hpp"

namespace halo::on_lanes {

namespace {

using Column = WordPlace::Column;

/// Spans are short, and a call of memcpy would take several times as long.
[[gnu::always_inline]] inline void copy_span(std::byte* to, const std::byte* from, size_t bytes) {
  if (bytes >= 16) {
    for (size_t at = 0; at + 16 < bytes; at += 16) std::memcpy(to + at, from + at, 16);
    std::memcpy(to + bytes - 16, from + bytes - 16, 16);
  } else if (bytes >= 4) {
    for (const size_t at : {size_t{0}, bytes / 8 * 4, bytes - 4 - bytes / 8 * 4, bytes - 4})
      std::memcpy(to + at, from + at, 4);
  } else {
    for (const size_t at : {size_t{0}, bytes / 2, bytes - 1}) to[at] = from[at];
  }
}

}  // namespace

SplitRecord::SplitRecord(const Schema& schema, const CellMap& map, std::span<const Use> uses)
    : record_bytes_(schema.bytes), visible_bytes_(schema.visible_bytes), places_((schema.bytes + 3) / 4) {
  for (const Leaf& leaf : map.leaves) {
    if (leaf.home != Leaf::Home::record) continue;
    for (const uint32_t word : {leaf.offset / 4, (leaf.offset + leaf.bytes - 1) / 4}) {
      const bool is_hot = uses[leaf.cell] != Use::none && 4 * word + 4 <= record_bytes_;
      if (places_[word].column != Column::hot) places_[word].column = is_hot ? Column::hot : Column::cold;
    }
  }
  for (uint32_t word = 0; word < places_.size(); ++word) {
    if (places_[word].column == Column::hot) {
      places_[word].index = hot_words();
      hot_.push_back(4 * word);
    } else if (places_[word].column == Column::cold) {
      places_[word].index = cold_bytes_ / 4;
      extend(cold_, {4 * word, cold_bytes_, std::min(4U, record_bytes_ - 4 * word)});
      cold_bytes_ += 4;
    }
  }
  if (cold_bytes_ != 0) cold_bytes_ = std::max(cold_bytes_, 16U);  // so that a Quad fits

  std::vector<detail::Field> fields = schema.fields;
  std::ranges::sort(fields, {}, &detail::Field::offset);
  for (const detail::Field& field : fields) {
    if (field.visible) extend(visible_, {field.offset, field.visible_offset, field.bytes});
  }
  for (uint32_t at = 0; at < visible_bytes_; ++at) {
    if (std::ranges::none_of(visible_, [&](const Span& span) { return at - span.in_row < span.bytes; }))
      visible_padding_.push_back(at);
  }
}

void SplitRecord::extend(std::vector<Span>& spans, Span next) {
  if (spans.empty() || spans.back().in_record + spans.back().bytes != next.in_record ||
      spans.back().in_row + spans.back().bytes != next.in_row)
    return spans.push_back(next);
  spans.back().bytes += next.bytes;
}

void SplitRecord::split(const std::byte* record, const detail::Columns& columns, size_t slot) const {
  std::byte *const cold = columns.cold + slot * cold_bytes_, *const visible =
                                                                 columns.visible + slot * visible_bytes_;
  for (const Span span : cold_) copy_span(cold + span.in_row, record + span.in_record, span.bytes);
  uint32_t* const hot = columns.hot;
  size_t at = detail::grouped_index(slot, 0, hot_.size());
#pragma GCC unroll 4
  for (const uint32_t offset : hot_) std::memcpy(&hot[std::exchange(at, at + width)], record + offset, 4);
  for (const uint32_t at : visible_padding_) visible[at] = {};
  for (const Span span : visible_) copy_span(visible + span.in_row, record + span.in_record, span.bytes);
}

void SplitRecord::join(const detail::Columns& columns, size_t slot, std::byte* record) const {
  const std::byte *const cold = columns.cold + slot * cold_bytes_, *const visible = columns.visible +
                                                                                    slot * visible_bytes_;
  std::memset(record, 0, record_bytes_);
  for (const Span span : cold_) copy_span(record + span.in_record, cold + span.in_row, span.bytes);
  const uint32_t* const hot = columns.hot;
  size_t at = detail::grouped_index(slot, 0, hot_.size());
#pragma GCC unroll 4
  for (const uint32_t offset : hot_) std::memcpy(record + offset, &hot[std::exchange(at, at + width)], 4);
  // Last, since a private word may hold a stale copy of a visible field beside it.
  for (const Span span : visible_) copy_span(record + span.in_record, visible + span.in_row, span.bytes);
}

Id SplitRecord::id_at(uint32_t offset, const detail::Columns& columns, size_t slot) const {
  for (const Span span : visible_) {
    if (offset - span.in_record < span.bytes)
      return load<Id>(columns.visible + slot * visible_bytes_ + span.in_row + (offset - span.in_record));
  }
  std::array<uint32_t, 4> words{};
  for (size_t i = 0; i < words.size(); ++i) {
    const WordPlace place = places_[offset / 4 + i];
    words[i] = place.column == Column::hot
                   ? columns.hot[detail::grouped_index(slot, place.index, hot_.size())]
                   : load<uint32_t>(columns.cold + slot * cold_bytes_ + size_t{4} * place.index);
  }
  return std::bit_cast<Id>(words);
}

}  // namespace halo::on_lanes
