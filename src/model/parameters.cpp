#include "model/parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/utf8.hpp"
#include "model/dataset.hpp"

namespace halo {
namespace {

using detail::Parameter;
using Type = Parameter::Type;

/// As a setting, it leaves a table or an image as the model has it.
constexpr const char* default_dataset = "default";

bool takes_dataset(const Parameter& parameter) {
  return parameter.type == Type::table || parameter.type == Type::image;
}

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), size_t{0});
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t i = 0; i < b.size(); ++i) {
      const size_t replaced = diagonal + (letter == b[i] ? 0 : 1);
      diagonal = row[i + 1];
      row[i + 1] = std::min({replaced, row[i] + 1, diagonal + 1});
    }
  }
  return row.back();
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return number;
}

/// By name or, as in an import, by value. pandas keeps only the values of an IntEnum's members.
std::optional<double> parse_choice(const std::vector<std::string>& choices, std::string_view text) {
  if (const std::optional<size_t> place = place_among(choices, text)) return static_cast<double>(*place);
  const auto is_number = [](const std::string& name) {
    return std::isfinite(parse_number(name).value_or(NAN));
  };
  const double value = std::ranges::any_of(choices, is_number) ? -1 : parse_number(text).value_or(-1);
  const bool is_place =
      value >= 0 && value < static_cast<double>(choices.size()) && value == std::floor(value);
  return is_place ? std::optional(std::abs(value)) : std::nullopt;
}

std::optional<double> parse_value(const Parameter& parameter, std::string_view text) {
  if (parameter.type == Type::flag) {
    const std::string word = boost::to_lower_copy(std::string(text));
    if (word == "true" || word == "on" || word == "1") return 1;
    if (word == "false" || word == "off" || word == "0") return 0;
    return std::nullopt;
  }
  if (parameter.type == Type::choice) return parse_choice(parameter.choices, text);
  const std::optional<double> number = parse_number(text);
  if (!number || !(*number >= parameter.range.lowest && *number <= parameter.range.highest)) return {};
  if (parameter.type == Type::integer && *number != std::floor(*number)) return std::nullopt;
  // The range of a 64-bit parameter ends at 2^53, and the next number is rounded to that.
  if (parameter.type == Type::integer && std::abs(std::strtold(std::string(text).c_str(), nullptr)) > 0x1p53L)
    return std::nullopt;
  return number;
}

std::vector<std::string> names_of(const std::vector<Parameter>& parameters) {
  std::vector<std::string> names(parameters.size());
  std::ranges::transform(parameters, names.begin(), &Parameter::name);
  return names;
}

[[noreturn]] void refuse_key(const std::string& key, const std::vector<Parameter>& parameters) {
  if (parameters.empty())
    throw UnknownParameter(fmt::format("unknown parameter '{}': the model has none", key), key);
  const std::vector<std::string> names = names_of(parameters);
  const std::string near = nearest_name(key, names);
  throw UnknownParameter(
      fmt::format("unknown parameter '{}'{} The model has: {}", key,
                  near.empty() ? "." : fmt::format("; did you mean '{}'?", near), fmt::join(names, ", ")),
      key);
}

/// The message of what this and the next four throw lacks its first word, "parameter" or "column".
void assign_text(Parameter& parameter, std::string_view text) {
  const std::optional<double> value = parse_value(parameter, text);
  if (!value) {
    throw BadInput(
        fmt::format("'{}' must be {}, not '{}'", parameter.name, allowed_text(parameter), printable(text)));
  }
  parameter.value = parameter.as_read != nullptr ? parameter.as_read(*value) : *value;
  parameter.assign(*value);
}

/// `cell` gives the text for each of the table's columns.
void add_table_row(Parameter& table, int64_t row, const auto& cell) {
  try {
    for (size_t column = 0; column < table.columns.size(); ++column)
      assign_text(table.columns[column], cell(column));
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("'{}', row {}: column {}", table.name, row + 1, error.what()));
  }
  table.add_row();
}

/// A table holds each number in its shortest spelling, so a choice that looks like one is found by its value.
std::string_view spelt_as_choice(const Parameter& column, std::string_view cell) {
  const std::optional<double> number = column.type == Type::choice ? parse_number(cell) : std::nullopt;
  if (!number) return cell;
  const auto is_same = [&](const std::string& choice) { return parse_number(choice) == number; };
  if (std::ranges::count_if(column.choices, is_same) > 1) {
    throw BadInput(fmt::format("'{}' has several names that are the number {}; rename them in the model",
                               column.name, cell));
  }
  const auto choice = std::ranges::find_if(column.choices, is_same);
  return choice == column.choices.end() ? cell : std::string_view(*choice);
}

