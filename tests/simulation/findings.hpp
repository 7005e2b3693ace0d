// What one schedule has to tell: whether a promise was broken, and which paths it reached.
#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <sstream>
#include <string>

namespace halo::simulation {

/// The text without its names and numbers, so that messages from one place in the code count as one.
inline std::string pattern_of(std::string_view text) {
  constexpr size_t longest = 100;
  std::string pattern;
  std::istringstream words{std::string(text)};
  for (std::string word; words >> word;) {
    const bool has_digit = word.find_first_of("0123456789") != std::string::npos;
    if (!has_digit || !pattern.ends_with("# ")) pattern += (has_digit ? "#" : word) + ' ';
  }
  return pattern.substr(0, std::min(pattern.size() - 1, longest));
}

struct Findings {
  /// Only the first is kept: the rest usually follow from it.
  template <class... Arguments>
  void expect(bool holds, fmt::format_string<Arguments...> text, Arguments&&... arguments) {
    if (holds || !violation.empty()) return;
    violation = fmt::format(text, std::forward<Arguments>(arguments)...);
  }

  void count(const std::string& path) { ++paths[path]; }

  std::string violation;
  std::map<std::string, uint64_t> paths;
  uint64_t trace = 0;
};

}  // namespace halo::simulation
