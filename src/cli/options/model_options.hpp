// The options that choose a model and its parameters.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "cli/reporter.hpp"
#include "model/compile.hpp"

namespace CLI {
class App;
}

namespace halo::cli {

struct ModelOptions {
  std::string model;
  std::vector<std::string> assignments;
  std::string config;

  void add_to(CLI::App& command);

  /// Compiles the model if need be, and shows the compiler's warnings. Throws BadInput.
  BuiltModel build(Reporter& reporter, const std::string& compiler = usual_compiler()) const;

  /// Those of --config, overridden by those of --set. Throws BadInput.
  Settings settings() const;
};

}  // namespace halo::cli
