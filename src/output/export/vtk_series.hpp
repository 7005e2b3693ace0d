// Time series in the VTKHDF 2.0 layout, which ParaView 5.12 and VTK 9.3 or later read.
#pragma once

#include <map>

#include "output/output_file.hpp"
#include "output/tables/hdf5.hpp"

namespace halo {

inline constexpr const char* seal_attribute = "ends_with_checksum";

class VtkSeries {
 public:
  /// Leaves only the renaming to be done.
  PendingPath& close();
  /// The same for a file beside `--out`. It gets the attribute `seal_attribute`, and after its end the
  /// FileChecksum of all before, by which a later export knows whether it has been edited.
  PendingPath& close_with_seal();

 protected:
  VtkSeries(const std::filesystem::path& path, const std::string& type, size_t steps);

  PendingPath path_;
  hdf5::Group file_, root_, steps_, point_data_, point_data_offsets_;
  hdf5::Dataset times_;
};

/// An unstructured grid whose cells are all single points, or all lines between two points of their own.
class VtkGrid : public VtkSeries {
 public:
  enum class Cell : uint8_t { vertex = 1, line = 3 };

 protected:
  /// Each of `fields` becomes an array with a value for every point.
  VtkGrid(const std::filesystem::path& path, size_t steps, Cell cell, const std::vector<Field>& fields);
  /// Lists the next step, with the number of points in each of its partitions. The caller writes
  /// NumberOfPoints.
  void list_step(double time, const std::vector<int64_t>& points);
  void append(const std::string& list, int64_t value);

  const Cell cell_;
  const int64_t points_per_cell_;

 private:
  int64_t earlier_partitions_ = 0, earlier_points_ = 0;
  std::map<std::string, hdf5::Dataset> lists_;  ///< by path
  std::vector<hdf5::Dataset> offsets_of_arrays_;
};

class VtkCells : public VtkGrid {
 public:
  VtkCells(const std::filesystem::path& path, size_t steps, Cell cell, const std::vector<Field>& fields);

  /// `values` has those of each field. Where it has none, they are 0, or NaN.
  void add(std::span<const Vec3> points, const std::vector<Bytes>& values);
  /// Makes all that was added since the last call one step.
  void end_step(double time);

 private:
  int64_t points_in_step_ = 0;
  hdf5::Dataset points_, types_, connectivity_, offsets_;
  std::vector<hdf5::Dataset> arrays_;
};

/// Single points, of which each partition is a file of its own: a VtkCells with one step and the same fields.
class VtkJoinedPoints : public VtkGrid {
 public:
  /// By time: at least one file, each with its number of points.
  using Partitions = std::map<double, std::vector<hdf5::Source>>;
  VtkJoinedPoints(const std::filesystem::path& path, const std::vector<Field>& fields,
                  const Partitions& partitions);
};

/// One grid, with a point at the centre of each voxel.
class VtkImage : public VtkSeries {
 public:
  VtkImage(const std::filesystem::path& path, size_t steps, const World& world, uint32_t grid);

  void begin_step(double time);
  void add(const GridPart& part);

 private:
  /// VTK wants no axis, of time or space, that has one entry. This leaves those out of {time, z, y, x}.
  hdf5::Shape without_single_axes(const hdf5::Shape& all) const;

  hdf5::Shape shape_;  ///< time, z, y, x
  hdf5::Dataset values_, step_offsets_;
  uint64_t steps_begun_ = 0;
};

}  // namespace halo
