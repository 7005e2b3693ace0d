#include "output/tables/hdf5.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <hdf5.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "output/tables/hdf5_checks.hpp"

namespace halo::hdf5 {
namespace {

constexpr hsize_t chunk_values = 16384;

/// After a failed write, the library's own clean-up at exit would crash.
void set_up_library() {
  H5dont_atexit();
  H5PLset_loading_state(0);  // no file may have it load a plug-in
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

hid_t type_of(Scalar scalar) {
  const std::array types{H5T_NATIVE_UINT8,  H5T_NATIVE_INT8,  H5T_NATIVE_INT16,  H5T_NATIVE_INT32,
                         H5T_NATIVE_INT64,  H5T_NATIVE_UINT8, H5T_NATIVE_UINT16, H5T_NATIVE_UINT32,
                         H5T_NATIVE_UINT64, H5T_NATIVE_FLOAT, H5T_NATIVE_DOUBLE, H5T_NATIVE_UINT64};
  return types[static_cast<size_t>(scalar)];
}

Extent extent_of(const Shape& shape) { return {shape.begin(), shape.end()}; }

Handle space_of(const Shape& shape, const hsize_t* most = nullptr) {
  return Handle(H5Screate_simple(static_cast<int>(shape.size()), extent_of(shape).data(), most));
}

Handle part_of(hid_t dataset, const Shape& start, const Shape& count) {
  Handle space(H5Dget_space(dataset));
  checked(H5Sselect_hyperslab(space, H5S_SELECT_SET, extent_of(start).data(), nullptr,
                              extent_of(count).data(), nullptr));
  return space;
}

/// Creation properties of the class `kind`, with which the same content gives the same bytes at any time.
Handle without_times(hid_t kind) {
  Handle properties(H5Pcreate(kind));
  checked(H5Pset_obj_track_times(properties, false));
  return properties;
}

Handle fill_with_nan(Scalar scalar) {
  Handle properties = without_times(H5P_DATASET_CREATE);
  const double nan = std::numeric_limits<double>::quiet_NaN();
  if (scalar == Scalar::f32 || scalar == Scalar::f64)
    checked(H5Pset_fill_value(properties, H5T_NATIVE_DOUBLE, &nan));
  return properties;
}

H5T_conv_ret_t refuse_loss(H5T_conv_except_t what, hid_t, hid_t to, void*, void*, void*) {
  const bool too_large = what == H5T_CONV_EXCEPT_RANGE_HI || what == H5T_CONV_EXCEPT_RANGE_LOW;
  return H5Tget_class(to) == H5T_FLOAT && !too_large ? H5T_CONV_UNHANDLED : H5T_CONV_ABORT;
}

Handle lossless_transfer() {
  Handle transfer(H5Pcreate(H5P_DATASET_XFER));
  checked(H5Pset_type_conv_cb(transfer, refuse_loss, nullptr));
  return transfer;
}

/// Access properties of the class `kind` that follow no link to another file, even by way of a soft link.
/// `met_link` is set if one is met.
Handle within_file(hid_t kind, bool& met_link) {
  Handle access(H5Pcreate(kind));
  const auto refuse = [](const char*, const char*, const char*, const char*, unsigned*, hid_t, void* met) {
    *static_cast<bool*>(met) = true;
    return herr_t{-1};
  };
  checked(H5Pset_elink_cb(access, refuse, &met_link));
  return access;
}

/// With none, chunks without filters are read straight from the file, whatever size their index claims.
struct ChunkCache {
  size_t slots = 1, bytes = 0;
};

/// Rows are read a few at a time. This holds the chunks that one row lies in, so that each is inflated once.
ChunkCache cache_for_filtered(hid_t dataset, hid_t creation, const Shape& shape) {
  constexpr double most_bytes = 0x1p32, most_slots = 0x1p20;
  Extent sides(shape.size());
  if (H5Pget_chunk(creation, static_cast<int>(sides.size()), sides.data()) != std::ssize(sides)) return {};
  double chunks = 1, bytes = static_cast<double>(H5Tget_size(Handle(H5Dget_type(dataset))));
  for (size_t axis = 0; axis < sides.size(); ++axis) {
    const double side = std::max(1.0, static_cast<double>(sides[axis]));
    bytes *= side;
    if (axis != 0) chunks *= std::ceil(static_cast<double>(shape[axis]) / side);
  }
  return {static_cast<size_t>(std::min(most_slots, 8 * chunks + 1)),
          static_cast<size_t>(std::min(most_bytes, chunks * bytes))};
}

Handle open_within_file(hid_t (*open)(hid_t, const char*, hid_t), hid_t kind, hid_t parent,
                        const std::string& name, ChunkCache cache = {}) {
  bool met_link = false;
  const Handle access = within_file(kind, met_link);
  if (kind == H5P_DATASET_ACCESS) checked(H5Pset_chunk_cache(access, cache.slots, cache.bytes, 0));
  const hid_t opened = open(parent, name.c_str(), access);
  if (met_link) throw Elsewhere(name + " is a link to another file");
  return Handle(opened);
}

std::map<int64_t, std::string> members_of(hid_t dataset) {
  std::map<int64_t, std::string> members;
  const Handle type(H5Dget_type(dataset));
  if (H5Tget_class(type) != H5T_ENUM) return members;
  const Handle base(H5Tget_super(type)), sound = native_type_of(dataset);
  for (int member = 0; member < checked(H5Tget_nmembers(type)); ++member) {
    std::array<int64_t, 2> code{};  // room for any sound type
    checked(H5Tget_member_value(type, member, code.data()));
    checked(H5Tconvert(base, H5T_NATIVE_INT64, 1, code.data(), nullptr, H5P_DEFAULT));
    const std::unique_ptr<char, herr_t (*)(void*)> name(H5Tget_member_name(type, member), H5free_memory);
    if (!name || !members.emplace(code[0], name.get()).second) throw Error("its enum type is damaged");
  }
  return members;
}

bool are_of_bool(const std::map<int64_t, std::string>& members) {
  return members == std::map<int64_t, std::string>{{0, "FALSE"}, {1, "TRUE"}};
}

}  // namespace

Handle::Handle(int64_t id) : id_(checked(id)) {}

Handle::~Handle() {
  if (id_ >= 0) H5Idec_ref(id_);
}

Shape Dataset::shape() const {
  const Handle space(H5Dget_space(handle_));
  Extent extent(checked(H5Sget_simple_extent_ndims(space)));
  checked(H5Sget_simple_extent_dims(space, extent.data(), nullptr));
  return {extent.begin(), extent.end()};
}

uint64_t Dataset::grow(uint64_t count) {
  Extent extent = extent_of(shape());
  extent[0] += count;
  checked(H5Dset_extent(handle_, extent.data()));
  return extent[0] - count;
}

void Dataset::append(const void* values, uint64_t count) {
  if (count == 0) return;
  Shape size = shape(), start(size.size());
  start[0] = grow(count);
  size[0] = count;
  write(start, size, values);
}

void Dataset::write(const Shape& start, const Shape& count, const void* values) {
  checked(H5Dwrite(handle_, type_of(scalar_), space_of(count), part_of(handle_, start, count), H5P_DEFAULT,
                   values));
}

void Dataset::read_stored(int64_t type, uint64_t first_row, uint64_t rows, void* values) {
  Shape size = shape(), start(size.size());
  if (checked_rows_ < first_row + rows)
    checked_rows_ = check_stored(handle_, size, checked_rows_, first_row + rows);
  start[0] = first_row;
  size[0] = rows;
  checked(H5Dread(handle_, type, space_of(size), part_of(handle_, start, size), lossless_transfer(), values));
}

void Dataset::read_as(Scalar scalar, uint64_t first_row, uint64_t rows, void* values) {
  Shape size = shape();
  size[0] = rows;
  const Handle native = native_type_of(handle_), wanted(H5Tcopy(type_of(scalar)));
  // In two steps, since only the conversions between this processor's own types see every loss.
  const auto count = static_cast<size_t>(checked(H5Sget_simple_extent_npoints(space_of(size))));
  Bytes numbers(count * std::max(H5Tget_size(native), H5Tget_size(wanted)), std::byte{});
  if (numbers.empty()) return;
  read_stored(native, first_row, rows, numbers.data());
  if (H5Tget_size(native) == 1 && are_of_bool(members_of(handle_))) {  // NumPy takes any byte but 0 for True.
    for (std::byte& flag : numbers) flag = std::min(flag, std::byte{1});
  }
  checked(H5Tconvert(native, wanted, count, numbers.data(), nullptr, lossless_transfer()));
  std::copy_n(numbers.data(), count * H5Tget_size(wanted), static_cast<std::byte*>(values));
}

void Dataset::read_text(uint64_t first_row, uint64_t rows, char* texts) {
  read_stored(Handle(H5Dget_type(handle_)), first_row, rows, texts);
}

bool Dataset::holds_floats() const { return H5Tget_class(Handle(H5Dget_type(handle_))) == H5T_FLOAT; }

int Dataset::exact_bits() const {
  size_t mantissa_bits = 63;
  if (holds_floats())
    checked(H5Tget_fields(Handle(H5Dget_type(handle_)), nullptr, nullptr, nullptr, nullptr, &mantissa_bits));
  return static_cast<int>(mantissa_bits) + 1;
}

std::map<int64_t, std::string> Dataset::enum_names() const {
  std::map<int64_t, std::string> members = members_of(handle_);
  if (are_of_bool(members)) members.clear();
  return members;
}

size_t Dataset::text_bytes() const {
  const Handle type(H5Dget_type(handle_));
  return H5Tget_class(type) == H5T_STRING && H5Tis_variable_str(type) == 0 ? H5Tget_size(type) : 0;
}

Group Group::create_file(const PendingPath& path) {
  set_up_library();
  if (std::error_code no_file;
      path.is_direct() && std::filesystem::file_size(path.temporary(), no_file) != 0 && !no_file) {
    throw BadInput(path.temporary().string() +
                   " is a file that is not empty, and HDF5 cannot be added to one; give --out a file's name");
  }
  const unsigned access = path.is_direct() ? H5F_ACC_TRUNC : H5F_ACC_EXCL;
  const Handle properties(H5Pcreate(H5P_FILE_ACCESS));
  // 1.8 is for attributes over 64 KB. Only virtual datasets take the format of 1.10.
  checked(H5Pset_libver_bounds(properties, H5F_LIBVER_V18, H5F_LIBVER_V110));
  checked(H5Pset_fclose_degree(properties, H5F_CLOSE_STRONG));
  checked(H5Pset_file_locking(properties, false, true));  // nobody else knows the temporary name
  return Group(
      Handle(H5Fcreate(path.temporary().c_str(), access, without_times(H5P_FILE_CREATE), properties)));
}

Group Group::open_file(const std::filesystem::path& path) {
  set_up_library();
  // HDF5's lock tells of a program that is still writing the file. It uses flock, which some mounts lack.
  const Descriptor probe(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const bool has_flock = flock(probe.number(), LOCK_SH | LOCK_NB) == 0 || errno == EWOULDBLOCK;
  const Handle properties(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_file_locking(properties, has_flock, true));
  return Group(Handle(H5Fopen(path.c_str(), H5F_ACC_RDONLY, properties)));
}

Group Group::create_group(const std::string& name) {
  return Group(
      Handle(H5Gcreate2(handle_, name.c_str(), H5P_DEFAULT, without_times(H5P_GROUP_CREATE), H5P_DEFAULT)));
}

Dataset Group::create_dataset(const std::string& name, Scalar scalar, const Shape& row_shape) {
  Shape shape{0};
  shape.insert(shape.end(), row_shape.begin(), row_shape.end());
  Extent most = extent_of(shape), chunk = most;
  most[0] = H5S_UNLIMITED;
  chunk[0] = std::max<hsize_t>(1, chunk_values / (row_shape.empty() ? 1 : row_shape[0]));
  const Handle properties = fill_with_nan(scalar);
  checked(H5Pset_chunk(properties, static_cast<int>(chunk.size()), chunk.data()));
  return {Handle(H5Dcreate2(handle_, name.c_str(), type_of(scalar), space_of(shape, most.data()), H5P_DEFAULT,
                            properties, H5P_DEFAULT)),
          scalar};
}

Dataset Group::create_dataset(const std::string& name, const Field& field) {
  return create_dataset(name, field.scalar, row_shape_of(field));
}

void Group::create_joined(const std::string& path, const Field& field, std::span<const Source> sources) {
  // In the names of a source, a percent sign begins a pattern unless it is doubled.
  std::string source_path;
  for (const char letter : path) source_path.append(letter == '%' ? 2 : 1, letter);
  Shape all = row_shape_of(field);
  all.insert(all.begin(), 0);
  Shape part = all, start(all.size());
  for (const Source& source : sources) all[0] += source.rows;
  const Handle space = space_of(all), properties = fill_with_nan(field.scalar);
  const int64_t missing = -1;
  if (field.scalar == Scalar::i64) checked(H5Pset_fill_value(properties, H5T_NATIVE_INT64, &missing));
  if (checked(H5Lexists(handle_, "/parts", H5P_DEFAULT)) == 0) create_group("/parts");
  for (const Source& source : sources) {
    // Every HDF5 passes over a source file that it cannot open, but from 2.0 on it fails at a broken link.
    const std::string link = "/parts/" + source.file;
    if (checked(H5Lexists(handle_, link.c_str(), H5P_DEFAULT)) == 0)
      checked(H5Lcreate_external(source.file.c_str(), "/", handle_, link.c_str(), H5P_DEFAULT, H5P_DEFAULT));
    if (source.rows == 0) continue;
    part[0] = source.rows;
    checked(H5Sselect_hyperslab(space, H5S_SELECT_SET, extent_of(start).data(), nullptr,
                                extent_of(part).data(), nullptr));
    checked(H5Pset_virtual(properties, space, ".", (link + source_path).c_str(), space_of(part)));
    start[0] += source.rows;
  }
  const Handle made(H5Dcreate2(handle_, path.c_str(), type_of(field.scalar), space_of(all), H5P_DEFAULT,
                               properties, H5P_DEFAULT));
}

Dataset Group::create_array(const std::string& name, const Shape& shape) {
  return {Handle(H5Dcreate2(handle_, name.c_str(), H5T_NATIVE_DOUBLE, space_of(shape), H5P_DEFAULT,
                            fill_with_nan(Scalar::f64), H5P_DEFAULT)),
          Scalar::f64};
}

void Group::set(const std::string& attribute, int64_t type, const Shape& shape, const void* values) {
  const Handle made(H5Acreate2(handle_, attribute.c_str(), type, space_of(shape), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(made, type, values));
}

void Group::set(const std::string& attribute, const std::string& text) {
  const Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type, std::max<size_t>(1, text.size())));
  checked(H5Tset_strpad(type, H5T_STR_NULLPAD));
  set(attribute, type, {}, text.c_str());
}

void Group::set(const std::string& attribute, const std::vector<int64_t>& numbers) {
  set(attribute, H5T_NATIVE_INT64, numbers.size() == 1 ? Shape{} : Shape{numbers.size()}, numbers.data());
}

void Group::set(const std::string& attribute, const std::vector<double>& numbers) {
  set(attribute, H5T_NATIVE_DOUBLE, {numbers.size()}, numbers.data());
}

void Group::close_file() {
  checked(H5Fflush(handle_, H5F_SCOPE_LOCAL));
  checked(H5Fclose(handle_.release()));
}

std::vector<std::string> Group::names() const {
  std::vector<std::string> names;
  const auto add = [](hid_t, const char* name, const H5L_info_t*, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(name);
    return herr_t{0};
  };
  checked(H5Literate(handle_, H5_INDEX_NAME, H5_ITER_INC, nullptr, add, &names));
  return names;
}

std::string Group::attribute(const std::string& name) const {
  if (checked(H5Aexists(handle_, name.c_str())) == 0) return "";
  const Handle attribute(H5Aopen(handle_, name.c_str(), H5P_DEFAULT)), type(H5Aget_type(attribute));
  if (H5Sget_simple_extent_npoints(Handle(H5Aget_space(attribute))) != 1) return "";
  if (H5Tequal(type, H5T_NATIVE_INT64) > 0) {
    int64_t number = 0;
    checked(H5Aread(attribute, type, &number));
    return std::to_string(number);
  }
  if (H5Tget_class(type) != H5T_STRING || H5Tis_variable_str(type) != 0 || H5Tget_size(type) > 64) return "";
  std::string text(H5Tget_size(type), '\0');
  checked(H5Aread(attribute, type, text.data()));
  return text;
}

Group Group::open_group(const std::string& name) const {
  return Group(open_within_file(H5Gopen2, H5P_GROUP_ACCESS, handle_, name));
}

Dataset Group::open_dataset(const std::string& name, Scalar scalar) const {
  ChunkCache cache;
  {
    Handle handle = open_within_file(H5Dopen2, H5P_DATASET_ACCESS, handle_, name);
    const hid_t id = handle;
    Dataset dataset(std::move(handle), scalar);
    // Before its shape is asked for, which would already open a virtual dataset's sources.
    const Handle storage(H5Dget_create_plist(id));
    if (checked(H5Pget_layout(storage)) == H5D_VIRTUAL) throw Elsewhere(name + " is a virtual dataset");
    if (checked(H5Pget_external_count(storage)) != 0) throw Elsewhere(name + " has external storage");
    if (checked(H5Pget_nfilters(storage)) == 0) return dataset;
    cache = cache_for_filtered(id, storage, dataset.shape());
  }
  // Only a dataset that is not open takes another cache.
  return {open_within_file(H5Dopen2, H5P_DATASET_ACCESS, handle_, name, cache), scalar};
}

Bytes gather(ByteView rows, size_t row_bytes, const Field& field) {
  Bytes values;
  values.reserve(rows.size() / row_bytes * field.bytes);
  for (size_t at = 0; at < rows.size(); at += row_bytes)
    values.append(rows.subspan(at + field.offset, field.bytes));
  return values;
}

std::string escaped(const std::string& name) {
  if (name == ".") return "%2E";
  std::string text;
  for (size_t at = 0; at < name.size(); ++at)
    text += name[at] == '/' ? "%2F" : name.compare(at, 2, "%2") == 0 ? "%25" : name.substr(at, 1);
  return text;
}

void write_voxels(Dataset& dataset, const GridPart& part) {
  Shape start, count;
  for (const size_t axis : {2, 1, 0}) {
    start.push_back(part.range.low[axis]);
    count.push_back(part.range.high[axis] - part.range.low[axis]);
  }
  dataset.write(start, count, part.values);
}

}  // namespace halo::hdf5
