// The options that choose a model and its parameters.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "cli/event_printer.hpp"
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
  BuiltModel build(EventPrinter& printer, const std::string& compiler = usual_compiler()) const;

  /// Those of --config, overridden by those of --set. Throws BadInput.
  Settings settings() const;
};

/// Loads the plug-in's plain build. If it has none, warns, and loads the plug-in itself.
ModelPtr load_for_reference(ByteView plugin, const Settings& settings, EventPrinter& printer);

}  // namespace halo::cli
