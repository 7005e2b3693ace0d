#include <fmt/format.h>
#include <fmt/ranges.h>

#include <list>
#include <set>

#include "output/export/export.hpp"
#include "output/output_file.hpp"
#include "output/tables/provenance.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

std::string quoted(const std::string& text) {
  if (text.find_first_of(",\"\r\n") == std::string::npos) return text;
  std::string out(1, '"');
  for (const char letter : text) out.append(letter == '"' ? 2 : 1, letter);
  return out + '"';
}

/// One file, for all the tables of one group. Their columns are shared by name.
class Sheet {
 public:
  Sheet(const std::filesystem::path& path, bool is_behind_link) : file(path, is_behind_link) {}

  /// `number` is its place in Rows::of_table. Without one it has columns, and no rows.
  void add(const Table& table, std::optional<size_t> number) {
    Part& part = parts_.emplace_back(Part{number, table.row_bytes, quoted(table.name)});
    for (const Column& column : columns_of(table)) {
      const size_t place = std::ranges::find(names_, column.name) - names_.begin();
      if (place == names_.size()) names_.push_back(column.name);
      part.columns.resize(names_.size());
      part.columns[place] = column;
    }
    for (Part& any : parts_) any.columns.resize(names_.size());
  }

  std::string header() const { return fmt::format("kind,{}\n", fmt::join(names_, ",")); }

  std::string lines(const Rows& rows) const {
    std::string text;
    for (const Part& part : parts_) {
      if (!part.table) continue;
      const Bytes& bytes = rows.of_table[*part.table];
      for (const std::byte* row = bytes.begin(); row != bytes.end(); row += part.row_bytes) {
        text += part.kind;
        for (const std::optional<Column>& column : part.columns) {
          text += ',';
          if (column) append_scalar(text, column->scalar, row + column->offset);
        }
        text += '\n';
      }
    }
    return text;
  }

  OutputFile file;

 private:
  struct Part {
    std::optional<size_t> table;
    size_t row_bytes = 0;
    std::string kind;
    std::vector<std::optional<Column>> columns;
  };
  std::vector<std::string> names_;
  std::vector<Part> parts_;
};

/// Such as a pipe or /dev/stdout, beside which no file belongs.
bool is_stream(const std::filesystem::path& path) {
  std::error_code absent;
  const std::string whole = std::filesystem::absolute(path).lexically_normal();
  return std::filesystem::is_other(path, absent) || whole.starts_with("/proc/") ||
         whole.starts_with("/dev/std") || whole.starts_with("/dev/fd/");
}

/// The other files are named after the file of agents itself, so that an import finds them through any link.
/// Throws BadInput if one that is named after a link would stay.
std::filesystem::path name_of_export(const std::filesystem::path& out) {
  std::filesystem::path target = end_of_links(out);
  if (is_stream(out) || is_stream(target)) return target;
  std::error_code unknown;
  if (std::filesystem::is_symlink(target, unknown)) {
    throw BadInput(fmt::format(
        "{} is another user's link, or leads in a circle; give --out the file's own name", target.string()));
  }
  const auto check = [&](const std::filesystem::path& found, const std::filesystem::path& written) {
    if (!std::filesystem::exists(found, unknown)) return;
    if (std::filesystem::canonical(found) == std::filesystem::canonical(written, unknown)) return;
    throw BadInput(fmt::format(
        "{} is a link, so this export's files go beside {}. {} would stay, and be taken for one of them; "
        "remove it, or choose another --out",
        out.string(), target.string(), found.string()));
  };
  for (const std::filesystem::path& name : names_along_links(out)) {
    check(provenance_beside(name), provenance_beside(target));
    for (const Table::Group group : {Table::Group::messages, Table::Group::grids})
      check(beside(name, name_of(group)), beside(target, name_of(group)));
  }
  return target;
}

/// Beside a stream, only pipes that the user has made are written.
void refuse_files_beside_stream(const std::filesystem::path& out, const std::filesystem::path& name,
                                const std::vector<Table>& tables) {
  for (const Table& table : tables) {
    std::error_code absent;
    if (table.group == Table::Group::agents) continue;
    if (std::filesystem::is_fifo(beside(name, name_of(table.group)), absent)) continue;
    throw BadInput(fmt::format(
        "{} is a pipe or a device, which takes only the agents, and this export also has {}; give --out the "
        "name of a file",
        out.string(), name_of(table.group)));
  }
}

