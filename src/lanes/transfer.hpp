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

/// Four words that lie side by side in each agent's row, and their cells.
struct Quad {
  uint32_t offset = 0;
  std::array<uint32_t, 4> cells{};
};

/// Hot words or link words that lie side by side, as their cells do.
struct Run {
  uint32_t word = 0, cell = 0, count = 0;
};

/// A leaf that is not exactly one word, and so passes through the cells of its one or two words.
struct Packed {
  Leaf leaf;
  uint32_t low = 0, high = 0;
};

/// The moves in one direction.
struct Moves {
  std::vector<Quad> ids, visible, cold;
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
