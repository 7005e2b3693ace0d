// The rules by which an import's columns fill a model's rows. CSV, HDF5 and so Python all follow these.
//
// What these throw is BadInput that names no place; the caller adds the file and the row.
#pragma once

#include "base/utf8.hpp"
#include "output/tables/scalars.hpp"
#include "output/tables/table.hpp"

namespace halo {

/// What the bytes of a row do not show of how it was written.
struct Spelling {
  bool has_numbered_id = false;    ///< the agent's own id is a plain number, or is not given
  bool has_numbered_link = false;  ///< any other id is a plain number above 0
  bool has_bare_id = false;        ///< any id is IdSpelling::bare
  bool has_gap = false;            ///< a cell is empty, and its field has the default
  bool has_row_number = false;     ///< in a column without a name, which is ignored, and there is no id
  std::array<uint8_t, 3> unused{};
  uint32_t numbered_enums = 0;  ///< has the `enum_bit` of each enum that is given by its number
  /// The offset of a floating-point number that is left out, and whose default is not NaN; or else 0.
  uint32_t float_gap = 0;
};

/// For the offset of a value in its row. Two enums may share a bit, which only makes a check stricter.
inline uint32_t enum_bit(size_t offset) { return uint32_t{1} << offset % 31; }

/// The part of a row that one column of a file gives, or one dataset.
struct Target {
  Field field;          ///< a whole field, or one number of it under its column's name
  bool needed = false;  ///< a file must have it
  bool takes_gaps = false;
  bool is_own_id = false;

  /// Reads the `index`th number of the field into `row`. A gap leaves the row as it is.
  void read(std::string_view text, size_t index, std::byte* row, Spelling& spelling) const;
  /// For an id that was given as one number.
  void note_numbered(Id id, Spelling& spelling) const;
};

class Columns {
 public:
  Columns(const World& world, const Table& table);

  /// The column of this name, such as "x" or "heading.x". The case may differ if that leaves no doubt.
  std::optional<Target> column(const std::string& name) const;
  std::optional<Target> whole_field(const std::string& name) const;
  /// Throws unless these give all that is needed, and nothing twice. The id is not needed, nor a flat axis.
  void check(std::span<const Target> given) const;

  const std::vector<Target>& all() const { return columns_; }

 private:
  const Table& table_;
  std::vector<Target> columns_;
};

/// Whether a cell holds no value: it is empty, or R's NA.
bool is_gap(std::string_view text);
/// Whether a column holds only the row numbers that pandas and R write.
bool is_index_column(std::string_view name);
/// The same for a column that the model lacks, which may also have a name from pandas's `reset_index`.
bool may_be_index_column(std::string_view name);

inline constexpr std::string_view advice_on_bare_ids =
    "Earlier releases wrote ids as 32 bare digits, which pandas, R and spreadsheets take for decimal "
    "numbers. "
    "Export the step again, or read every column of ids as text (dtype=str)";

}  // namespace halo