/// An observable whose name is taken, or could be taken for a histogram's bin, gets underscores after it.
std::string header_of(const SavedStep& saved) {
  const std::set<std::string> reserved{"step", "agents", "births", "deaths", "seed"};
  std::set<std::string> taken = reserved;
  for (const SavedStep::Observable& observable : saved.observables()) taken.insert(observable.name());
  std::string text = "step,agents,births,deaths";
  for (const SavedStep::Observable& observable : saved.observables()) {
    std::string name = observable.name();
    const size_t stem = name.find_last_not_of("0123456789");
    if (reserved.contains(name) ||
        (stem < name.size() - 1 && name[stem] == '.' && taken.contains(name.substr(0, stem)))) {
      while (!taken.insert(name).second) name += '_';
    }
    for (uint32_t bin = 0; bin < observable.numbers(); ++bin)
      (text += ',') += quoted(observable.numbers() == 1 ? name : fmt::format("{}.{}", name, bin));
  }
  return text + '\n';
}

}  // namespace

Written export_csv(SavedRun& run, const ExportOrder& order, Workers& workers) {
  const std::vector<Table> tables = chosen_tables(run.model()->world, order.selection);
  const std::filesystem::path name = name_of_export(order.out);
  const bool is_linked = name != order.out;
  const bool is_streamed = is_stream(order.out) || is_stream(name);
  if (is_streamed) refuse_files_beside_stream(order.out, name, tables);
  std::list<Sheet> sheets;
  for (size_t number = 0; number < tables.size(); ++number) {
    const Table::Group group = tables[number].group;
    if (number == 0 || group != tables[number - 1].group) {
      const bool is_main = group == Table::Group::agents;
      sheets.emplace_back(is_main ? order.out : beside(name, name_of(group)), is_linked && !is_main);
    }
    sheets.back().add(tables[number], number);
  }
  for (const Table::Group group : {Table::Group::messages, Table::Group::grids}) {
    if (is_streamed) break;
    const std::filesystem::path path = beside(name, name_of(group));
    if (std::ranges::count(tables, group, &Table::group) != 0 || !std::filesystem::exists(path)) continue;
    // An import would read it with this export.
    const std::vector<Table> left_out = tables_of(run.model()->world, group);
    if (left_out.empty()) refuse_leftover(path);
    Sheet& empty = sheets.emplace_back(path, is_linked);
    for (const Table& table : left_out) empty.add(table, std::nullopt);
  }
  for (Sheet& sheet : sheets) sheet.file.write(sheet.header());
  std::optional<OutputFile> provenance;
  if (!is_streamed) {
    provenance.emplace(provenance_beside(name), is_linked);
    provenance->write(Provenance::of(run, *order.states.at(0)).json());
  }

  scan(run, *order.states.at(0), order.selection, workers, [&](const Rows& rows) {
    std::vector<std::string> texts;
    for (const Sheet& sheet : sheets) texts.push_back(sheet.lines(rows));
    return [&sheets, texts = std::move(texts)] {
      auto text = texts.begin();
      for (Sheet& sheet : sheets) sheet.file.write(*text++);
    };
  });
  std::vector<PendingPath*> files;
  for (Sheet& sheet : sheets) files.push_back(&sheet.file.close());
  if (provenance) files.push_back(&provenance->close());
  return PendingPath::commit_together(files);
}

Written export_observables(SavedRun& run, const ExportOrder& order, Workers&) {
  OutputFile file(order.out);
  bool begun = false;
  run.for_each_saved_step([&](const SavedStep& saved) {
    for (const LedgerRow& row : saved.ledger()) {
      if (row.step() > order.states.at(0)->id.step) return;
      if (!std::exchange(begun, true)) file.write(header_of(saved));
      std::string line = fmt::format("{},{},{},{}", row.step(), row.agents(), row.births(), row.deaths());
      for (const double& number : row.observed()) {
        append_scalar(line += ',', Scalar::f64, reinterpret_cast<const std::byte*>(&number));
      }
      file.write(line += '\n');
    }
  });
  if (!begun) file.write(header_of({}));
  return {file.commit()};
}

}  // namespace halo