void assign_rows(Parameter& table, const TextTable& given) {
  const std::vector<std::string> declared = names_of(table.columns);
  std::vector<size_t> places;
  for (const Parameter& column : table.columns) {
    const std::optional<size_t> place = place_among(given.names, column.name);
    if (!place ||
        (given.names[*place] != column.name && place_among(declared, given.names[*place]) != places.size())) {
      const std::string names = fmt::to_string(fmt::join(given.names, ", "));
      throw BadInput(fmt::format("'{}' needs one column '{}', but the table's first line has: {}", table.name,
                                 column.name, printable(names, 1000)));
    }
    places.push_back(*place);
  }
  std::vector<std::string_view> cells(given.names.size());
  int64_t row = 0;
  for (std::string_view rest = given.cells; !rest.empty();) {
    for (std::string_view& cell : cells) {
      cell = rest.substr(0, rest.find('\0'));
      rest.remove_prefix(cell.size() + 1);
    }
    add_table_row(table, row++, [&](size_t column) {
      return spelt_as_choice(table.columns[column], cells[places[column]]);
    });
  }
}

void assign_rows(Parameter& table, const NumberArray& given) {
  const int64_t columns = std::ssize(table.columns);
  if (given.shape[0] != 0 && (given.shape[1] != columns || given.shape[2] != 1)) {
    throw BadInput(fmt::format("'{}' needs an array of the shape (rows, {}), with {} in this order",
                               table.name, columns, fmt::join(names_of(table.columns), ", ")));
  }
  const detail::ImageData numbers = given.as_image();
  for (int64_t row = 0; row < given.shape[0]; ++row) {
    add_table_row(table, row, [&](size_t column) {
      return fmt::to_string(Image(&numbers).voxel(row, static_cast<int64_t>(column)));
    });
  }
}

void assign_dataset(Parameter& parameter, const std::string& name, const Datasets& datasets,
                    BoundDatasets& bound) {
  if (name == default_dataset) return;
  const auto stored = datasets.find(name);
  if (stored == datasets.end())
    throw BadInput(fmt::format("'{}' must be {}; not '{}'", parameter.name, allowed_text(parameter), name));
  DatasetContents contents = unpack_dataset(name, *stored->second);
  if (parameter.type == Type::table) {
    parameter.clear_rows();
    std::visit([&](const auto& given) { assign_rows(parameter, given); }, contents);
  } else if (auto* array = std::get_if<NumberArray>(&contents); array && parameter.type == Type::image) {
    if (array->values.empty()) throw BadInput(fmt::format("'{}' is given no voxels", parameter.name));
    const auto owner = std::make_shared<std::pair<NumberArray, detail::ImageData>>();
    owner->first = std::move(*array);
    owner->second = owner->first.as_image();
    *parameter.image = Image(&owner->second);
    bound.images[parameter.name] = {owner, &owner->second};
  } else {
    throw BadInput(fmt::format("'{}' must be {}, not {}", parameter.name, allowed_text(parameter),
                               array != nullptr ? "an array" : "a table"));
  }
  parameter.dataset = name;
  bound.datasets.insert(*stored);
}

}  // namespace

void BoundDatasets::place_images(const World& world) const {
  for (const auto& [name, image] : images) {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (world.size[axis] == 0 && image->voxels[axis] != 1) {
        throw BadInput(
            fmt::format("the image '{}' has {} voxels along {}, where the world is flat; index it [x, y, z]",
                        name, image->voxels[axis], "xyz"[axis]));
      }
      image->periodic[axis] = world.walls[axis] == Wall::periodic;
    }
    image->world_size = world.size;
    image->knows_world = true;
  }
}

