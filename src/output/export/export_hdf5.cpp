#include <fmt/format.h>

#include <map>

#include "cluster/upgrades.hpp"
#include "output/export/part_files.hpp"
#include "output/output_file.hpp"
#include "output/tables/hdf5.hpp"
#include "output/tables/provenance.hpp"

namespace halo {
namespace {

class StateFile final : public RowWriter {
 public:
  /// With `parts`, the agents and messages are theirs, and `/parts/agents/KIND` has each one's count of rows.
  /// Virtual datasets could join them, but HDF5 before 2.0 reads a missing part of one as NaN.
  StateFile(const PendingPath& path, const World& world, std::vector<Table> tables,
            const PartFiles* parts = nullptr)
      : root_(hdf5::Group::create_file(path)), tables_(std::move(tables)), datasets_(tables_.size()) {
    std::map<Table::Group, hdf5::Group> groups;
    if (parts != nullptr) root_.create_group("parts");
    for (const Table::Group group : all_groups) {
      const bool is_in_parts = parts != nullptr && group != Table::Group::grids;
      groups.emplace(group,
                     root_.create_group(fmt::format("{}{}", is_in_parts ? "parts/" : "", name_of(group))));
    }
    for (size_t number = 0; number < tables_.size(); ++number) {
      const Table& table = tables_[number];
      if (table.group == Table::Group::grids) {
        const auto& voxels = world.grids[table.index].voxels;
        grids_.push_back(
            groups.at(table.group).create_array(hdf5::escaped(table.name), {voxels.rbegin(), voxels.rend()}));
        continue;
      }
      hdf5::Group group = groups.at(table.group).create_group(table.name);
      if (parts != nullptr) {
        const std::string first =
            fmt::format("/{}/{}/{}", name_of(table.group), table.name, table.fields[0].name);
        for (const hdf5::Source& part : parts->sources_of(first))
          group.set(part.file, std::vector{static_cast<int64_t>(part.rows)});
        continue;
      }
      std::string ids, vectors;  // which a shape alone does not tell from arrays
      for (const Field& field : table.fields) {
        datasets_[number].push_back(group.create_dataset(field.name, field));
        if (field.scalar == Scalar::id) ids += field.name + ' ';
        if (field.vector) vectors += field.name + ' ';
      }
      if (table.group != Table::Group::agents) continue;
      std::string names;
      for (const Field& field : table.fields) names += field.name + ' ';
      group.set("fields", names);
      group.set("ids", ids);
      group.set("vectors", vectors);
    }
  }

  hdf5::Group& root() { return root_; }

  void close() override { root_.close_file(); }

  std::function<void()> convert(const Rows& rows) override {
    std::vector<Appendage> appendages;
    for (size_t number = 0; number < tables_.size(); ++number) {
      const Table& table = tables_[number];
      for (size_t field = 0; field < datasets_[number].size(); ++field) {
        const Bytes& bytes = rows.of_table[number];
        appendages.push_back({&datasets_[number][field], bytes.size() / table.row_bytes,
                              hdf5::gather(bytes, table.row_bytes, table.fields[field])});
      }
    }
    return [this, &rows, appendages = std::move(appendages)] {
      for (const Appendage& one : appendages) one.dataset->append(one.values.data(), one.rows);
      for (const GridPart& part : rows.chunk.grids) hdf5::write_voxels(grids_[part.grid], part);
    };
  }

 private:
  struct Appendage {
    hdf5::Dataset* dataset;
    size_t rows;
    Bytes values;
  };

  hdf5::Group root_;
  std::vector<Table> tables_;
  std::vector<std::vector<hdf5::Dataset>> datasets_;  ///< by table, then field
  std::vector<hdf5::Dataset> grids_;
};

void describe(const RunDefinition& definition, const World& world, const Manifest& state, hdf5::Group& root) {
  root.set("step", std::vector{static_cast<int64_t>(state.id.step)});
  root.set("digest", state.digest.hex());
  root.set("size", std::vector{world.size.x, world.size.y, world.size.z});
  const Domain domain(world);
  root.set("periodic", std::vector<int64_t>{domain.periodic(0), domain.periodic(1), domain.periodic(2)});
  root.set("model", definition.model_name());
  root.set("model_hash", definition.model_hash());
  root.set("seed", std::to_string(definition.seed()));
  root.set("salt", std::to_string(definition.salt()));
  root.set("engine_version", release_of_step(definition, state.id.step));
  hdf5::Group settings = root.create_group("settings");
  for (const auto& [key, value] : settings_of(definition)) settings.set(key, value);
}

}  // namespace

std::unique_ptr<RowWriter> hdf5_part_writer(const std::filesystem::path& file, const World& world,
                                            std::vector<Table> tables) {
  return std::make_unique<StateFile>(PendingPath(file), world, std::move(tables));
}

Written export_hdf5(SavedRun& run, const ExportOrder& order, Workers& workers) {
  const World& world = run.model()->world;
  std::vector<Table> tables = chosen_tables(world, order.selection);
  const Written superseded = check_files_beside(order.out);
  PendingPath path(order.out);
  std::optional<PartFiles> parts;
  Selection own = order.selection;
  if (order.is_split) {
    parts.emplace(run, *order.states.at(0), order, PartFormat::hdf5);
    own.groups = {Table::Group::grids};
  }
  {
    StateFile file(path, world, std::move(tables), parts ? &*parts : nullptr);
    describe(run.definition(), world, *order.states.at(0), file.root());
    const std::string provenance = Provenance::of(run, *order.states.at(0)).json();
    file.root().create_dataset("provenance", Scalar::u8).append(provenance.data(), provenance.size());
    scan(run, *order.states.at(0), own, workers, [&](const Rows& rows) { return file.convert(rows); });
    file.close();
  }
  if (parts) parts->publish();
  return PendingPath::commit_together({&path}, superseded);
}

}  // namespace halo
