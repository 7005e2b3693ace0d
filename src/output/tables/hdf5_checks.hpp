// The HDF5 library trusts what a file says of its datasets. These look first. Only hdf5.cpp needs them.
#pragma once

#include <hdf5.h>

#include "output/tables/hdf5.hpp"

namespace halo::hdf5 {

using Extent = std::vector<hsize_t>;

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

/// This processor's type that holds every number of the dataset's. Fails unless their bits are within their
/// bytes.
Handle native_type_of(hid_t dataset);

/// Fails unless the file holds or defines every byte of the rows from `first` to `end`. `first` begins a
/// chunk. Returns how far it has looked.
uint64_t check_stored(hid_t dataset, const Shape& shape, uint64_t first, uint64_t end);

}  // namespace halo::hdf5
