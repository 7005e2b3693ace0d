#include "output/export/vtk_series.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "output/import/csv_files.hpp"

namespace halo {
namespace {

hdf5::Shape shape_of(size_t steps, const GridSettings& grid) {
  hdf5::Shape shape{steps};
  shape.insert(shape.end(), grid.voxels.rbegin(), grid.voxels.rend());
  return shape;
}

/// VTKHDF allows no dots or slashes.
std::string array_name(const GridSettings& grid) {
  std::string name = grid.name;
  std::ranges::replace_if(
      name, [](char letter) { return letter == '.' || letter == '/'; }, '_');
  return name;
}

}  // namespace

VtkSeries::VtkSeries(const std::filesystem::path& path, const std::string& type, size_t steps)
    : path_(path),
      file_(hdf5::Group::create_file(path_)),
      root_(file_.create_group("VTKHDF")),
      steps_(root_.create_group("Steps")),
      point_data_(root_.create_group("PointData")),
      point_data_offsets_(steps_.create_group("PointDataOffsets")),
      times_(steps_.create_dataset("Values", Scalar::f64)) {
  root_.set("Version", std::vector<int64_t>{2, 0});
  root_.set("Type", type);
  steps_.set("NSteps", std::vector{static_cast<int64_t>(steps)});
}

PendingPath& VtkSeries::close() {
  file_.close_file();
  return path_;
}

PendingPath& VtkSeries::close_with_seal() {
  if (path_.is_direct()) return close();
  file_.set(seal_attribute, "yes");
  const std::string seal = checksum_of_file(close().temporary());
  const Descriptor file(open(path_.temporary().c_str(), O_WRONLY | O_APPEND | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_open() || write(file.number(), seal.data(), seal.size()) != std::ssize(seal))
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.temporary().string());
  return path_;
}

VtkGrid::VtkGrid(const std::filesystem::path& path, size_t steps, Cell cell, const std::vector<Field>& fields)
    : VtkSeries(path, "UnstructuredGrid", steps), cell_(cell), points_per_cell_(cell == Cell::line ? 2 : 1) {
  for (const Field& field : fields)
    offsets_of_arrays_.push_back(point_data_offsets_.create_dataset(field.name, Scalar::i64));
}

void VtkGrid::append(const std::string& list, int64_t value) {
  if (!lists_.contains(list)) lists_.emplace(list, root_.create_dataset(list, Scalar::i64));
  lists_.at(list).append(value);
}

void VtkGrid::list_step(double time, const std::vector<int64_t>& points) {
  times_.append(&time, 1);
  for (hdf5::Dataset& offsets : offsets_of_arrays_) offsets.append(earlier_points_);
  append("Steps/NumberOfParts", std::ssize(points));
  append("Steps/PartOffsets", earlier_partitions_);
  append("Steps/PointOffsets", earlier_points_);
  append("Steps/CellOffsets", earlier_points_ / points_per_cell_);
  append("Steps/ConnectivityIdOffsets", earlier_points_);
  for (const int64_t count : points) {
    append("NumberOfCells", count / points_per_cell_);
    append("NumberOfConnectivityIds", count);
    ++earlier_partitions_;
    earlier_points_ += count;
  }
}

VtkCells::VtkCells(const std::filesystem::path& path, size_t steps, Cell cell,
                   const std::vector<Field>& fields)
    : VtkGrid(path, steps, cell, fields),
      points_(root_.create_dataset("Points", Scalar::f64, {3})),
      types_(root_.create_dataset("Types", Scalar::u8)),
      connectivity_(root_.create_dataset("Connectivity", Scalar::i64)),
      offsets_(root_.create_dataset("Offsets", Scalar::i64)) {
  for (const Field& field : fields) arrays_.push_back(point_data_.create_dataset(field.name, field));
}

void VtkCells::add(std::span<const Vec3> points, const std::vector<Bytes>& values) {
  points_.append(points.data(), points.size());
  for (size_t index = 0; index < arrays_.size(); ++index) {
    if (values[index].empty()) {
      arrays_[index].grow(points.size());
    } else {
      arrays_[index].append(values[index].data(), points.size());
    }
  }
  std::vector<int64_t> numbers(points.size()), starts(points.size() / points_per_cell_);
  std::iota(numbers.begin(), numbers.end(), points_in_step_);
  for (size_t cell = 0; cell < starts.size(); ++cell) starts[cell] = numbers[cell * points_per_cell_];
  connectivity_.append(numbers.data(), numbers.size());
  offsets_.append(starts.data(), starts.size());
  types_.append(std::vector(starts.size(), cell_).data(), starts.size());
  points_in_step_ += std::ssize(points);
}

void VtkCells::end_step(double time) {
  offsets_.append(points_in_step_);
  append("NumberOfPoints", points_in_step_);
  list_step(time, {std::exchange(points_in_step_, 0)});
}

VtkJoinedPoints::VtkJoinedPoints(const std::filesystem::path& path, const std::vector<Field>& fields,
                                 const Partitions& partitions)
    : VtkGrid(path, partitions.size(), Cell::vertex, fields) {
  std::vector<hdf5::Source> all;
  for (const auto& [time, files] : partitions) {
    std::vector<int64_t> points;
    for (const hdf5::Source& file : files)
      points.push_back(static_cast<int64_t>(all.emplace_back(file).rows));
    list_step(time, points);
  }
  file_.create_joined("/VTKHDF/Points", {.scalar = Scalar::f64, .count = 3}, all);
  file_.create_joined("/VTKHDF/Types", {.scalar = Scalar::u8}, all);
  file_.create_joined("/VTKHDF/Connectivity", {.scalar = Scalar::i64}, all);
  for (const Field& field : fields) file_.create_joined("/VTKHDF/PointData/" + field.name, field, all);
  for (hdf5::Source& file : all) ++file.rows;  // The last offset is where the last cell ends.
  file_.create_joined("/VTKHDF/Offsets", {.scalar = Scalar::i64}, all);
  // A missing file so has -1 points, at which VTK fails.
  for (hdf5::Source& file : all) file.rows = 1;
  file_.create_joined("/VTKHDF/NumberOfPoints", {.scalar = Scalar::i64}, all);
}

VtkImage::VtkImage(const std::filesystem::path& path, size_t steps, const World& world, uint32_t grid)
    : VtkSeries(path, "ImageData", steps),
      shape_(shape_of(steps, world.grids[grid])),
      values_(point_data_.create_array(array_name(world.grids[grid]), without_single_axes(shape_))),
      step_offsets_(point_data_offsets_.create_dataset(array_name(world.grids[grid]), Scalar::i64)) {
  std::vector<int64_t> extent;
  std::vector<double> origin, spacing;
  for (size_t axis = 0; axis < 3; ++axis) {
    const int voxels = world.grids[grid].voxels[axis];
    const double side = world.size[axis] / voxels;
    extent.insert(extent.end(), {0, voxels - 1});
    origin.push_back(side / 2);
    spacing.push_back(side > 0 ? side : 1);
  }
  root_.set("WholeExtent", extent);
  root_.set("Origin", origin);
  root_.set("Spacing", spacing);
  root_.set("Direction", std::vector<double>{1, 0, 0, 0, 1, 0, 0, 0, 1});
}

void VtkImage::begin_step(double time) {
  times_.append(&time, 1);
  step_offsets_.append(static_cast<int64_t>(steps_begun_++));
}

void VtkImage::add(const GridPart& part) {
  hdf5::Shape start{steps_begun_ - 1}, count{1};
  for (const size_t axis : {2, 1, 0}) {
    start.push_back(part.range.low[axis]);
    count.push_back(part.range.high[axis] - part.range.low[axis]);
  }
  values_.write(without_single_axes(start), without_single_axes(count), part.values);
}

hdf5::Shape VtkImage::without_single_axes(const hdf5::Shape& all) const {
  const bool is_one_voxel = shape_[1] * shape_[2] * shape_[3] == 1;
  hdf5::Shape kept;
  for (size_t axis = 0; axis < all.size(); ++axis) {
    if (shape_[axis] > 1 || (is_one_voxel && axis == 3)) kept.push_back(all[axis]);
  }
  return kept;
}

}  // namespace halo
