// The subcommands of halo. Each function adds some, with callbacks that do the work.
// A callback fails by throwing: BadInput gives exit code 2, and anything else 1.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>
#include <string>

#include "cluster/run.pb.h"

namespace halo::cli {

void add_run_command(CLI::App& app);
void add_resume_command(CLI::App& app);
void add_reference_command(CLI::App& app);
void add_observe_command(CLI::App& app);
void add_profile_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_oracle_command(CLI::App& app);
void add_model_commands(CLI::App& app);
void add_node_command(CLI::App& app);
void add_client_commands(CLI::App& app);
void add_reclaim_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_saved_step_commands(CLI::App& app);
void add_migrate_command(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_job_commands(CLI::App& app);
void add_serve_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_plan_command(CLI::App& app);

/// What `halo watch FOLDER --run RUN` does, but a run that is done with another end than that in `asked` is
/// an error.
void watch_folder(const std::filesystem::path& folder, uint64_t run, const RunDefinition& asked, bool json);

constexpr uint64_t most_threads = 4096;

/// Adds a subcommand whose help ends with `example`, and which calls `work` with its parsed options.
template <class Options>
std::pair<CLI::App&, Options&> add_command(CLI::App& parent, const std::string& name,
                                           const std::string& summary, const std::string& example,
                                           void (*work)(const Options&)) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = parent.add_subcommand(name, summary);
  command->footer("Example:\n  " + example)->callback([options, work] { work(*options); });
  return {*command, *options};
}

/// Accepts only decimal digits, and a value in this range.
CLI::Validator whole_number(uint64_t least, uint64_t most);

/// For `transform`. CLI11 by itself reads a double by way of long double, and so rounds it twice.
CLI::Validator nearest_double();

/// CLI11 by itself would take -1 for a very large number.
template <class Number>
CLI::Option* add_number(CLI::App& command, const std::string& name, Number& value, const std::string& help,
                        uint64_t least = 0, uint64_t most = UINT64_MAX) {
  return command.add_option(name, value, help)->transform(whole_number(least, most))->type_name("N");
}

/// Takes a size such as 512MiB or 4GB.
CLI::Option* add_bytes(CLI::App& command, const std::string& name, uint64_t& bytes, const std::string& help);

void add_json_flag(CLI::App& command, bool& json,
                   const std::string& help = "Print one JSON object a line, for programs to read");

}  // namespace halo::cli
