// The little of HDF5 that export and import need. A failure throws hdf5::Error, with the library's reason.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "output/tables/table.hpp"

#include "output/output_file.hpp"

namespace halo::hdf5 {

struct Error : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A group or dataset refers to another file. None is followed: a stranger's file could name any of the
/// user's.
struct Elsewhere : Error {
  using Error::Error;
};

using Shape = std::vector<uint64_t>;

/// A file in the same folder, with no percent sign in its name, and how many rows it has of some dataset.
struct Source {
  std::string file;
  uint64_t rows = 0;
};

/// Owns one of the library's identifiers.
class Handle {
 public:
  explicit Handle(int64_t id);
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, -1)) {}
  ~Handle();
  int64_t release() { return std::exchange(id_, -1); }
  operator int64_t() const { return id_; }  // NOLINT(google-explicit-constructor): stands for it

 private:
  int64_t id_;
};

/// In a file, a bool is a byte and an id is two 64-bit numbers, high then low.
class Dataset {
 public:
  Dataset(Handle handle, Scalar scalar) : handle_(std::move(handle)), scalar_(scalar) {}

  Shape shape() const;
  /// Makes the first dimension `count` longer, and returns how long it was.
  uint64_t grow(uint64_t count);
  /// Adds `count` rows at the end.
  void append(const void* values, uint64_t count);
  void append(int64_t value) { append(&value, 1); }
  void write(const Shape& start, const Shape& count, const void* values);
  /// Converts to this dataset's scalar, and fails for a number that does not fit. Also fails unless the file
  /// holds or defines every byte, since the library would give whatever is in memory for the rest.
  void read(uint64_t first_row, uint64_t rows, void* values) { read_as(scalar_, first_row, rows, values); }
  void read_as(Scalar scalar, uint64_t first_row, uint64_t rows, void* values);
  /// Gives `text_bytes` for each text, padded with zeros or spaces.
  void read_text(uint64_t first_row, uint64_t rows, char* texts);

  bool holds_floats() const;
  /// How many bits of a whole number its type keeps.
  int exact_bits() const;
  /// The names of an enum type, by their codes. Empty for any other type, and for the bool of h5py, which
  /// is read as 0 and 1.
  std::map<int64_t, std::string> enum_names() const;
  /// 0 unless it holds texts of a fixed length.
  size_t text_bytes() const;

 private:
  /// Reads without converting, once the file is known to hold those rows.
  void read_stored(int64_t type, uint64_t first_row, uint64_t rows, void* values);

  Handle handle_;
  Scalar scalar_;
  uint64_t checked_rows_ = 0;  ///< their chunks are known to be whole
};

class Group {
 public:
  /// These give a file's root group. A created file is closed with its root, and an opened one when all that
  /// was opened in it is.
  static Group create_file(const PendingPath& path);
  static Group open_file(const std::filesystem::path& path);

  Group create_group(const std::string& name);
  /// Has no rows yet. What is never written in a floating-point dataset reads as NaN.
  Dataset create_dataset(const std::string& name, Scalar scalar, const Shape& row_shape = {});
  /// Makes a dataset for the field, with one row for each agent.
  Dataset create_dataset(const std::string& name, const Field& field);
  /// Makes a virtual dataset for the field: the rows of the dataset `path` of each source, one after another.
  /// `/parts` gets a link to each source. If one is missing, HDF5 before 2.0 reads NaN, -1 for i64, or else
  /// 0.
  void create_joined(const std::string& path, const Field& field, std::span<const Source> sources);
  /// Its size is fixed.
  Dataset create_array(const std::string& name, const Shape& shape);

  void set(const std::string& attribute, const std::string& text);
  void set(const std::string& attribute, const std::vector<int64_t>& numbers);
  void set(const std::string& attribute, const std::vector<double>& numbers);
  /// For the root of a file that was created. Closes all that is open in it, and fails if any write has.
  void close_file();

  std::vector<std::string> names() const;
  /// An attribute that is one text of fixed length or one whole number, as text. Otherwise empty.
  std::string attribute(const std::string& name) const;
  /// Both throw Elsewhere unless all of it is in this file.
  Group open_group(const std::string& name) const;
  Dataset open_dataset(const std::string& name, Scalar scalar) const;

 private:
  explicit Group(Handle handle) : handle_(std::move(handle)) {}
  void set(const std::string& attribute, int64_t type, const Shape& shape, const void* values);

  Handle handle_;
};

/// How many numbers a file has for one row of the field.
inline uint64_t width_of(const Field& field) { return field.count * (field.scalar == Scalar::id ? 2 : 1); }
inline Shape row_shape_of(const Field& field) {
  return width_of(field) == 1 ? Shape{} : Shape{width_of(field)};
}

/// One field of each of the rows, side by side.
Bytes gather(ByteView rows, size_t row_bytes, const Field& field);

/// Writes a part of a grid into an array of [z][y][x].
void write_voxels(Dataset& dataset, const GridPart& part);

/// A table's name as that of a dataset or a file, in which a slash is written as %2F.
std::string escaped(const std::string& name);

}  // namespace halo::hdf5
