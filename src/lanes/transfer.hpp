// Tables that say how fields get from their columns into cells, and back. halo/lanes/abi.hpp explains cells.
#pragma once

#include <halo/lanes/abi.hpp>
#include <span>
#include <vector>

#include "agents/model.hpp"

namespace halo::on_lanes {

using detail::lanes::all_lanes;
using detail::lanes::Bits;
using detail::lanes::Cell;
using detail::lanes::Frame;
using detail::lanes::width;

/// One number of a kind's fields, or one half of an id.
struct Leaf {
  enum class Home : uint8_t { id, visible, record };
  Home home = Home::record;
  uint32_t offset = 0;  ///< in the id, the struct of visible fields, or the record
  uint32_t cell = 0;
  uint8_t bytes = 4;
  bool is_signed = false, is_bool = false;
};

/// An Id or a Link.
struct LinkField {
  uint32_t offset = 0;  ///< in the record
  uint32_t cell = 0;    ///< of its link words
  uint64_t kinds = 0;   ///< a bit for each that a Link may lead to; 0 for an Id
};

/// Where an agent's id and fields are among cells.
struct CellMap {
  /// `fields` are in the order of their cells.
  CellMap(std::span<const detail::Field> fields, uint32_t id_cell, uint32_t first_cell);
  /// For what others can see of a kind.
  static CellMap of_visible(const Schema& kind, uint32_t id_cell, uint32_t first_cell);

  std::vector<Leaf> leaves;
  std::vector<LinkField> links;
  uint32_t end = 0;        ///< of the fields' cells
  bool is_aligned = true;  ///< false for a packed struct, in which a number may straddle two words
};

/// What code on lanes does with a cell.
enum class Use : uint8_t { none, read, written };

/// Where each private word of a record lies, for a kind with a rule on lanes.
struct WordPlace {
  enum class Column : uint8_t { none, hot, cold };
  Column column = Column::none;
  uint32_t index = 0;  ///< among the words of that column
};

/// A cell, by its offset in bytes from the first, which an instruction can add with no shift.
struct CellAt {
  constexpr CellAt(uint32_t cell = 0) : bytes(cell * sizeof(Cell)) {}  // NOLINT(google-explicit-constructor)

  [[gnu::always_inline]] Cell& in(Cell* cells) const {
    return *reinterpret_cast<Cell*>(reinterpret_cast<std::byte*>(cells) + bytes);
  }

  size_t bytes;
};

/// Four words that lie side by side in each agent's row, and their cells.
struct Quad {
  size_t offset = 0;
  std::array<CellAt, 4> cells{};
};

/// A word of a visible row that no Quad within the row can hold. The row may end before the word does.
struct LoneWord {
  size_t offset = 0, bytes = 0;
  CellAt cell;
};

/// Hot words or link words that lie side by side, as their cells do.
struct Run {
  static constexpr uint32_t longest = 24;
  uint32_t word = 0, cell = 0, count = 0;
};

/// A leaf that is not exactly one word, and so passes through the cells of its one or two words.
struct Packed {
  enum class Form : uint8_t { narrow, flag, wide };
  Packed(const Leaf& leaf, CellAt low_word, CellAt high_word);

  Form form;
  CellAt cell, low, high;
  // For one that is not wide: the bits of its word that are above it, below it, and either.
  uint32_t above = 0, below = 0, unused = 0;
  uint32_t in_word = 0;  ///< its own bits there
  uint32_t in_cell = 0;  ///< those that are left after its sign has been extended
};

/// The moves in one direction.
struct Moves {
  std::vector<Quad> ids, visible, cold;
  std::vector<LoneWord> lone;
  std::vector<Run> hot, links;
  std::vector<Packed> packed;
};

struct Transfer {
  Moves in, out;
};

/// `uses` has one for each cell. Cells from `spare` on are taken as needed, and it is advanced past them.
Transfer plan_transfer(const CellMap& map, std::span<const Use> uses, uint32_t visible_bytes,
                       std::span<const WordPlace> places, uint32_t& spare);

}  // namespace halo::on_lanes
