// The options that choose a model and its parameters.
#pragma once

#include "cli/commands/commands.hpp"
#include "scenario/model_options.hpp"

namespace halo::cli {

void add_options(CLI::App& command, ModelOptions& options);

/// With it, the command builds with the usual compiler, whichever has built the run's model.
void add_other_compiler_flag(CLI::App& command, bool& is_given);

}  // namespace halo::cli
