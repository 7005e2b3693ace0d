#include "model/parameters.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/error.hpp"

namespace halo {
namespace {

using detail::Parameter;
using Type = Parameter::Type;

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

std::optional<double> parse_value(const Parameter& parameter, const std::string& text) {
  if (parameter.type == Type::flag) {
    if (text == "true" || text == "on" || text == "1") return 1;
    if (text == "false" || text == "off" || text == "0") return 0;
    return std::nullopt;
  }
  if (parameter.type == Type::choice) {
    const auto found = std::ranges::find(parameter.choices, text);
    if (found == parameter.choices.end()) return std::nullopt;
    return static_cast<double>(found - parameter.choices.begin());
  }
  const std::optional<double> number = parse_number(text);
  if (!number || !(*number >= parameter.range.lowest && *number <= parameter.range.highest)) return {};
  if (parameter.type == Type::integer && *number != std::floor(*number)) return std::nullopt;
  return number;
}

[[noreturn]] void refuse_key(const std::string& key, const std::vector<Parameter>& parameters) {
  if (parameters.empty()) throw BadInput(fmt::format("unknown parameter '{}': the model has none", key));
  std::vector<std::string> names(parameters.size());
  std::ranges::transform(parameters, names.begin(), &Parameter::name);
  const std::string near = nearest_name(key, names);
  throw BadInput(fmt::format("unknown parameter '{}'{} The model has: {}", key,
                             near.empty() ? "." : fmt::format("; did you mean '{}'?", near),
                             fmt::join(names, ", ")));
}

}  // namespace

void apply_settings(const Settings& settings, std::vector<Parameter>& parameters) {
  for (const auto& [key, text] : settings) {
    const auto parameter = std::ranges::find(parameters, key, &Parameter::name);
    if (parameter == parameters.end()) refuse_key(key, parameters);
    const std::optional<double> value = parse_value(*parameter, text);
    if (!value) {
      throw BadInput(fmt::format("parameter '{}' must be {}, not '{}'", key, allowed_text(*parameter), text));
    }
    parameter->value = *value;
    parameter->assign(*value);
  }
}

std::string value_text(const Parameter& parameter) {
  const double value = parameter.value;
  if (parameter.type == Type::flag) return value != 0 ? "true" : "false";
  if (parameter.type == Type::choice && value >= 0 && value < static_cast<double>(parameter.choices.size())) {
    return parameter.choices[static_cast<size_t>(value)];
  }
  return fmt::format("{}", value);
}

std::string allowed_text(const Parameter& parameter) {
  if (parameter.type == Type::flag) return "true or false";
  if (parameter.type == Type::choice) return fmt::format("one of {}", fmt::join(parameter.choices, ", "));
  const char* noun = parameter.type == Type::integer ? "a whole number" : "a number";
  const auto [lowest, highest] = parameter.range;
  if (highest != Range{}.highest) return fmt::format("{} from {} to {}", noun, lowest, highest);
  return lowest == Range{}.lowest ? noun : fmt::format("{} of at least {}", noun, lowest);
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
