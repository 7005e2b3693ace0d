#include <fmt/format.h>

#include <deque>

#include "output/export/part_files.hpp"
#include "output/export/skeleton.hpp"
#include "output/export/vtk_series.hpp"
#include "output/spill.hpp"

namespace halo {
namespace {

/// The arrays of the agents' file. Kinds share one if they have a field of the same name and type.
class AgentArrays {
 public:
  explicit AgentArrays(std::vector<Table> tables) : tables_(std::move(tables)) {
    std::erase_if(tables_, [](const Table& table) { return table.group != Table::Group::agents; });
    for (const Table& table : tables_) {
      auto& sources = sources_.emplace_back();
      for (const Field& field : table.fields) {
        if (field.offset != offsetof(AgentHead, position))
          sources.emplace_back(place_of(table, field), field);
      }
    }
  }

  const std::vector<Field>& fields() const { return fields_; }

  std::function<void()> convert(const Rows& rows, VtkCells& file) const {
    std::vector<std::pair<Bytes, std::vector<Bytes>>> kinds;
    for (size_t number = 0; number < tables_.size(); ++number) {
      const Table& table = tables_[number];
      const Bytes& bytes = rows.of_table[number];
      if (bytes.empty()) continue;
      std::vector<Bytes> values(fields_.size());
      values[0].assign(bytes.size() / table.row_bytes, static_cast<std::byte>(table.index));
      for (const auto& [place, field] : sources_[number])
        values[place] = hdf5::gather(bytes, table.row_bytes, field);
      kinds.emplace_back(hdf5::gather(bytes, table.row_bytes, *table.find("position")), std::move(values));
    }
    return [&file, kinds = std::move(kinds)] {
      for (const auto& [points, values] : kinds) {
        file.add({reinterpret_cast<const Vec3*>(points.data()), points.size() / sizeof(Vec3)}, values);
      }
    };
  }

 private:
  size_t place_of(const Table& table, Field field) {
    const auto is_taken = [&](const std::string& name) {  // by another field of this kind
      return std::ranges::any_of(sources_.back(),
                                 [&](const auto& one) { return fields_[one.first].name == name; });
    };
    // Under the plain name, the other kinds would seem to have the value 0.
    const bool differs_by_kind = std::ranges::any_of(tables_, [&](const Table& other) {
      const Field* namesake = other.find(field.name);
      return namesake != nullptr && (namesake->scalar != field.scalar || namesake->count != field.count);
    });
    if (differs_by_kind) field.name = fmt::format("{}.of.{}", field.name, table.name);
    if (field.name.find('.') != std::string::npos) {
      std::ranges::replace(field.name, '.', '_');  // VTKHDF allows no dots in names
      while (table.find(field.name) != nullptr || is_taken(field.name)) field.name += '_';
    }
    const auto found = std::ranges::find(fields_, field.name, &Field::name);
    if (found != fields_.end()) {
      if (found->scalar == field.scalar && found->count == field.count && !is_taken(field.name))
        return found - fields_.begin();
      field.name = fmt::format("{}_of_{}", field.name, table.name);
      while (std::ranges::count(fields_, field.name, &Field::name) > 0) field.name += '_';
    }
    fields_.push_back(field);
    return fields_.size() - 1;
  }

  std::vector<Table> tables_;
  std::vector<Field> fields_{{.name = "kind", .scalar = Scalar::u8}};
  std::vector<std::vector<std::pair<size_t, Field>>> sources_;  ///< for each table: where its fields go
};

class VtkPart final : public RowWriter {
 public:
  VtkPart(const std::filesystem::path& path, std::vector<Table> tables, double time)
      : arrays_(std::move(tables)), file_(path, 1, VtkCells::Cell::vertex, arrays_.fields()), time_(time) {}

  std::function<void()> convert(const Rows& rows) override { return arrays_.convert(rows, file_); }
  void close() override {
    file_.end_step(time_);
    file_.close();
  }

