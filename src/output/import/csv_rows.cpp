#include <csv.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "output/import/row_source.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

/// Cuts text into records with libcsv, and counts lines.
class CsvReader {
 public:
  explicit CsvReader(CsvInput input) : input_(std::move(input)) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI);
  }
  CsvReader(const CsvReader&) = delete;
  ~CsvReader() { csv_free(&parser_); }

  /// Moves to the next record. False at the end.
  bool next() {
    count_ = 0;
    for (complete_ = false; !complete_ && std::getline(*input_.text, text_, '\n');) {
      if (++line_ == 1 && text_.starts_with("\xEF\xBB\xBF")) text_.erase(0, 3);
      text_ += '\n';
      if (csv_parse(&parser_, text_.data(), text_.size(), on_cell, on_record, this) != text_.size())
        fail("a quote is out of place");
    }
    if (input_.text->bad()) fail("the file cannot be read");
    if (!complete_ && csv_fini(&parser_, nullptr, nullptr, nullptr) != 0) fail("a quote is never closed");
    return complete_;
  }

  std::span<const std::string> cells() const { return std::span(cells_).first(count_); }
  uint64_t line() const { return line_; }
  const CsvInput& input() const { return input_; }

  [[noreturn]] void fail(const std::string& what) const {
    throw BadInput(fmt::format("{}, line {}: {}", input_.name, line_, what));
  }

 private:
  static void on_cell(void* text, size_t size, void* self) {
    auto& reader = *static_cast<CsvReader*>(self);
    if (reader.count_ == reader.cells_.size()) reader.cells_.emplace_back();
    reader.cells_[reader.count_++] = std::string_view(static_cast<const char*>(text), size);
  }
  static void on_record(int, void* self) { static_cast<CsvReader*>(self)->complete_ = true; }

  CsvInput input_;
  csv_parser parser_{};
  std::string text_;
  std::vector<std::string> cells_;
  size_t count_ = 0;
  uint64_t line_ = 0;
  bool complete_ = false;
};

/// One file, whose header has been matched with the tables of its group.
class Sheet {
 public:
  Sheet(const ImportTables& tables, CsvInput input) : reader_(std::move(input)) {
    if (!reader_.next()) reader_.fail("the file is empty; it must start with the names of its columns");
    names_.assign(reader_.cells().begin(), reader_.cells().end());
    kind_column_ = std::ranges::find(names_, "kind") - names_.begin();
    numbered_ = reader_.input().group == Table::Group::agents && std::ranges::count(names_, "id") == 0;
    std::set<std::string> known{"kind"};
    for (const Table& table : tables.tables) {
      if (table.group == reader_.input().group) add(tables, table, known);
    }
    for (const std::string& name : names_) {
      if (std::ranges::count(names_, name) > 1) reader_.fail(fmt::format("column '{}' is there twice", name));
      if (!known.contains(name))
        reader_.fail(fmt::format("the model has no column '{}'; it has {}", name, fmt::join(known, ", ")));
    }
    if (kind_column_ == names_.size() && kinds_.size() != 1)
      reader_.fail("add a column 'kind', with one of " + kind_names());
  }

  /// False at the end.
  bool read_row(const RowSource::Take& take) {
    if (!reader_.next()) return false;
    const std::span<const std::string> cells = reader_.cells();
    if (cells.size() != names_.size())
      reader_.fail(fmt::format("it has {} values for {} columns", cells.size(), names_.size()));
    const Kind& kind = kind_of(cells);
    row_.clear();
    row_.append(kind.default_row);
    if (numbered_) store(row_.data(), Id{0, ++rows_});
    for (size_t index = 0; index < cells.size(); ++index) {
      if (index != kind_column_) read_cell(kind, index, cells[index]);
    }
    take({kind.table, row_, reader_.line()});
    return true;
  }

 private:
  struct Target {
    std::optional<Column> column;
    bool needed = false;
  };
  struct Kind {
    const Table* table;
    Bytes default_row;
    std::vector<Target> targets;  ///< for each of the file's columns
  };

  void add(const ImportTables& tables, const Table& table, std::set<std::string>& known) {
    Kind& kind =
        kinds_.emplace_back(Kind{&table, tables.default_row(table), std::vector<Target>(names_.size())});
    for (const Column& column : columns_of(table)) {
      known.insert(column.name);
      const size_t index = std::ranges::find(names_, column.name) - names_.begin();
      if (index < names_.size()) {
        kind.targets[index] = {column, tables.needs(table, column)};
      } else if (tables.needs(table, column)) {
        reader_.fail(fmt::format("column '{}' is missing", column.name));
      }
    }
  }

  const Kind& kind_of(std::span<const std::string> cells) const {
    if (kind_column_ == names_.size()) return kinds_[0];
    for (const Kind& kind : kinds_) {
      if (kind.table->name == cells[kind_column_]) return kind;
    }
    reader_.fail(fmt::format("the model has no kind '{}'; it has {}", cells[kind_column_], kind_names()));
  }

  void read_cell(const Kind& kind, size_t index, const std::string& text) {
    const auto& [column, needed] = kind.targets[index];
    if (text.empty() && !needed) return;
    if (!column)
      reader_.fail(fmt::format("column '{}' must be empty, since {} has no such field", names_[index],
                               kind.table->name));
    if (!parse_scalar(text, column->scalar, &row_[column->offset])) {
      reader_.fail(fmt::format("column '{}' must be {}, not '{:.40}'", names_[index],
                               describe_scalar(column->scalar), text));
    }
  }

  std::string kind_names() const {
    std::vector<std::string> names;
    for (const Kind& kind : kinds_) names.push_back(kind.table->name);
    return fmt::format("{}", fmt::join(names, ", "));
  }

  CsvReader reader_;
  std::vector<std::string> names_;
  size_t kind_column_ = 0;
  bool numbered_ = false;  ///< there are no ids, so agents get 1, 2, 3 and so on
  uint64_t rows_ = 0;
  std::vector<Kind> kinds_;
  Bytes row_;
};

class CsvRows final : public RowSource {
 public:
  CsvRows(const ImportTables& tables, std::vector<CsvInput> inputs) : inputs_(std::move(inputs)) {
    for (const CsvInput& input : inputs_) sheets_.push_back(std::make_unique<Sheet>(tables, input));
  }

  bool read(const Take& take) override {
    while (current_ < sheets_.size() && !sheets_[current_]->read_row(take)) ++current_;
    return current_ < sheets_.size();
  }

  std::string where(const Table& table, uint64_t number) const override {
    return fmt::format("{}, line {}", std::ranges::find(inputs_, table.group, &CsvInput::group)->name,
                       number);
  }

 private:
  std::vector<CsvInput> inputs_;
  std::vector<std::unique_ptr<Sheet>> sheets_;
  size_t current_ = 0;
};

}  // namespace

std::unique_ptr<RowSource> csv_rows(const ImportTables& tables, std::vector<CsvInput> inputs) {
  return std::make_unique<CsvRows>(tables, std::move(inputs));
}

}  // namespace halo
