#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <regex>
#include <set>

#include "model/parameters.hpp"
#include "output/import/row_source.hpp"
#include "output/tables/csv_text.hpp"

namespace halo {
namespace {

/// One file, whose header has been matched with the tables of its group.
class Sheet {
 public:
  Sheet(const ImportTables& tables, CsvInput input)
      : input_(std::move(input)), reader_(input_.name, input_.text, input_.options.dialect) {
    if (reader_.names().empty())
      reader_.fail("the file is empty; it must start with the names of its columns");
    columns_ = input_.options.apply_to(reader_);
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
      fill(row);
    } catch (const BadInput& error) {
      reader_.fail(error.what());
    }
    take(row);
    return true;
  }

 private:
  enum class Role : uint8_t { field, kind, export_name, row_number, ignored };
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
      if (table.group != input_.group) continue;
      kind_names_.push_back(tables.declared_name(table));
      kinds_.push_back(
          {&table, defused(table.name), Columns(tables.model->world, table), tables.default_row(table)});
    }
    bool has_unused_name = false;  // among the filled. It may be the one too many, which shifts the others.
    for (const ImportOptions::FileColumn& column : columns_) {
      const bool is_filled = roles_.size() < reader_.filled_columns();
      roles_.push_back(column.name ? match_column(*column.name, column.may_be_unknown || !is_filled)
                                   : Role::ignored);
      has_unused_name |= is_filled && (roles_.back() == Role::ignored || roles_.back() == Role::row_number);
      for (Kind& kind : kinds_) {
        kind.targets.resize(roles_.size());
        const std::optional<Target>& target = kind.targets.back();
        if ((target && (target->needed || has_unused_name)) || roles_.back() == Role::kind ||
            roles_.back() == Role::export_name)
          reader_.require_filled(roles_.size() - 1);
      }
    }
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
    if (kind_column_ == columns_.size() && kinds_.size() != 1)
      throw BadInput("add a column 'kind', with one of " + kind_names() + "; or name one with --kind-column");
  }

  /// For the next column. R's read.csv calls a column without a name X, and further ones X.1, X.2 and so on.
  bool is_row_number_of_r(const std::string& name) const {
    static const std::regex numbered(R"(X\.\d{1,3})");
    const auto has_it = [&](const Kind& kind) {
      const std::optional<Target> target = kind.columns.column(name);
      return target && target->field.name != "x";
    };
    const auto is_x = [](const ImportOptions::FileColumn& column) { return column.name == "x"; };
    return std::ranges::count(roles_, Role::row_number) == std::ssize(roles_) &&
           std::ranges::none_of(kinds_, has_it) &&
           (name == "X" ? std::ranges::any_of(columns_, is_x) : std::regex_match(name, numbered));
  }

  /// Otherwise the column with the export's name may be meant for a field.
  void require_export_field() const {
    const auto has_it = [](const Kind& kind) {
      return kind.columns.column(std::string(export_field)).has_value();
    };
    const auto is_it = [](const ImportOptions::FileColumn& column) { return column.name == export_field; };
    if (std::ranges::none_of(kinds_, has_it) || std::ranges::any_of(columns_, is_it)) return;
    throw BadInput(
        fmt::format("the column '{0}' has an export's name. If it is the model's field, give --rename "
                    "{0}={1}; otherwise --ignore {0}",
                    export_column, export_field));
  }

  /// A name that is spelt as any kind's column, or as the file's own, is no other name in another case.
  Role match_column(const std::string& name, bool may_be_unknown) {
    if (is_row_number_of_r(name)) return Role::row_number;
    bool is_exact = name == "kind" || name == export_column, is_known = false;
    for (Kind& kind : kinds_) {
      const std::optional<Target>& target = kind.targets.emplace_back(kind.columns.column(name));
      is_exact |= target && target->field.name == name;
    }
    for (Kind& kind : kinds_) {
      std::optional<Target>& target = kind.targets.back();
      if (is_exact && target && target->field.name != name) target.reset();
      is_known |= target.has_value();
    }
    if (is_known) return Role::field;
    if (boost::iequals(name, "kind")) return Role::kind;
    if (name == export_column) {
      require_export_field();
      return Role::export_name;
    }
    if (may_be_index_column(name)) return Role::row_number;
    if (may_be_unknown) return Role::ignored;
    std::set<std::string> known{"kind"};
    for (const Kind& kind : kinds_) {
      for (const Target& target : kind.columns.all()) known.insert(target.field.name);
    }
    const bool is_any_known = std::ranges::any_of(reader_.names(), [&](const std::string& one) {
      return known.contains(one) || known.contains(boost::to_lower_copy(one));
    });
    throw BadInput(fmt::format(
        "the model has no column '{}'; it has {}. {}", printable(name), fmt::join(known, ", "),
        is_any_known ? "Give --rename, --kind-column or --ignore"
                     : "If this line is not the names of the columns, give --skip-lines or --columns. If no "
                       "comma, semicolon or tab parts them, give --separator. Otherwise give --rename"));
  }

  void fill(RowSource::Row& row) {
    const Kind& kind = kind_of_row();
    row_.clear();
    row_.append(kind.default_row);
    if (kind.is_numbered) store(row_.data(), Id{0, ++rows_});
    row.spelling.has_numbered_id = kind.is_numbered;
    row.spelling.has_row_number = kind.is_numbered && std::ranges::count(roles_, Role::row_number) != 0;
    for (size_t index = 0; index < columns_.size(); ++index) {
      const std::string& text = cell(index);
      if (const std::optional<Target>& target = kind.targets[index]) {
        target->read(text, 0, row_.data(), row.spelling);
      } else if (is_gap(text) || text == "nan") {  // pandas writes NaN and gaps alike
        continue;
      } else if (roles_[index] == Role::field) {
        throw BadInput(fmt::format("column '{}' must be empty, since {} has no such field",
                                   *columns_[index].name, kind.table->name));
      } else if (const std::string& expected = input_.export_name;
                 roles_[index] == Role::export_name && !expected.empty() && text != expected) {
        throw BadInput(
            "this agent is of another export than the first. To mix exports, drop the column 'export'");
      }
    }
    row.table = kind.table;
    row.bytes = row_;
  }

  const std::string& cell(size_t index) const { return columns_[index].recoded(reader_.cells()[index]); }

  const Kind& kind_of_row() const {
    if (kind_column_ == columns_.size()) return kinds_[0];
    const std::string& text = cell(kind_column_);
    if (const auto kind = std::ranges::find(kinds_, text, &Kind::name); kind != kinds_.end()) return *kind;
    if (const std::optional<size_t> place = place_among(kind_names_, text)) return kinds_[*place];
    throw BadInput(fmt::format("the model has no kind '{}'; it has {}. --recode gives a value another name",
                               printable(text), kind_names()));
  }

  std::string kind_names() const { return fmt::format("{}", fmt::join(kind_names_, ", ")); }

  CsvInput input_;
  CsvReader reader_;
  std::vector<ImportOptions::FileColumn> columns_;
  std::vector<Role> roles_;
  size_t kind_column_ = 0;
  uint64_t rows_ = 0;
  std::vector<Kind> kinds_;
  std::vector<std::string> kind_names_;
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

CsvHead peek_at_csv(const CsvInput& input) {
  CsvReader reader(input.name, input.text, input.options.dialect);
  const std::vector<ImportOptions::FileColumn> all = input.options.apply_to(reader);
  const auto place_of = [&](std::string_view name) -> size_t {
    return std::ranges::find_if(all, [&](const auto& column) { return column.name == name; }) - all.begin();
  };
  const size_t columns = all.size(), id = place_of("id"), export_name = place_of(export_column);
  CsvHead head;
  if (id == columns && export_name == columns) return head;
  bool has_row = reader.next();
  head.is_empty_export = export_name < columns && !has_row;
  // Agents that a user has added have no export's name.
  for (; has_row; has_row = reader.next()) {
    if (id < columns && !head.first_id) head.first_id = spelling_of_id(reader.cells()[id]);
    if (export_name == columns) break;
    if (const std::string& text = reader.cells()[export_name]; !is_gap(text) && text != "nan") {
      head.export_name = text;
      break;
    }
  }
  return head;
}

std::unique_ptr<RowSource> csv_rows(const ImportTables& tables, std::vector<CsvInput> inputs) {
  return std::make_unique<CsvRows>(tables, std::move(inputs));
}

}  // namespace halo