BoundDatasets apply_settings(const Settings& settings, std::vector<Parameter>& parameters,
                             const Datasets& datasets) {
  BoundDatasets bound;
  for (const auto& [key, text] : settings) {
    const auto parameter = std::ranges::find(parameters, key, &Parameter::name);
    if (parameter == parameters.end()) refuse_key(key, parameters);
    try {
      if (takes_dataset(*parameter) || datasets.contains(text)) {
        assign_dataset(*parameter, text, datasets, bound);
      } else {
        assign_text(*parameter, text);
      }
    } catch (const BadInput& error) {
      throw BadInput(fmt::format("parameter {}", error.what()));
    }
  }
  return bound;
}

std::string value_text(const Parameter& parameter) {
  if (takes_dataset(parameter)) return parameter.dataset.empty() ? default_dataset : parameter.dataset;
  const double value = parameter.value;
  if (parameter.type == Type::flag) return value != 0 ? "true" : "false";
  if (parameter.type == Type::choice && value >= 0 && value < static_cast<double>(parameter.choices.size())) {
    return parameter.choices[static_cast<size_t>(value)];
  }
  return fmt::format("{}", value);
}

namespace {

/// To copy one of the model's own functions would write to its memory, which is read-only by now.
Parameter listener_for(const Parameter& own, const std::function<void(double)>& hear) {
  Parameter listener{
      .name = own.name, .type = own.type, .range = own.range, .choices = own.choices, .assign = hear};
  listener.clear_rows = listener.add_row = [] {};
  for (const Parameter& column : own.columns) listener.columns.push_back(listener_for(column, hear));
  return listener;
}

void decode(const Parameter& parameter, const std::string& text, const Datasets& datasets,
            const std::function<void(double)>& hear) {
  std::vector listener{listener_for(parameter, hear)};
  Image image;
  listener[0].image = &image;
  const BoundDatasets bound = apply_settings({{parameter.name, text}}, listener, datasets);
  if (parameter.type != Type::image) return;
  const Image::Index voxels = image.voxels();
  for (const int64_t count : voxels) hear(static_cast<double>(count));
  for (int64_t at = 0; at < voxels[0] * voxels[1] * voxels[2]; ++at)
    hear(image.voxel(at / voxels[2] / voxels[1], at / voxels[2] % voxels[1], at % voxels[2]));
}

}  // namespace

std::optional<uint64_t> checksum_of_rows(const Parameter& table, const Datasets& datasets) {
  if (table.type != Type::table || !datasets.contains(table.dataset)) return std::nullopt;
  uint64_t sum = 0;
  decode(table, table.dataset, datasets, [&sum](double value) {
    const std::array both{sum, std::bit_cast<uint64_t>(value)};
    sum = checksum(std::as_bytes(std::span(both)));
  });
  return sum;
}

std::vector<double> numbers_of(const Parameter& parameter, const std::string& text,
                               const Datasets& datasets) {
  std::vector<double> numbers;
  decode(parameter, text, datasets, [&numbers](double value) { numbers.push_back(value); });
  return numbers;
}

std::string allowed_text(const Parameter& parameter) {
  if (parameter.type == Type::image) return "an image, as @FILE.npy";
  if (parameter.type == Type::table)
    return fmt::format("a table, as @FILE.csv, with {}", fmt::join(names_of(parameter.columns), ", "));
  if (parameter.type == Type::flag) return "true or false";
  if (parameter.type == Type::choice) return fmt::format("one of {}", fmt::join(parameter.choices, ", "));
  const char* noun = parameter.type == Type::integer ? "a whole number" : "a number";
  const auto [lowest, highest] = parameter.range;
  if (highest != Range{}.highest) return fmt::format("{} from {} to {}", noun, lowest, highest);
  return lowest == Range{}.lowest ? noun : fmt::format("{} of at least {}", noun, lowest);
}

std::optional<size_t> place_among(const std::vector<std::string>& words, std::string_view word) {
  if (std::ranges::count(words, word) == 1) return std::ranges::find(words, word) - words.begin();
  const auto is_alike = [&](const std::string& other) { return boost::iequals(other, word); };
  if (std::ranges::count_if(words, is_alike) != 1) return std::nullopt;
  return std::ranges::find_if(words, is_alike) - words.begin();
}

std::string nearest_name(std::string_view word, const std::vector<std::string>& known) {
  std::string nearest;
  size_t least = std::max<size_t>(2, word.size() / 3) + 1;
  for (const std::string& name : known) {
    const size_t distance = edit_distance(word, name);
    if (distance >= least) continue;
    least = distance;
    nearest = name;
  }
  return nearest;
}

}  // namespace halo
