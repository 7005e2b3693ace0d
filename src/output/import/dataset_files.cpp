#include "output/import/dataset_files.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <regex>

#include "model/files.hpp"
#include "output/import/columns.hpp"

namespace halo {
namespace {

struct NpyFile {
  std::string type;  ///< such as "u1" or "f8"
  bool is_big_endian = false;
  bool is_fortran = false;  ///< the first index changes fastest
  Image::Index shape{1, 1, 1};
  ByteView values;
};

NpyFile split_npy(ByteView file) {
  const auto require = [](bool holds) {
    if (!holds) throw BadInput("it is not an array as numpy.save writes one");
  };
  require(file.size() >= 12 && text_of(file).starts_with("\x93NUMPY"));
  const size_t start = file[6] == std::byte{1} ? 10 : 12;
  const size_t length = start == 10 ? load<uint16_t>(&file[8]) : load<uint32_t>(&file[8]);
  require(length <= file.size() - start);
  const std::string header(text_of(file).substr(start, std::min<size_t>(length, 1000)));

  static const std::regex type(R"('descr': *'([<>|=])(b1|[iu][1248]|f[48])')");
  static const std::regex order(R"('fortran_order': *(True|False))");
  static const std::regex shape(R"('shape': *\((\d{1,12}),(?: *(\d{1,12})(?:, *(\d{1,12}))?,?)? *\))");
  std::smatch match;
  if (!std::regex_search(header, match, type))
    throw BadInput("its values must be bool, whole numbers, float32 or float64; save named columns as CSV");
  NpyFile npy{.type = match[2], .is_big_endian = match[1] == ">", .values = file.subspan(start + length)};
  require(std::regex_search(header, match, order));
  npy.is_fortran = match[1] == "True";
  if (!std::regex_search(header, match, shape)) throw BadInput("it must have one, two or three dimensions");
  double bytes = npy.type[1] - '0';
  for (size_t axis = 0; axis < 3 && match[axis + 1].matched; ++axis)
    bytes *= double(npy.shape[axis] = std::stoll(match[axis + 1]));
  if (bytes != double(npy.values.size()))
    throw BadInput(
        fmt::format("it has {} bytes of values, but its shape needs {}", npy.values.size(), bytes));
  return npy;
}

template <class To, class From>
bool fits_exactly(From value) {
  const auto number = static_cast<double>(value);
  using Limits = std::numeric_limits<To>;
  if (!std::isfinite(number)) return Limits::has_infinity;
  return number >= Limits::lowest() && number <= Limits::max() && static_cast<To>(number) == number;
}

/// Calls copy(to, from) with each value's places in C's order and in Fortran's. It goes tile by tile, since
/// either order alone would miss the cache for each value of the other.
void for_each_transposed(const Image::Index& shape, const auto& copy) {
  constexpr int64_t tile = 8;
  const auto [width, depth, height] = shape;
  for (int64_t y = 0; y < depth; ++y) {
    for (int64_t first_x = 0; first_x < width; first_x += tile) {
      for (int64_t z = 0; z < height; ++z) {
        for (int64_t x = first_x; x < std::min(first_x + tile, width); ++x)
          copy((x * depth + y) * height + z, (z * depth + y) * width + x);
      }
    }
  }
}

/// False if `To` cannot hold them all.
template <class To, class From>
bool convert_values(const NpyFile& npy, NumberArray::Type type, NumberArray& array) {
  const std::byte* const values = npy.values.data();
  const size_t count = npy.values.size() / sizeof(From);
  if constexpr (!std::is_same_v<To, From> && !std::is_same_v<To, double>) {
    for (size_t at = 0; at < count; ++at) {
      if (!fits_exactly<To>(load<From>(values + at * sizeof(From)))) return false;
    }
  }
  array.type = type;
  const auto copy = [values, out = array.values.extend(count * sizeof(To))](size_t to, size_t from) {
    const auto value = load<From>(values + from * sizeof(From));
    store(out + to * sizeof(To),
          std::isnan(value) ? std::numeric_limits<To>::quiet_NaN() : static_cast<To>(value));
  };
  if (npy.is_fortran && count != 0) {
    for_each_transposed(npy.shape, copy);
  } else {
    for (size_t at = 0; at < count; ++at) copy(at, at);
  }
  return true;
}

template <class From>
NumberArray narrowest_array(const NpyFile& npy) {
  if constexpr (std::is_integral_v<From> && sizeof(From) == 8) {
    for (size_t at = 0; at < npy.values.size(); at += sizeof(From)) {
      if (const From value = load<From>(&npy.values[at]); std::abs(double(value)) >= 0x1p53)
        throw BadInput(fmt::format("it has {}, and whole numbers from 2^53 on would lose digits", value));
    }
  }
  using Type = NumberArray::Type;
  NumberArray array{.shape = npy.shape};
  if (!convert_values<uint8_t, From>(npy, Type::u8, array) &&
      !convert_values<uint16_t, From>(npy, Type::u16, array) &&
      !convert_values<float, From>(npy, Type::f32, array))
    convert_values<double, From>(npy, Type::f64, array);
  return array;
}

/// That of whole numbers ends at 2^53, and only the column's type tells whether it binds.
bool is_rounded_into_range(const std::string& cell, double number) {
  return std::abs(number) == 0x1p53 && std::abs(std::strtold(cell.c_str(), nullptr)) > 0x1p53L;
}

TextTable read_text_table(const std::filesystem::path& path, const CsvDialect& dialect) {
  CsvReader reader(path, open_text(path), dialect);
  TextTable table;
  std::ranges::remove_copy_if(reader.names(), std::back_inserter(table.names), is_index_column);
  if (table.names.empty()) reader.fail("the file must start with the names of its columns");
  reader.require_filled(reader.names().size() - 1);
  while (reader.next()) {
    // To pass over it would move every later row up.
    if (reader.follows_empty_row())
      reader.fail("the value above this one is empty; fill it in, or remove its line");
    for (size_t column = 0; const std::string& cell : reader.cells()) {
      if (is_index_column(reader.names()[column++])) continue;
      if (std::array<std::byte, sizeof(double)> number{};
          parse_scalar(cell, Scalar::f64, number.data()) &&
          !is_rounded_into_range(cell, load<double>(number.data()))) {
        append_scalar(table.cells, Scalar::f64, number.data());
      } else {
        table.cells += cell;
      }
      table.cells += '\0';
    }
  }
  return table;
}

}  // namespace

NumberArray parse_npy(ByteView file) {
  NpyFile npy = split_npy(file);
  Bytes plain;
  if (npy.is_big_endian || npy.type == "b1") {
    plain.append(npy.values);
    const size_t width = npy.type[1] - '0';
    for (size_t at = 0; at < plain.size(); at += width) std::reverse(&plain[at], &plain[at] + width);
    npy.values = plain;
  }
  if (npy.type == "b1") {  // NumPy takes any byte but 0 for True.
    for (std::byte& flag : plain) flag = std::min(flag, std::byte{1});
  }
  static const std::map<std::string, NumberArray (*)(const NpyFile&)> readers = {
      {"b1", narrowest_array<uint8_t>},  {"u1", narrowest_array<uint8_t>},  {"u2", narrowest_array<uint16_t>},
      {"u4", narrowest_array<uint32_t>}, {"u8", narrowest_array<uint64_t>}, {"i1", narrowest_array<int8_t>},
      {"i2", narrowest_array<int16_t>},  {"i4", narrowest_array<int32_t>},  {"i8", narrowest_array<int64_t>},
      {"f4", narrowest_array<float>},    {"f8", narrowest_array<double>}};
  return readers.at(npy.type)(npy);
}

NumberArray as_if_read(const NumberArray& array) {
  const NpyFile npy{.shape = array.shape, .values = array.values};
  return array.type == NumberArray::Type::f32 ? narrowest_array<float>(npy) : narrowest_array<double>(npy);
}

DatasetContents read_dataset(const std::filesystem::path& path, const CsvDialect& dialect) {
  if (!boost::iends_with(path.native(), ".npy")) return read_text_table(path, dialect);
  const Bytes file = read_file(path);
  try {
    return parse_npy(file);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace halo
