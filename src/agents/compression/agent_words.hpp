// The agents of one kind as a table of words. A row has the position, a number for each id in the record,
// and then the rest of the record.
#pragma once

#include "agents/chunk.hpp"
#include "agents/compression/id_numbers.hpp"
#include "agents/compression/word_table.hpp"

namespace halo::compression {

/// All that must be known of a kind to make its records from the rows, so that no model is needed.
struct RowLayout {
  uint32_t record_bytes = 0;
  double resolution = 0;             ///< of positions, which then take a word each; 0 if they take two
  std::vector<uint32_t> id_offsets;  ///< in the record, rising

  static RowLayout of(const World& world, const Schema& schema, const AgentColumns& agents);
  /// Throws Corrupt.
  static RowLayout read(Reader& in, uint32_t record_bytes);
  void write(Bytes& out) const;

  size_t first_id_column() const { return resolution != 0 ? 3 : 6; }
  size_t first_other_column() const { return first_id_column() + id_offsets.size(); }
  size_t columns() const { return first_other_column() + (record_bytes + 3) / 4 - 4 * id_offsets.size(); }
};

/// Padding becomes zeros.
WordTable to_words(const RowLayout& layout, const Schema& schema, const AgentColumns& agents,
                   IdNumbers& numbers);

/// Appends all x, all y, all z and all records. `ids` has those that the numbers stand for. Throws Corrupt.
void from_words(const RowLayout& layout, const WordTable& table, std::span<const Id> ids, Bytes& out);

/// The column of ids in which most rows repeat an earlier row, if there are many such.
std::optional<GroupColumn> choose_group(const RowLayout& layout, const WordTable& table, size_t ids);

}  // namespace halo::compression
