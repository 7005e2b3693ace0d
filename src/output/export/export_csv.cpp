#include <fmt/format.h>
#include <fmt/ranges.h>

#include <list>
#include <set>

#include "output/export/export.hpp"
#include "output/observables.hpp"
#include "output/output_file.hpp"
#include "output/tables/csv_text.hpp"
#include "output/tables/file_checksum.hpp"
#include "output/tables/provenance.hpp"
#include "output/tables/scalars.hpp"

namespace halo {
namespace {

/// One file, for all the tables of one group. Their columns are shared by name.
class Sheet {
 public:
  Sheet(Table::Group group, const std::filesystem::path& path, bool is_behind_link)
      : group(group), file_(path, is_behind_link) {}

  /// `number` is its place in Rows::of_table. Without one it has columns, and no rows.
  void add(const Table& table, std::optional<size_t> number, bool with_names = false) {
    Part& part = parts_.emplace_back(Part{number, table.row_bytes, csv_cell(table.name)});
    for (Column& column : columns_of(table)) {
      if (!with_names) column.value_names.clear();
      for (std::string& name : column.value_names) name = csv_cell(name);
      const size_t place = std::ranges::find(names_, column.name) - names_.begin();
      if (place == names_.size()) names_.push_back(column.name);
      part.columns.resize(names_.size());
      part.columns[place] = column;
    }
    for (Part& any : parts_) any.columns.resize(names_.size());
  }

  /// Adds the export_column. Call it after the last `add`.
  void name_export(const std::string& name) {
    names_.emplace_back(export_column);
    line_end_ = fmt::format(",{}\n", name);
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
          if (column) column->append(text, row);
        }
        text += line_end_;
      }
    }
    return text;
  }

  void write(std::string_view text) {
    file_.write(text);
    checksum_.add(text);
  }
  std::string checksum() const { return checksum_.hex(); }
  PendingPath& close() { return file_.close(); }

  const Table::Group group;

 private:
  struct Part {
    std::optional<size_t> table;
    size_t row_bytes = 0;
    std::string kind;
    std::vector<std::optional<Column>> columns;
  };
  OutputFile file_;
  FileChecksum checksum_;
  std::string line_end_ = "\n";
  std::vector<std::string> names_;
  std::vector<Part> parts_;
};

/// The other files are named after the file of agents itself, so that an import finds them through any link.
std::filesystem::path name_of_export(const std::filesystem::path& out) {
  std::filesystem::path target = end_of_links(out);
  if (is_stream(out) || is_stream(target)) return target;
  std::error_code unknown;
  if (std::filesystem::is_symlink(target, unknown)) {
    throw BadInput(fmt::format(
        "{} is another user's link, or leads in a circle; give --out the file's own name", target.string()));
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

}  // namespace

Written export_csv(SavedRun& run, const ExportOrder& order, Workers& workers) {
  const World& world = run.model()->world;
  const std::vector<Table> tables = chosen_tables(world, order.selection);
  const std::filesystem::path name = name_of_export(order.out);
  const bool is_linked = name != order.out;
  const bool is_streamed = is_stream(order.out) || is_stream(name);
  if (is_streamed) refuse_files_beside_stream(order.out, name, tables);
  std::vector<Table::Group> emptied;  // An earlier export's file would pass for a part of this one.
  Written superseded;
  if (!is_streamed) {
    std::set<std::filesystem::path> others{provenance_beside(name)};
    for (const Table::Group group : {Table::Group::messages, Table::Group::grids}) {
      if (tables_of(world, group).empty()) continue;
      const std::filesystem::path& path = *others.insert(beside(name, name_of(group))).first;
      if (std::ranges::count(tables, group, &Table::group) == 0 && std::filesystem::exists(path))
        emptied.push_back(group);
    }
    superseded = check_files_beside(order.out, FileFamily::csv, others);
  }
  std::list<Sheet> sheets;
  for (size_t number = 0; number < tables.size(); ++number) {
    const Table::Group group = tables[number].group;
    if (number == 0 || group != tables[number - 1].group) {
      const bool is_main = group == Table::Group::agents;
      sheets.emplace_back(group, is_main ? order.out : beside(name, name_of(group)), is_linked && !is_main);
    }
    sheets.back().add(tables[number], number, order.with_labels);
  }
  for (const Table::Group group : emptied) {
    Sheet& empty = sheets.emplace_back(group, beside(name, name_of(group)), is_linked);
    for (const Table& table : tables_of(world, group)) empty.add(table, std::nullopt);
  }
  Provenance provenance = Provenance::of(run, *order.states.at(0));
  provenance.export_name = "state_" + provenance.digest.substr(0, 8);
  std::optional<OutputFile> provenance_file;
  if (!is_streamed) {
    provenance_file.emplace(provenance_beside(name), is_linked);
    if (sheets.size() > 1 || !world.readings.empty()) sheets.front().name_export(provenance.export_name);
  }
  for (Sheet& sheet : sheets) sheet.write(sheet.header());

  scan(run, *order.states.at(0), order.selection, workers, [&](const Rows& rows) {
    std::vector<std::string> texts;
    for (const Sheet& sheet : sheets) texts.push_back(sheet.lines(rows));
    return [&sheets, texts = std::move(texts)] {
      auto text = texts.begin();
      for (Sheet& sheet : sheets) sheet.write(*text++);
    };
  });
  std::vector<PendingPath*> files;
  for (Sheet& sheet : sheets) {
    const auto path = sheet.group == Table::Group::agents ? name : beside(name, name_of(sheet.group));
    provenance.files[sheet.group] = {path.filename(), sheet.checksum()};
    files.push_back(&sheet.close());
  }
  if (provenance_file) {
    provenance_file->write(provenance.json());
    files.push_back(&provenance_file->close());
  }
  return PendingPath::commit_together(files, superseded);
}

Written export_series_csv(const RecordedSeries& series, const ExportOrder& order, Workers& workers) {
  const Written superseded = check_files_beside(order.out);
  Sheet sheet(Table::Group::agents, order.out, /*is_behind_link=*/false);
  for (size_t number = 0; const Table& table : series.tables()) sheet.add(table, number++, order.with_labels);
  sheet.write(sheet.header());
  series.scan([&](const Rows& rows, uint64_t) {
    const auto steps = series.by_step(rows);
    std::vector<std::string> texts(steps.size());
    workers.for_each(steps.size(),
                     [&](size_t step, size_t) { texts[step] = sheet.lines(steps[step].second); });
    for (const std::string& text : texts) sheet.write(text);
  });
  return PendingPath::commit_together({&sheet.close()}, superseded);
}

Written export_observables(SavedRun& run, const ExportOrder& order, Workers&) {
  const Written superseded = check_files_beside(order.out);
  OutputFile file(order.out);
  ObservablesCsv csv([&](std::string_view text) { file.write(text); }, run.time_axis());
  if (order.with_labels) csv.add_labels(run.model()->world);
  if (order.with_past) csv.add(past_in(run.stored_model()));
  run.for_each_saved_step([&](const SavedStep& saved) { csv.add(saved, order.states.at(0)->id.step); });
  csv.finish(run.model()->world);
  return PendingPath::commit_together({&file.close()}, superseded);
}

}  // namespace halo
