#include "output/tables/csv_text.hpp"

namespace halo {

std::string defused(std::string_view name) {
  const auto is_among = [](char letter, std::string_view letters) {
    return letters.find(letter) != std::string_view::npos;
  };
  std::string text;
  bool may_start_cell = true;
  for (const char letter : name) {
    if (may_start_cell && is_among(letter, "=+-@'")) text += '\'';
    text += letter;
    may_start_cell = is_among(letter, ";\t\r\n") || (may_start_cell && is_among(letter, " \""));
  }
  return text;
}

std::string csv_cell(std::string_view name) {
  std::string text = defused(name);
  const bool has_outer_space = text.starts_with(' ') || text.ends_with(' ');
  if (text.find_first_of(",\"\t\r\n") == std::string::npos && !has_outer_space) return text;
  std::string quoted(1, '"');
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

}  // namespace halo
