#include "report/reported_build.hpp"

#include <fmt/format.h>

namespace halo {

BuiltModel build_and_report(const std::string& model, EventPrinter& printer, const std::string& compiler) {
  std::optional<CompileTimer> timer;
  if (is_source(model)) timer.emplace();
  BuiltModel built = resolve_model(model, compiler);
  if (const size_t last = built.warnings.find_last_not_of('\n'); last != std::string::npos) {
    printer.warning(fmt::format("{} says of {}:\n{}", compiler, model, built.warnings.substr(0, last + 1)));
  }
  return built;
}

}  // namespace halo
