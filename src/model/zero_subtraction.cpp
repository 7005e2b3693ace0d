#include "model/zero_subtraction.hpp"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "base/error.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

/// For each function that subtracts from the constant 0.0 after the front end has folded it, how often it
/// does.
std::map<std::string, size_t> subtractions_from_zero(const std::string& gcc, const std::string& flags,
                                                     const std::filesystem::path& text) {
  std::istringstream dump(run_compiler(
      gcc, fmt::format("{} -O1 -w -fsyntax-only -fdump-tree-original=stdout {}", flags, for_shell(text))));
  constexpr std::string_view heading = ";; Function ", subtraction = "0.0 - ";
  std::map<std::string, size_t> counts;
  std::string function;
  for (std::string line; std::getline(dump, line);) {
    if (line.starts_with(heading)) function = line.substr(heading.size(), line.rfind(" (") - heading.size());
    for (size_t at = 0; (at = line.find(subtraction, at)) != std::string::npos; at += subtraction.size()) {
      if (at == 0 || line[at - 1] != '-') ++counts[function];
    }
  }
  return counts;
}

}  // namespace

void refuse_folded_zero_subtraction(const std::string& gcc, const std::filesystem::path& text) {
  const auto written = subtractions_from_zero(gcc, "-frounding-math", text);
  if (written.empty()) return;
  auto kept = subtractions_from_zero(gcc, "", text);
  for (const auto& [function, count] : written) {
    if (kept[function] >= count) continue;
    throw BadInput(fmt::format(
        "it subtracts an integer or an absolute value from a constant zero, for which g++ gives -0 and other "
        "compilers give 0, in {}:\n  instead of 0.0 - n, use -n, or put n in a double variable first",
        function));
  }
}

}  // namespace halo