 private:
  AgentArrays arrays_;
  VtkCells file_;
  double time_;
};

const std::vector<Field> line_fields = {{.name = "id", .scalar = Scalar::id},
                                        {.name = "diameter", .scalar = Scalar::f32},
                                        {.name = "type", .scalar = Scalar::i32}};

/// Gives each agent whose parent is there a line from that parent's nearest image to itself.
void add_lines(SavedRun& run, const Manifest& state, const ExportOrder& order, Workers& workers,
               VtkCells& file) {
  struct End {
    Id key;  ///< the joint's own id, or its parent's
    Joint joint;
  };
  Spill<End> ends(2 * state.agents / order.selection.parts);
  scan_joints(run, state, order, workers, [&](std::vector<Joint> joints) {
    return [&ends, joints = std::move(joints)] {
      for (const Joint& joint : joints) {
        ends.add({joint.id, joint});
        if (joint.parent && joint.parent != joint.id) ends.add({joint.parent, joint});
      }
    };
  });

  std::vector<Vec3> points;
  std::vector<Bytes> values(line_fields.size());
  const auto flush = [&] {
    file.add(std::exchange(points, {}), std::exchange(values, std::vector<Bytes>(line_fields.size())));
  };
  const Domain& domain = run.model()->domain;
  ends.for_each_key(workers, [&](std::span<const End> family) {
    const auto parent = std::ranges::find_if(family, [](const End& end) { return end.key == end.joint.id; });
    if (parent == family.end()) return;
    for (const auto& [key, child] : family) {
      if (child.id == key) continue;
      for (const Vec3& point :
           {child.position + domain.offset(child.position, parent->joint.position), child.position}) {
        points.push_back(point);
        put(values[0], child.id);
        put(values[1], child.diameter);
        put(values[2], child.type);
      }
    }
    if (points.size() >= 100'000) flush();
  });
  flush();
  file.end_step(run.time_axis().at(state.id.step));
}

std::filesystem::path file_of_grid(const std::filesystem::path& out, const GridSettings& grid) {
  return beside(out, "grid." + hdf5::escaped(grid.name));
}

}  // namespace

std::unique_ptr<RowWriter> vtkhdf_part_writer(const std::filesystem::path& file, std::vector<Table> tables,
                                              double time) {
  return std::make_unique<VtkPart>(file, std::move(tables), time);
}

Written export_series_vtkhdf(const RecordedSeries& series, const ExportOrder& order, Workers&) {
  const std::vector<uint64_t> steps = series.steps();
  if (steps.empty()) throw BadInput("none of those steps has been recorded and saved");
  const AgentArrays arrays(series.tables());
  const Written superseded = check_files_beside(order.out);
  VtkCells file(order.out, steps.size(), VtkCells::Cell::vertex, arrays.fields());
  auto open = steps.begin();
  const auto end_steps_before = [&](uint64_t step) {
    while (open != steps.end() && *open < step) file.end_step(series.time_axis().at(*open++));
  };
  series.scan([&](const Rows& some, uint64_t) {
    for (const auto& [step, rows] : series.by_step(some)) {
      end_steps_before(step);
      arrays.convert(rows, file)();
    }
  });
  end_steps_before(UINT64_MAX);
  return PendingPath::commit_together({&file.close()}, superseded);
}

Written export_vtkhdf(SavedRun& run, const ExportOrder& order, Workers& workers) {
  const World& world = run.model()->world;
  const size_t steps = order.states.size();
  const AgentArrays arrays(chosen_tables(world, order.selection));
  const bool has_lines = has_links(world, order.links) && order.selection.sample >= 1;
  std::set<std::filesystem::path> others;
  if (has_lines) others.insert(beside(order.out, "lines"));
  for (const GridSettings& grid : world.grids) others.insert(file_of_grid(order.out, grid));
  if (is_stream(order.out) && !others.empty()) {
    throw BadInput(
        fmt::format("{} takes only one file, and this export also has lines or grids; give --out the "
                    "name of a file",
                    order.out.string()));
  }
  const Written superseded = check_files_beside(order.out, FileFamily::vtkhdf, others);
  std::optional<VtkCells> agents;
  std::deque<PartFiles> parts;
  VtkJoinedPoints::Partitions partitions;
  Selection own = order.selection;
  own.groups = {Table::Group::grids};
  if (order.is_split) {
    for (const Manifest* state : order.states)
      partitions[run.time_axis().at(state->id.step)] =
          parts.emplace_back(run, *state, order, PartFormat::vtkhdf).sources_of("/VTKHDF/Points");
  } else {
    agents.emplace(order.out, steps, VtkCells::Cell::vertex, arrays.fields());
    own.groups.insert(Table::Group::agents);
  }
  std::optional<VtkCells> lines;
  if (has_lines) lines.emplace(beside(order.out, "lines"), steps, VtkCells::Cell::line, line_fields);
  std::deque<VtkImage> grids;
  for (uint32_t grid = 0; grid < world.grids.size(); ++grid)
    grids.emplace_back(file_of_grid(order.out, world.grids[grid]), steps, world, grid);

  for (const Manifest* state : order.states) {
    for (VtkImage& grid : grids) grid.begin_step(run.time_axis().at(state->id.step));
    scan(run, *state, own, workers, [&](const Rows& rows) {
      return [&, add_agents = agents ? arrays.convert(rows, *agents) : nullptr] {
        if (add_agents) add_agents();
        for (const GridPart& part : rows.chunk.grids) grids[part.grid].add(part);
      };
    });
    if (agents) agents->end_step(run.time_axis().at(state->id.step));
    if (lines) add_lines(run, *state, order, workers, *lines);
  }

  std::optional<VtkJoinedPoints> joined;
  if (!agents) joined.emplace(order.out, arrays.fields(), partitions);
  std::vector<PendingPath*> files{agents ? &agents->close() : &joined->close()};
  if (lines) files.push_back(&lines->close_with_seal());
  for (VtkImage& grid : grids) files.push_back(&grid.close_with_seal());
  for (PartFiles& of_step : parts) of_step.publish();
  return PendingPath::commit_together(files, superseded);
}

}  // namespace halo
