// The names of an enum's values, read from the signature that the compiler gives to a template of them.
// They only label results. See journal/units-and-names.md.
#pragma once

#include <cstddef>
#include <limits>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

namespace halo::detail {

/// Only the values from 0 to below this have names.
inline constexpr size_t named_values = 256;

/// Ends like "values = {Fate::alive, Fate::dead, (Fate)2}]", or "values = <Fate::alive, Fate::dead, 2>]".
template <class Enum, Enum... values>
const char* signature_with() {
  return __PRETTY_FUNCTION__;
}

/// By value, up to the last that has a name. Nothing unless the signature lists `count` values.
[[gnu::cold, gnu::noinline]] inline std::vector<std::string> names_in_signature(std::string_view signature,
                                                                                size_t count) {
  constexpr std::string_view opening = "values = ";
  size_t at = signature.find(opening) + opening.size();
  std::vector<std::string> names;
  for (size_t start = ++at, depth = 1; at < signature.size() && depth > 0; ++at) {
    const char letter = signature[at];
    depth += letter == '<' || letter == '(' || letter == '{';
    depth -= letter == '>' || letter == ')' || letter == '}';
    if (depth == 0 || (depth == 1 && letter == ',')) {
      const bool is_name = static_cast<unsigned char>(signature[start]) >= 'A';
      names.emplace_back(signature.substr(start, is_name ? at - start : 0));
    }
    if (letter == ':' || letter == ' ' || letter == ')') start = at + 1;
  }
  if (names.size() != count) names.clear();
  while (!names.empty() && names.back().empty()) names.pop_back();
  return names;
}

/// By value, up to the last that has a name. The others' are empty.
template <class Enum>
std::vector<std::string> names_of_enum() {
  using Number = std::underlying_type_t<Enum>;
  constexpr auto most = static_cast<size_t>(std::numeric_limits<Number>::max());
  constexpr size_t count = most < named_values ? most + 1 : named_values;
  // A static_cast is no constant beyond the range of an enum that has no fixed type.
  const auto signature = []<size_t... values>(std::index_sequence<values...>) {
    return signature_with<Enum, __builtin_bit_cast(Enum, static_cast<Number>(values))...>();
  };
  return names_in_signature(signature(std::make_index_sequence<count>()), count);
}

}  // namespace halo::detail
