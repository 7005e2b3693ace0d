// How the record of a kind with a rule on lanes is split among the columns of its slot.
//
// The visible fields are only in their own column. Each other word of the record is hot if the lanes touch
// it, and otherwise cold.
#pragma once

#include "lanes/transfer.hpp"

namespace halo::on_lanes {

class SplitRecord {
 public:
  /// `uses` has one for each cell of `map`.
  SplitRecord(const Schema& schema, const CellMap& map, std::span<const Use> uses);

  uint32_t bytes() const { return record_bytes_; }
  uint32_t hot_words() const { return static_cast<uint32_t>(hot_.size()); }
  uint32_t cold_bytes() const { return cold_bytes_; }
  uint32_t visible_bytes() const { return visible_bytes_; }
  /// For each word of the record.
  std::span<const WordPlace> places() const { return places_; }

  // These leave the link words alone.
  void split(const std::byte* record, const detail::Columns& columns, size_t slot) const;
  void join(const detail::Columns& columns, size_t slot, std::byte* record) const;
  /// The id that begins at `offset` in the record.
  Id id_at(uint32_t offset, const detail::Columns& columns, size_t slot) const;

 private:
  /// Bytes that lie side by side both in the record and in a row of a column.
  struct Span {
    uint32_t in_record = 0, in_row = 0, bytes = 0;
  };
  static void extend(std::vector<Span>& spans, Span next);

  uint32_t record_bytes_, visible_bytes_, cold_bytes_ = 0;
  std::vector<WordPlace> places_;
  std::vector<uint32_t> hot_;  ///< where each is in the record
  std::vector<Span> cold_, visible_;
  std::vector<uint32_t> visible_padding_;  ///< the bytes of a visible row that are no field's
};

}  // namespace halo::on_lanes
