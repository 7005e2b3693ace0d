// The model and the parameters that a user has chosen, and the building and loading of that.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "model/compile.hpp"
#include "output/import/csv_reader.hpp"
#include "report/event_printer.hpp"

namespace halo {

struct ModelOptions {
  std::string model;
  std::vector<std::string> assignments;
  std::string config;
  CsvDialect dialect;  ///< of every CSV file that the command reads

  struct Given {
    Settings settings;
    Datasets datasets;
  };
  /// So that each file is read once, and all parts of a command see the same.
  mutable std::optional<Given> given;

  /// Compiles the model if need be, and shows the compiler's warnings. Throws BadInput.
  BuiltModel build(EventPrinter& printer, const std::string& compiler = usual_compiler()) const;

  /// Those of --config, overridden by those of --set. Each @FILE is read, and replaced by the name of its
  /// contents in `datasets`. Both throw BadInput.
  const Settings& settings() const;
  const Datasets& datasets() const;

  ModelPtr load(const BuiltModel& built) const;
};

/// Warns of each rule or term that is written for lanes, and cannot run on them.
void warn_if_off_lanes(const Model& model, EventPrinter& printer);

/// For a command that vouches for a run. Throws BadInput if the plug-in has no plain build.
ModelPtr load_plain_build(ByteView plugin, const Settings& settings, const Datasets& datasets = {});

/// The same, but if it has none, warns, and loads the plug-in itself.
ModelPtr load_for_reference(ByteView plugin, const Settings& settings, EventPrinter& printer,
                            const Datasets& datasets = {});

}  // namespace halo
