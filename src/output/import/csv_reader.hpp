// Cuts text into records and cells, for imports and for tables that are parameters.
//
// Nothing is guessed. Unless the user names a separator, a comma, a semicolon and a tab each end a cell, and
// a file that uses two of them is refused as ambiguous. See journal/files-as-people-have-them.md.
#pragma once

#include <filesystem>
#include <istream>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

struct csv_parser;

namespace halo {

/// What the user has said of their files.
struct CsvDialect {
  char separator = 0;  ///< 0 if any of the three may be
  bool decimal_comma = false;
  uint64_t skipped_lines = 0;      ///< above the names of the columns
  std::vector<std::string> names;  ///< if the file has no line with them

  bool operator==(const CsvDialect&) const = default;
};

/// The file's text, which may be compressed with gzip. Throws BadInput if it cannot be read.
std::shared_ptr<std::istream> open_text(const std::filesystem::path& path);

/// Nothing unless the text is a number that has a decimal comma or no mark.
std::optional<std::string> with_decimal_point(std::string text);

/// All that it throws is BadInput, with the file's name and the line.
class CsvReader {
 public:
  /// Only tabs separate the cells if `name` ends in .tsv.
  CsvReader(std::string name, std::shared_ptr<std::istream> text, CsvDialect dialect);
  CsvReader(const CsvReader&) = delete;

  /// The first record that is not blank, without the "# " of numpy.savetxt. Empty if there is none. The row
  /// numbers of R's write.table get an empty name.
  const std::vector<std::string>& names() const { return names_; }
  /// How many values each row has. A file may name further columns that no row fills; their cells are empty.
  size_t filled_columns() const { return filled_; }
  /// Has `next` refuse rows that end before this column.
  void require_filled(size_t column) {
    if (column >= filled_) filled_ = names_.size();
  }
  /// Moves to the next record that is not blank. False at the end.
  bool next();
  /// One for each name. A number has a decimal point, whatever the file has.
  std::span<const std::string> cells() const { return std::span(cells_).first(count_); }
  /// Before the first `next`, that of the names.
  uint64_t line() const { return line_of_names_.value_or(line_); }
  /// Whether `next` has passed over a row of empty cells on its way to this one. A blank line is such a row
  /// only if there is one column.
  bool follows_empty_row() const { return follows_empty_row_; }

  [[noreturn]] void fail(const std::string& what) const;

 private:
  bool next_line();
  bool next_record();
  bool next_filled_record();
  void fit_names_to_first_row();
  bool begins_with_row_number() const;
  void add_cell(std::string_view text);
  void end_cells(int letter);
  void use_decimal_points();

  std::string name_;
  std::shared_ptr<std::istream> input_;
  CsvDialect dialect_;
  std::unique_ptr<csv_parser, void (*)(csv_parser*)> parser_;
  std::string lines_;  ///< up to the next LF
  size_t unread_ = 0;
  std::string_view text_;  ///< one of them
  std::vector<std::string> names_, cells_;
  size_t count_ = 0;
  size_t ended_cells_ = 0;  ///< of this record, up to its last semicolon or tab
  std::string separators_;  ///< each that the file has used
  uint64_t line_ = 0;
  size_t filled_ = 0;
  size_t cells_of_names_ = 0, cells_of_first_row_ = 0;  ///< with the empty ones at the end
  std::optional<uint64_t> line_of_names_;               ///< set while the first row has been read ahead
  uint64_t first_row_line_ = 0;
  bool complete_ = false, follows_empty_row_ = false;
};

}  // namespace halo
