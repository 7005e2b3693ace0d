#include "output/tables/hdf5_checks.hpp"

#include <zlib.h>

#include <algorithm>

namespace halo::hdf5 {
namespace {

/// Fails unless the file says what is in the parts of a dataset that were never written.
void check_fill_value(hid_t creation, hid_t type) {
  H5D_fill_time_t time{};
  H5D_fill_value_t state{};
  checked(H5Pget_fill_time(creation, &time));
  checked(H5Pfill_value_defined(creation, &state));
  if (time == H5D_FILL_TIME_NEVER || state == H5D_FILL_VALUE_UNDEFINED)
    throw Error("a part of it was never written, and it has no fill value");
  if (state == H5D_FILL_VALUE_DEFAULT) return;
  // The library does not tell the size of the stored value, but it compares that.
  std::vector<std::byte> value(H5Tget_size(type));
  const Handle whole(H5Pcopy(creation));
  checked(H5Pget_fill_value(creation, type, value.data()));
  checked(H5Pset_fill_value(whole, type, value.data()));
  if (checked(H5Pequal(creation, whole)) == 0) throw Error("its fill value is damaged");
}

/// In the order in which they were applied. Fails for those whose output cannot be checked.
std::vector<H5Z_filter_t> filters_of(hid_t creation) {
  std::vector<H5Z_filter_t> filters;
  for (int index = 0; index < checked(H5Pget_nfilters(creation)); ++index)
    filters.push_back(H5Pget_filter2(creation, index, nullptr, nullptr, nullptr, 0, nullptr, nullptr));
  auto next = filters.begin();
  for (const H5Z_filter_t known :
       {H5Z_FILTER_FLETCHER32, H5Z_FILTER_SHUFFLE, H5Z_FILTER_DEFLATE, H5Z_FILTER_FLETCHER32}) {
    if (next != filters.end() && *next == known) ++next;
  }
  unsigned options = 0;
  checked(H5Pget_chunk_opts(creation, &options));
  if (next != filters.end() || options != 0)
    throw Error("it has other filters than shuffle, gzip and fletcher32; `h5repack -f NONE` removes them");
  return filters;
}

/// Fails unless undoing the filters gives `bytes`.
void check_chunk(hid_t dataset, const Extent& corner, const std::vector<H5Z_filter_t>& filters,
                 size_t stored_bytes, size_t bytes) {
  constexpr size_t checksum_bytes = 4;
  if (stored_bytes > 2 * bytes + 1024) throw Error("a chunk is too long");
  std::vector<Bytef> chunk(stored_bytes);
  uint32_t skipped = 0;
  checked(H5Dread_chunk(dataset, H5P_DEFAULT, corner.data(), &skipped, chunk.data()));
  for (size_t index = filters.size(); index-- > 0;) {
    if ((skipped >> index & 1) != 0) continue;
    if (filters[index] == H5Z_FILTER_FLETCHER32) {
      chunk.resize(chunk.size() - std::min(chunk.size(), checksum_bytes));
    } else if (filters[index] == H5Z_FILTER_DEFLATE) {
      uLongf size = bytes + checksum_bytes;
      std::vector<Bytef> plain(size);
      if (uncompress(plain.data(), &size, chunk.data(), chunk.size()) != Z_OK)
        throw Error("a chunk is damaged");
      plain.resize(size);
      chunk = std::move(plain);
    }
  }
  if (chunk.size() != bytes) throw Error("a chunk has the wrong length");
}

}  // namespace

Handle native_type_of(hid_t dataset) {
  const Handle stored(H5Dget_type(dataset));
  const Handle type(H5Tget_class(stored) == H5T_ENUM ? H5Tget_super(stored) : H5Tcopy(stored));
  const size_t bytes = H5Tget_size(stored), bits = 8 * bytes;
  bool sound = H5Tget_class(type) == H5T_INTEGER && bytes <= 8;
  if (H5Tget_class(type) == H5T_FLOAT) {
    size_t sign = 0, exponent = 0, exponent_bits = 0, mantissa = 0, mantissa_bits = 0;
    checked(H5Tget_fields(type, &sign, &exponent, &exponent_bits, &mantissa, &mantissa_bits));
    sound =
        bytes <= 16 && sign < bits && exponent + exponent_bits <= bits && mantissa + mantissa_bits <= bits;
  }
  if (!sound || H5Tget_size(type) != bytes || H5Tget_precision(type) == 0 ||
      checked(H5Tget_offset(type)) + H5Tget_precision(type) > bits) {
    throw Error("it does not hold plain numbers");
  }
  return Handle(H5Tget_native_type(type, H5T_DIR_ASCEND));
}

uint64_t check_stored(hid_t dataset, const Shape& shape, uint64_t first, uint64_t end) {
  const Handle creation(H5Dget_create_plist(dataset)), type(H5Dget_type(dataset));
  if (std::ranges::count(shape, 0) != 0) return shape[0];
  if (checked(H5Pget_layout(creation)) != H5D_CHUNKED) {
    hsize_t numbers = H5Dget_storage_size(dataset) / H5Tget_size(type);
    if (H5Dget_storage_size(dataset) == 0 && H5Pget_layout(creation) == H5D_CONTIGUOUS) {
      check_fill_value(creation, type);
      return shape[0];
    }
    for (const uint64_t side : shape) numbers /= side;
    if (numbers == 0) throw Error("it is shorter than its shape");
    return shape[0];
  }
  Extent sides(shape.size()), corner(shape.size());
  if (checked(H5Pget_chunk(creation, static_cast<int>(sides.size()), sides.data())) != std::ssize(sides))
    throw Error("its chunks have another shape than it");
  size_t bytes = H5Tget_size(type);
  for (const hsize_t side : sides) {
    if (side == 0 || side > UINT32_MAX / bytes) throw Error("its chunks are empty or too large");
    bytes *= side;
  }
  const std::vector<H5Z_filter_t> filters = filters_of(creation);
  for (corner[0] = first; corner[0] < end;) {
    hsize_t stored_bytes = 0;
    if (H5Dget_chunk_storage_size(dataset, corner.data(), &stored_bytes) < 0 || stored_bytes == 0) {
      check_fill_value(creation, type);
    } else if (!filters.empty()) {
      check_chunk(dataset, corner, filters, stored_bytes, bytes);
    }
    size_t axis = corner.size() - 1;
    while ((corner[axis] += sides[axis]) >= shape[axis] && axis != 0) corner[axis--] = 0;
  }
  return corner[0];
}

}  // namespace halo::hdf5
