// What one schedule has to tell: whether a promise was broken, and which paths it reached.
#pragma once

#include <spdlog/spdlog.h>

#include <map>
#include <string>

namespace halo::simulation {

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
