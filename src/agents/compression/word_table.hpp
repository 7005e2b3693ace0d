// Compresses a table of 32-bit words, column by column.
//
// Each column has one way of predicting a word from those before it, chosen on a sample of the rows. What is
// stored is the error: a Huffman code for how many bits it has, and then those bits.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace halo::compression {

class WordTable {
 public:
  /// So many words before the row of zeros, and after the last row, may be read too.
  static constexpr size_t margin_words = 8;

  /// The words are not initialised.
  WordTable(size_t rows, size_t columns)
      : rows_(rows), columns_(columns), words_((rows + 1) * columns + 2 * margin_words) {
    std::fill_n(words_.data(), margin_words + columns, 0);
    std::fill_n(row(rows), margin_words, 0);
  }

  size_t rows() const { return rows_; }
  size_t columns() const { return columns_; }
  /// Rows follow each other, and one of zeros comes before the first.
  uint32_t* row(size_t index) { return words_.data() + margin_words + (index + 1) * columns_; }
  const uint32_t* row(size_t index) const { return words_.data() + margin_words + (index + 1) * columns_; }

 private:
  size_t rows_, columns_;
  Array<uint32_t> words_;
};

/// A column that sorts the rows into groups, whose members may be alike: the segments of one neuron, say.
struct GroupColumn {
  size_t index = 0;
  size_t groups = 0;  ///< all its words are below this
};

void compress(const WordTable& table, std::optional<GroupColumn> group, Bytes& out);
/// Fills a table of the same shape. Throws Corrupt.
void decompress(Reader& in, std::optional<GroupColumn> group, WordTable& table);

}  // namespace halo::compression
