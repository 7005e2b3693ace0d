#include "output/import/input_files.hpp"

#include <fmt/format.h>

#include <cmath>

namespace halo {
namespace {

using Group = Table::Group;

/// The signature is at the start, or after a user block of 512 bytes or a larger power of two. The library is
/// not asked, since it reads a stranger's file only in a child process.
bool is_hdf5(const std::filesystem::path& path) {
  const std::shared_ptr<std::istream> file = open_input(path);
  std::string start(4, '\0');
  for (std::streamoff at = 0; file->seekg(at).read(start.data(), std::ssize(start));
       at = std::max<std::streamoff>(512, 2 * at)) {
    if (start == "\x89HDF") return true;
  }
  return false;
}

uint64_t voxels_in(const World& world) {
  uint64_t voxels = 0;
  for (const GridSettings& grid : world.grids)
    voxels += static_cast<uint64_t>(grid.voxels[0]) * grid.voxels[1] * grid.voxels[2];
  return voxels;
}

/// The same rows, with `origin` subtracted from each agent's position. On a flat axis, 0 stays 0.
class ShiftedRows final : public RowSource {
 public:
  ShiftedRows(std::unique_ptr<RowSource> rows, Vec3 origin, Vec3 size)
      : rows_(std::move(rows)), origin_(origin), size_(size) {}

  bool read(const Take& take) override {
    return rows_->read([&](Row row) {
      if (row.table->group == Table::Group::agents) {
        shifted_.clear();
        shifted_.append(row.bytes);
        Vec3 position = load<AgentHead>(shifted_.data()).position;
        for (size_t axis = 0; axis < 3; ++axis) {
          if (size_[axis] > 0 || position[axis] != 0) position[axis] -= origin_[axis];
        }
        store(&shifted_[offsetof(AgentHead, position)], position);
        row.bytes = shifted_;
      }
      take(row);
    });
  }
  std::string where(const Table& table, uint64_t number) const override {
    return rows_->where(table, number);
  }

 private:
  std::unique_ptr<RowSource> rows_;
  Vec3 origin_, size_;
  Bytes shifted_;
};

}  // namespace

InputFiles::InputFiles(const ModelPtr& model, const std::filesystem::path& path, Incomplete incomplete,
                       const ImportOptions& options)
    : tables_(model), hash_(options.hash()), origin_(options.origin) {
  if (is_hdf5(path)) {
    if (options.concern_csv())
      throw BadInput(path.string() + " is HDF5, and the options for columns are only for CSV");
    files_.push_back({path, checksum_of_file(path)});
    provenance_ = hdf5_provenance(path, *model);
  } else {
    csv_.emplace(model->world, path, options);
    if (incomplete == Incomplete::take_as_is) csv_->export_name.clear();
    for (const Group group : reading_order) {
      if (csv_->tables.contains(group)) files_.push_back(csv_->tables.at(group));
    }
    if (csv_->provenance_file) files_.push_back(*csv_->provenance_file);
    provenance_ = csv_->provenance;
  }
  for (const CsvFiles::File& file : files_) hash_ += file.checksum;
  if (provenance_) tables_.number_messages_as(provenance_->messages);
  if (!csv_) hdf5_rows_ = hdf5_rows(tables_, path);
}

void InputFiles::find_provenance_by_digest(uint64_t step,
                                           const std::function<std::string(const Provenance&)>& digest) {
  if (!csv_ || provenance_ || step == 0) return;
  std::map<std::string, bool> matches;  // The parts of one export have one digest.
  for (const auto& [path, provenance] : exports_beside(csv_->tables.at(Group::agents).path, "")) {
    if (provenance.step != step || !provenance.salt) continue;
    const auto [match, is_new] = matches.try_emplace(provenance.digest);
    if (is_new) match->second = digest(provenance) == provenance.digest;
    if (!match->second) continue;
    if (provenance_ && provenance_->salt != provenance.salt) return provenance_.reset();
    provenance_ = provenance;
  }
}

std::unique_ptr<RowSource> InputFiles::rows() const {
  std::unique_ptr<RowSource> rows = csv_ ? csv_rows(tables_, csv_->open()) : hdf5_rows_();
  if (origin_ == Vec3()) return rows;
  return std::make_unique<ShiftedRows>(std::move(rows), origin_, tables_.model->world.size);
}

void InputFiles::check_unchanged() const {
  for (const CsvFiles::File& file : files_) {
    if (checksum_of_file(file.path) != file.checksum)
      throw BadInput(fmt::format("{} changed while it was read", file.path.string()));
  }
}

void InputFiles::Counts::add(const RowSource::Row& row) {
  if (row.table->group == Group::grids && std::isnan(load<VoxelRow>(row.bytes.data()).value)) return;
  ++rows[static_cast<size_t>(row.table->group)];
  if (row.table->group == Group::agents && row.spelling.has_gap) ++agents_with_gaps;
}

std::string InputFiles::describe(const Counts& counts) const {
  const auto count = [&](Group group) { return counts.rows[static_cast<size_t>(group)]; };
  const auto from = [&](Group group) {
    return csv_ && csv_->tables.contains(group) ? " from " + csv_->tables.at(group).path.string() : "";
  };
  const World& world = tables_.model->world;
  const uint64_t voxels = voxels_in(world);
  std::string text = fmt::format("Read {} agents{}", count(Group::agents),
                                 csv_ ? from(Group::agents) : " from " + files_[0].path.string());
  if (are_agents_edited()) text += " (changed since the export)";
  if (!world.messages.empty())
    text += fmt::format(", {} messages{}", count(Group::messages), from(Group::messages));
  if (voxels != 0)
    text += fmt::format(", {} of {} voxels{}", count(Group::grids), voxels, from(Group::grids));
  text += '.';
  if (count(Group::grids) < voxels) text += " The other voxels have the model's first values.";
  if (are_agents_edited() && count(Group::messages) != 0)
    text += " Messages to agents that are not there are left out.";
  if (counts.agents_with_gaps != 0)
    text +=
        fmt::format(" {} agents have empty cells, which take the model's defaults.", counts.agents_with_gaps);
  return text;
}

}  // namespace halo
