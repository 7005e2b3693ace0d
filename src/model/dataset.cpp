#include "model/dataset.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>

namespace halo {
namespace {

/// It comes last, so that an array's values can stay where they are decompressed.
struct DatasetTrailer {
  Image::Index shape{};  ///< of a table: its rows, with that of the names; its columns; and 1
  uint64_t type = 0;     ///< a NumberArray::Type, or text_cells
};
constexpr uint64_t text_cells = 4;

std::string dataset_name(ByteView plain) {
  const XXH128_hash_t hash = XXH3_128bits(plain.data(), plain.size());
  return fmt::format("data:{:016x}{:016x}", hash.high64, hash.low64);
}

Bytes plain_form(const TextTable& table) {
  Bytes plain;
  for (const std::string& name : table.names) plain.append(view_of(name + '\0'));
  plain.append(view_of(table.cells));
  const int64_t columns = std::ssize(table.names);
  put(plain, DatasetTrailer{{std::ranges::count(plain, std::byte{}) / columns, columns, 1}, text_cells});
  return plain;
}

Bytes plain_form(const NumberArray& array) {
  Bytes plain;
  plain.reserve(array.values.size() + sizeof(DatasetTrailer));
  plain.append(array.values);
  put(plain, DatasetTrailer{array.shape, static_cast<uint64_t>(array.type)});
  return plain;
}

void require_sound_dataset(bool is_sound) {
  if (!is_sound) throw Corrupt("a table or an image that is stored with the model is damaged");
}

}  // namespace

std::string add_dataset(const DatasetContents& contents, Datasets& all) {
  const Bytes plain = std::visit([](const auto& one) { return plain_form(one); }, contents);
  if (plain.size() > most_dataset_bytes)
    throw BadInput(fmt::format("a table or an image may take at most {} GiB", most_dataset_bytes >> 30));
  Bytes frame;
  const size_t bound = ZSTD_compressBound(plain.size());
  const size_t length = ZSTD_compress(frame.extend(bound), bound, plain.data(), plain.size(), 3);
  HALO_CHECK(ZSTD_isError(length) == 0);
  std::string name = dataset_name(plain);
  all[name] = std::make_shared<const std::string>(text_of(frame).substr(0, length));
  return name;
}

DatasetContents unpack_dataset(const std::string& name, std::string_view stored) {
  const auto size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  require_sound_dataset(size >= sizeof(DatasetTrailer) && size <= most_dataset_bytes);
  Bytes plain;
  require_sound_dataset(ZSTD_decompress(plain.extend(size), size, stored.data(), stored.size()) == size &&
                        dataset_name(plain) == name);
  const size_t body = size - sizeof(DatasetTrailer);
  const auto [shape, type] = load<DatasetTrailer>(&plain[body]);
  plain.resize(body, std::byte{});
  require_sound_dataset(type <= text_cells && std::ranges::min(shape) >= 0);
  const double count = double(shape[0]) * double(shape[1]) * double(shape[2]);
  if (type != text_cells) {
    require_sound_dataset(count * double(1 << type) == double(body));
    return NumberArray{static_cast<NumberArray::Type>(type), shape, std::move(plain)};
  }
  std::string_view text = text_of(plain);
  require_sound_dataset(text.ends_with('\0') && count == double(std::ranges::count(text, '\0')));
  TextTable table;
  while (std::ssize(table.names) < shape[1])
    text.remove_prefix(table.names.emplace_back(text.substr(0, text.find('\0'))).size() + 1);
  table.cells = text;
  return table;
}

}  // namespace halo
