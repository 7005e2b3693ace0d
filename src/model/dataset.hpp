// A table or an image that is the value of a parameter, in the form in which runs store it.
//
// A run's settings hold only a dataset's name, which is a hash of its contents. So whatever compares
// settings compares the contents. The bytes are in the stored model's description, and go wherever that goes.
// See docs/checkpoint-format.md and journal/tables-as-parameters.md.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

struct TextTable {
  std::vector<std::string> names;
  std::string cells;  ///< row by row, each followed by a zero byte
};

struct NumberArray {
  using Type = detail::ImageData::Type;
  Type type = Type::u8;
  Image::Index shape{1, 1, 1};
  Bytes values;  ///< the last index changes fastest

  detail::ImageData as_image() const { return {.values = values.data(), .type = type, .voxels = shape}; }
};

using DatasetContents = std::variant<TextTable, NumberArray>;

/// Of one dataset in memory. Every node holds it whole.
inline constexpr size_t most_dataset_bytes = size_t{4} << 30;

/// Compresses it into `all`, and returns its name. Throws BadInput if it is too large.
std::string add_dataset(const DatasetContents& contents, Datasets& all);

/// Throws Corrupt unless `stored` is what add_dataset made under this name.
DatasetContents unpack_dataset(const std::string& name, std::string_view stored);

}  // namespace halo
