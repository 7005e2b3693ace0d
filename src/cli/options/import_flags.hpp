// The options that fit a file of agents to the model.
#pragma once

#include "output/import/import_options.hpp"

namespace CLI {
class App;
}

namespace halo::cli {

/// `command` must have --import. ModelOptions has the options of the dialect, since tables share them.
void add_import_flags(CLI::App& command, ImportOptions& options);

}  // namespace halo::cli
