#include <nlohmann/json.hpp>

#include "output/export/export.hpp"
#include "output/output_file.hpp"
#include "output/tables/hdf5.hpp"

namespace halo {
namespace {

constexpr size_t stretch_bytes = size_t{1} << 20;

/// As NumPy names them, in the order of Scalar.
constexpr std::array numpy_types = {"|b1", "|i1", "<i2", "<i4", "<i8", "|u1",
                                    "<u2", "<u4", "<u8", "<f4", "<f8", "<u8"};

nlohmann::ordered_json describe_columns(const Table& kind) {
  auto fields = nlohmann::ordered_json::array();
  for (const Field& field : kind.fields) {
    fields.push_back({{"name", field.name},
                      {"dtype", numpy_types[static_cast<size_t>(field.scalar)]},
                      {"shape", hdf5::row_shape_of(field)},
                      {"is_id", field.scalar == Scalar::id},
                      {"is_vector", field.vector}});
  }
  return {{"name", kind.name}, {"fields", fields}};
}

nlohmann::ordered_json describe_kinds(const std::vector<Table>& kinds) {
  auto described = nlohmann::ordered_json::array();
  for (const Table& kind : kinds) described.push_back(describe_columns(kind));
  return described;
}

Bytes batches_of(const std::vector<Table>& kinds, const Rows& rows) {
  Bytes batches;
  for (size_t number = 0; number < kinds.size(); ++number) {
    const Table& kind = kinds[number];
    const Bytes& bytes = rows.of_table[number];
    if (bytes.empty()) continue;
    batches.append(view_of(json_line({{"kind", kind.name}, {"rows", bytes.size() / kind.row_bytes}})));
    for (const Field& field : kind.fields) batches.append(hdf5::gather(bytes, kind.row_bytes, field));
  }
  return batches;
}

}  // namespace

Written export_stream(SavedRun& run, const ExportOrder& order, Workers& workers) {
  Selection selection = order.selection;
  selection.groups = {Table::Group::agents};
  const std::vector<Table> kinds = chosen_tables(run.model()->world, selection);
  const Manifest& state = *order.states.at(0);
  const Written superseded = check_files_beside(order.out);
  OutputFile file(order.out);
  file.write(json_line({{"step", state.id.step},
                        {"kinds", describe_kinds(kinds)},
                        {"labels", labels_of(run.model()->world)}}));
  scan(run, state, selection, workers, [&](const Rows& rows) {
    return [&file, batches = batches_of(kinds, rows)] { file.write(text_of(batches)); };
  });
  file.write(json_line({{"end", true}}));
  return PendingPath::commit_together({&file.close()}, superseded);
}

Written export_series_stream(const RecordedSeries& series, const ExportOrder& order, Workers&) {
  nlohmann::ordered_json head{{"kinds", describe_kinds(series.tables())},
                              {"labels", labels_of(series.world())}};
  for (size_t axis = 0; axis < 3; ++axis) {
    head["size"].push_back(series.world().size[axis]);
    head["periodic"].push_back(series.world().walls[axis] == Wall::periodic);
  }
  if (series.is_film()) {
    head.update({{"steps", series.steps()}, {"times", std::vector<double>()}});
    for (const uint64_t step : series.steps()) head["times"].push_back(series.time_axis().at(step));
  }
  const Written superseded = check_files_beside(order.out);
  OutputFile file(order.out);
  file.write(json_line(head));
  // Where a stretch of steps ends depends only on the rows, and not on the saves that have stored them.
  Rows stretch{std::vector<Bytes>(series.tables().size())};
  const auto end_stretch = [&](uint64_t step) {
    file.write(text_of(batches_of(series.tables(), stretch)));
    file.write(json_line({{"through_step", step}}));
    for (Bytes& rows : stretch.of_table) rows.clear();
  };
  std::optional<uint64_t> read, ended;
  series.scan([&](const Rows& some, uint64_t last_step) {
    for (auto& [step, rows] : series.by_step(some)) {
      size_t bytes = 0;
      for (size_t table = 0; table < rows.of_table.size(); ++table) {
        stretch.of_table[table].append(std::exchange(rows.of_table[table], {}));
        bytes += stretch.of_table[table].size();
      }
      if (bytes >= stretch_bytes) end_stretch(ended.emplace(step));
    }
    read = last_step;
  });
  if (read && read != ended) end_stretch(*read);
  file.write(json_line({{"end", true}}));
  return PendingPath::commit_together({&file.close()}, superseded);
}

}  // namespace halo
