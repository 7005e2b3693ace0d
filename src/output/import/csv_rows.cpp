#include <csv.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <set>

#include "output/import/row_source.hpp"
#include "output/tables/csv_text.hpp"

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

  /// Moves to the next record that is not all empty cells. False at the end.
  bool next() {
    while (next_record()) {
      if (!std::ranges::all_of(cells(), &std::string::empty)) return true;
    }
    return false;
  }

  /// The place of a cell in this record, or else the number of cells.
  size_t place_of(std::string_view name) const {
    const auto is_it = [&](const std::string& cell) { return boost::iequals(cell, name); };
    return std::ranges::find_if(cells(), is_it) - cells().begin();
  }

  std::span<const std::string> cells() const { return std::span(cells_).first(count_); }
  uint64_t line() const { return line_; }
  const CsvInput& input() const { return input_; }

  [[noreturn]] void fail(const std::string& what) const {
    throw BadInput(fmt::format("{}, line {}: {}", input_.name, line_, what));
  }

 private:
  /// A line ends with LF, CR LF or CR. libcsv takes each for the end of a record, so it gets one at a time.
  bool next_line() {
    if (unread_ >= lines_.size()) {
      if (!std::getline(*input_.text, lines_, '\n')) return false;
      lines_ += '\n';
      unread_ = 0;
    }
    size_t end = std::min(lines_.find('\r', unread_), lines_.size() - 1);
    if (end + 2 == lines_.size()) ++end;
    text_ = std::string_view(lines_).substr(unread_, end + 1 - unread_);
    unread_ = end + 1;
    return true;
  }

  bool next_record() {
    count_ = 0;
    for (complete_ = false; !complete_ && next_line();) {
      if (++line_ == 1 && text_.starts_with("\xEF\xBB\xBF")) text_.remove_prefix(3);
      if (csv_parse(&parser_, text_.data(), text_.size(), on_cell, on_record, this) != text_.size())
        fail("a quote is out of place, or the file is not UTF-8 text with commas between its values");
    }
    if (input_.text->bad()) fail("the file cannot be read");
    if (!complete_ && csv_fini(&parser_, nullptr, nullptr, nullptr) != 0) fail("a quote is never closed");
    return complete_;
  }

  static void on_cell(void* text, size_t size, void* self) {
    auto& reader = *static_cast<CsvReader*>(self);
    if (reader.count_ == reader.cells_.size()) reader.cells_.emplace_back();
    reader.cells_[reader.count_++] = std::string_view(static_cast<const char*>(text), size);
  }
  static void on_record(int, void* self) { static_cast<CsvReader*>(self)->complete_ = true; }

  CsvInput input_;
  csv_parser parser_{};
  std::string lines_;  ///< up to the next LF
  size_t unread_ = 0;
  std::string_view text_;  ///< one of them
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
    try {
      match_header(tables);
    } catch (const BadInput& error) {
      reader_.fail(error.what());
    }
  }

  /// False at the end.
  bool read_row(const RowSource::Take& take) {
    if (!reader_.next()) return false;
    RowSource::Row row{.number = reader_.line()};
    try {
      fill(row, reader_.cells());
    } catch (const BadInput& error) {
      reader_.fail(error.what());
    }
    take(row);
    return true;
  }

 private:
  enum class Role : uint8_t { field, kind, export_name, ignored };
  struct Kind {
    const Table* table;
    std::string name;  ///< as an export writes it
    Columns columns;
    Bytes default_row;
    std::vector<std::optional<Target>> targets;  ///< for each of the file's columns
    bool is_numbered = false;                    ///< there are no ids, so agents get 1, 2, 3 and so on
  };

  void match_header(const ImportTables& tables) {
    for (const Table& table : tables.tables) {
      if (table.group != reader_.input().group) continue;
      kinds_.push_back(
          {&table, defused(table.name), Columns(tables.model->world, table), tables.default_row(table)});
    }
    for (const std::string& name : names_) roles_.push_back(match_column(name));
    if (std::ranges::count(roles_, Role::kind) > 1) throw BadInput("column 'kind' is there twice");
    kind_column_ = std::ranges::find(roles_, Role::kind) - roles_.begin();
    for (Kind& kind : kinds_) {
      std::vector<Target> given;
      for (const std::optional<Target>& target : kind.targets) {
        if (target) given.push_back(*target);
      }
      kind.columns.check(given);
      kind.is_numbered =
          kind.table->group == Table::Group::agents && std::ranges::none_of(given, &Target::is_own_id);
    }
    if (kind_column_ == names_.size() && kinds_.size() != 1)
      throw BadInput("add a column 'kind', with one of " + kind_names());
  }

  /// A name that any kind spells so is no other kind's name in another case.
  Role match_column(const std::string& name) {
    bool is_exact = false, is_known = false;
    for (Kind& kind : kinds_) {
      const std::optional<Target>& target = kind.targets.emplace_back(kind.columns.column(name));
      is_known |= target.has_value();
      is_exact |= target && target->field.name == name;
    }
    for (Kind& kind : kinds_) {
      std::optional<Target>& target = kind.targets.back();
      if (is_exact && target && target->field.name != name) target.reset();
    }
    if (is_known) return Role::field;
    if (boost::iequals(name, "kind")) return Role::kind;
    if (boost::iequals(name, export_column)) return Role::export_name;
    if (is_index_column(name)) return Role::ignored;
    std::set<std::string> known{"kind"};
    for (const Kind& kind : kinds_) {
      for (const Target& target : kind.columns.all()) known.insert(target.field.name);
    }
    const bool is_any_known =
        std::ranges::any_of(names_, [&](const auto& one) { return known.contains(one); });
    throw BadInput(fmt::format("{}the model has no column '{}'; it has {}",
                               is_any_known ? ""
                                            : "the file must be UTF-8 text that begins with the names of its "
                                              "columns, separated by commas, but ",
                               printable(name), fmt::join(known, ", ")));
  }

  void fill(RowSource::Row& row, std::span<const std::string> cells) {
    if (cells.size() != names_.size())
      throw BadInput(fmt::format("it has {} values for {} columns", cells.size(), names_.size()));
    const Kind& kind = kind_of(cells);
    row_.clear();
    row_.append(kind.default_row);
    if (kind.is_numbered) store(row_.data(), Id{0, ++rows_});
    row.spelling.has_numbered_id = kind.is_numbered;
    for (size_t index = 0; index < cells.size(); ++index) {
      const std::string& text = cells[index];
      if (const std::optional<Target>& target = kind.targets[index]) {
        target->read(text, 0, row_.data(), row.spelling);
      } else if (is_gap(text) || text == "nan") {  // pandas writes NaN and gaps alike
        continue;
      } else if (roles_[index] == Role::field) {
        throw BadInput(fmt::format("column '{}' must be empty, since {} has no such field", names_[index],
                                   kind.table->name));
      } else if (const std::string& expected = reader_.input().export_name;
                 roles_[index] == Role::export_name && !expected.empty() && text != expected) {
        throw BadInput(
            "this agent is of another export than the first. To mix exports, drop the column 'export'");
      }
    }
    if (row.spelling.has_gap && !row.spelling.has_numbered_id) refuse_lost_nan(kind, cells);
    if (kind.is_numbered && row.spelling.has_numbered_link && std::ranges::count(roles_, Role::ignored) != 0)
      throw BadInput(
          "its links may mean the row numbers in the column without a name; call that 'id', or drop it");
    row.table = kind.table;
    row.bytes = row_;
  }

  /// An export leaves none of an agent's own cells empty, but pandas and R write its NaN so.
  void refuse_lost_nan(const Kind& kind, std::span<const std::string> cells) const {
    for (size_t index = 0; index < cells.size(); ++index) {
      if (!kind.targets[index] || !is_gap(cells[index]) || kind.table->group == Table::Group::grids) continue;
      const Field& field = kind.targets[index]->field;
      if (field.scalar != Scalar::f32 && field.scalar != Scalar::f64) continue;
      if (std::isnan(number_in(field.scalar, &kind.default_row[field.offset]))) continue;
      throw BadInput(fmt::format(
          "column '{}' is empty, which in an exported agent may stand for NaN or for the default. Write the "
          "value; pandas writes NaN with na_rep=\"nan\"",
          names_[index]));
    }
  }

  const Kind& kind_of(std::span<const std::string> cells) const {
    if (kind_column_ == names_.size()) return kinds_[0];
    const std::string& text = cells[kind_column_];
    if (const auto kind = std::ranges::find(kinds_, text, &Kind::name); kind != kinds_.end()) return *kind;
    for (const Kind& kind : kinds_) {
      if (kind.table->name == text) return kind;
    }
    throw BadInput(fmt::format("the model has no kind '{}'; it has {}", printable(text), kind_names()));
  }

  std::string kind_names() const {
    std::vector<std::string> names;
    for (const Kind& kind : kinds_) names.push_back(kind.table->name);
    return fmt::format("{}", fmt::join(names, ", "));
  }

  CsvReader reader_;
  std::vector<std::string> names_;
  std::vector<Role> roles_;
  size_t kind_column_ = 0;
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

CsvHead peek_at_csv(CsvInput input) {
  CsvReader reader(std::move(input));
  CsvHead head;
  if (!reader.next()) return head;
  const size_t columns = reader.cells().size(), id = reader.place_of("id");
  const size_t export_name = reader.place_of(export_column);
  // Agents that a user has added have no export's name.
  while (head.export_name.empty() && reader.next() && reader.cells().size() == columns) {
    if (id < columns && !head.first_id) head.first_id = spelling_of_id(reader.cells()[id]);
    if (export_name == columns) break;
    if (const std::string& text = reader.cells()[export_name]; !is_gap(text) && text != "nan")
      head.export_name = text;
  }
  return head;
}

std::unique_ptr<RowSource> csv_rows(const ImportTables& tables, std::vector<CsvInput> inputs) {
  return std::make_unique<CsvRows>(tables, std::move(inputs));
}

}  // namespace halo
