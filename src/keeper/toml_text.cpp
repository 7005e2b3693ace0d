#include "keeper/toml_text.hpp"

#include <algorithm>

namespace halo {
namespace {

constexpr int most_parts = 32;

/// The place of the quote that ends the string which opens at `at`, or the text's size.
size_t end_of_string(std::string_view text, size_t at) {
  const char quote = text[at];
  const std::string three(3, quote);
  const bool is_long = text.substr(at).starts_with(three);
  for (at += is_long ? 3 : 1; at < text.size(); ++at) {
    if (quote == '"' && text[at] == '\\') {
      ++at;
    } else if (is_long && text.substr(at).starts_with(three)) {
      return std::min(text.find_first_not_of(quote, at), text.size()) - 1;
    } else if (!is_long && text[at] == quote) {
      return at;
    }
  }
  return text.size();
}

}  // namespace

toml::table parse_toml(std::string_view text) {
  int parts = 1;
  for (size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (letter == '"' || letter == '\'') at = end_of_string(text, at);
    if (letter == '#') at = std::min(text.find('\n', at), text.size()) - 1;
    if (letter == '=' || letter == ',' || letter == '\n') parts = 1;
    if (letter == '.' && ++parts > most_parts) {
      const auto line = static_cast<toml::source_index>(1 + std::ranges::count(text.substr(0, at), '\n'));
      throw toml::parse_error("a key has too many parts", toml::source_position{line, 1});
    }
  }
  return toml::parse(text);
}

}  // namespace halo
