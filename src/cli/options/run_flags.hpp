// The options that define a run.
#pragma once

#include "cli/commands/commands.hpp"
#include "scenario/run_options.hpp"

namespace halo::cli {

void add_options(CLI::App& command, ScenarioOptions& options);
void add_options(CLI::App& command, EngineOptions& options);

}  // namespace halo::cli
