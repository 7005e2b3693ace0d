#include "output/tables/hdf5.hpp"

#include <hdf5.h>

#include <algorithm>
#include <limits>

namespace halo::hdf5 {
namespace {

using Extent = std::vector<hsize_t>;

constexpr hsize_t chunk_values = 16384;

template <class Result>
Result checked(Result result) {
  if (result >= 0) return result;
  std::string reason = "an unknown error";
  const auto take_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) {
    if (depth == 0) *static_cast<std::string*>(text) = error->desc;
    return herr_t{0};
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, take_innermost, &reason);
  throw Error(reason);
}

/// After a failed write, the library's own clean-up at exit would crash.
void set_up_library() {
  H5dont_atexit();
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

Handle fill_with_nan(Scalar scalar) {
  Handle properties(H5Pcreate(H5P_DATASET_CREATE));
  const double nan = std::numeric_limits<double>::quiet_NaN();
  if (scalar == Scalar::f32 || scalar == Scalar::f64)
    checked(H5Pset_fill_value(properties, H5T_NATIVE_DOUBLE, &nan));
  return properties;
}

H5T_conv_ret_t refuse_loss(H5T_conv_except_t what, hid_t, hid_t to, void*, void*, void*) {
  const bool too_large = what == H5T_CONV_EXCEPT_RANGE_HI || what == H5T_CONV_EXCEPT_RANGE_LOW;
  return H5Tget_class(to) == H5T_FLOAT && !too_large ? H5T_CONV_UNHANDLED : H5T_CONV_ABORT;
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

Handle open_within_file(hid_t (*open)(hid_t, const char*, hid_t), hid_t kind, hid_t parent,
                        const std::string& name) {
  bool met_link = false;
  const Handle access = within_file(kind, met_link);
  const hid_t opened = open(parent, name.c_str(), access);
  if (met_link) throw Elsewhere(name + " is a link to another file");
  return Handle(opened);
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

void Dataset::read(uint64_t first_row, uint64_t rows, void* values) const {
  Shape size = shape(), start(size.size());
  start[0] = first_row;
  size[0] = rows;
  const Handle transfer(H5Pcreate(H5P_DATASET_XFER));
  checked(H5Pset_type_conv_cb(transfer, refuse_loss, nullptr));
  checked(
      H5Dread(handle_, type_of(scalar_), space_of(size), part_of(handle_, start, size), transfer, values));
}

Group Group::create_file(const PendingPath& path) {
  set_up_library();
  const unsigned access = path.is_direct() ? H5F_ACC_TRUNC : H5F_ACC_EXCL;
  const Handle closes_at_once(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_fclose_degree(closes_at_once, H5F_CLOSE_STRONG));
  return Group(Handle(H5Fcreate(path.temporary().c_str(), access, H5P_DEFAULT, closes_at_once)));
}

Group Group::open_file(const std::filesystem::path& path) {
  set_up_library();
  return Group(Handle(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT)));
}

Group Group::create_group(const std::string& name) {
  return Group(Handle(H5Gcreate2(handle_, name.c_str(), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)));
}

Dataset Group::create_dataset(const std::string& name, Scalar scalar, const Shape& row_shape) {
  Shape shape{0};
  shape.insert(shape.end(), row_shape.begin(), row_shape.end());
  Extent most = extent_of(shape), chunk = most;
  most[0] = H5S_UNLIMITED;
  if (row_shape.size() < 2) {
    chunk[0] = std::max<hsize_t>(1, chunk_values / (row_shape.empty() ? 1 : row_shape[0]));
  } else {
    for (hsize_t& side : chunk) side = std::clamp<hsize_t>(side, 1, 32);
  }
  const Handle properties = fill_with_nan(scalar);
  checked(H5Pset_chunk(properties, static_cast<int>(chunk.size()), chunk.data()));
  return {Handle(H5Dcreate2(handle_, name.c_str(), type_of(scalar), space_of(shape, most.data()), H5P_DEFAULT,
                            properties, H5P_DEFAULT)),
          scalar};
}

Dataset Group::create_dataset(const std::string& name, const Field& field) {
  return create_dataset(name, field.scalar, width_of(field) == 1 ? Shape{} : Shape{width_of(field)});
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

Group Group::open_group(const std::string& name) const {
  return Group(open_within_file(H5Gopen2, H5P_GROUP_ACCESS, handle_, name));
}

Dataset Group::open_dataset(const std::string& name, Scalar scalar) const {
  Handle dataset = open_within_file(H5Dopen2, H5P_DATASET_ACCESS, handle_, name);
  // Before its shape is asked for, which would already open a virtual dataset's sources.
  const Handle storage(H5Dget_create_plist(dataset));
  if (checked(H5Pget_layout(storage)) == H5D_VIRTUAL) throw Elsewhere(name + " is a virtual dataset");
  if (checked(H5Pget_external_count(storage)) != 0) throw Elsewhere(name + " has external storage");
  return {std::move(dataset), scalar};
}

Bytes gather(ByteView rows, size_t row_bytes, const Field& field) {
  Bytes values;
  values.reserve(rows.size() / row_bytes * field.bytes);
  for (size_t at = 0; at < rows.size(); at += row_bytes)
    values.append(rows.subspan(at + field.offset, field.bytes));
  return values;
}

void write_voxels(Dataset& dataset, const GridPart& part, const Shape& before) {
  Shape start = before, count(before.size(), 1);
  for (const size_t axis : {2, 1, 0}) {
    start.push_back(part.range.low[axis]);
    count.push_back(part.range.high[axis] - part.range.low[axis]);
  }
  dataset.write(start, count, part.values);
}

}  // namespace halo::hdf5
