#include <spdlog/cfg/helpers.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "agents/model_life.hpp"
#include "agents/model_output.hpp"
#include "base/error.hpp"
#include "base/stack_size.hpp"
#include "cli/command_server.hpp"
#include "cli/commands/commands.hpp"
#include "host/private_files.hpp"
#include "migrate/schema_reader.hpp"
#include "model/parameters.hpp"
#include "output/export/part_writer.hpp"
#include "watchdog/crash_report.hpp"
#include "watchdog/load_trial.hpp"

namespace halo::cli {
namespace {

constexpr int exit_failed = 1;
constexpr int exit_bad_input = 2;

/// Standard output is kept for results.
void log_to_standard_error() {
  spdlog::set_default_logger(spdlog::stderr_color_mt("halo"));
  spdlog::set_pattern("%Y-%m-%d %T.%e %^%l%$: %v");
  if (const char* level = std::getenv("HALO_LOG")) spdlog::cfg::helpers::load_levels(level);
}

/// A node may hold a few connections to each of a thousand others.
void allow_many_open_files() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::string complaint_about_extra(const CLI::App& app) {
  const std::string word = app.remaining(/*recurse=*/true).at(0);
  const CLI::App* command = &app;
  std::string path = "halo";
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands()[0];
    path += " " + command->get_name();
  }
  std::vector<std::string> known;
  for (const CLI::App* inner : command->get_subcommands({})) known.push_back(inner->get_name());
  for (const CLI::Option* option : command->get_options()) known.push_back(option->get_name());
  const std::string near = nearest_name(word, known);
  const std::string hint = near.empty() ? "." : "; did you mean '" + near + "'?";
  return "'" + word + "' was not expected" + hint + " See `" + path + " --help`.";
}

int run_command(int count, char** arguments) {
  CLI::App app("One agent-based simulation on many machines, with the same bits on any number of them.",
               "halo");
  app.set_version_flag("--version", "halo " HALO_VERSION);
  app.require_subcommand(0, 1);
  add_run_command(app);
  add_resume_command(app);
  add_reference_command(app);
  add_observe_command(app);
  add_profile_command(app);
  add_model_commands(app);
  add_check_command(app);
  add_oracle_command(app);
  add_node_command(app);
  add_client_commands(app);
  add_reclaim_command(app);
  add_status_command(app);
  add_serve_command(app);
  add_cluster_commands(app);
  add_job_commands(app);
  add_plan_command(app);
  add_doctor_command(app);
  add_export_command(app);
  add_verify_command(app);
  add_saved_step_commands(app);
  add_migrate_command(app);
  app.footer("Example:\n  halo run epidemic --seed 1 --steps 1000 --dir runs/measles");
  try {
    if (count == 2 && arguments[1] == command_server_option) {
      const std::vector<std::string> words = serve_commands();
      app.parse(std::vector(words.rbegin(), words.rend()));
    } else {
      app.parse(count, arguments);
    }
  } catch (const CLI::ExtrasError&) {
    throw BadInput(complaint_about_extra(app));
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : exit_bad_input;
  }
  if (app.get_subcommands().empty()) throw BadInput("name a command.\n" + app.help());
  return 0;
}

int run_program(int count, char** arguments) {
  try {
    // The write then fails with an error. Unlike SIG_IGN, a handler is not passed on to the compiler.
    for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, [](int) {});
    create_only_private_files();
    log_to_standard_error();
    if (count > 1 && arguments[1] == trial_option) be_load_trial({arguments + 2, arguments + count});
    if (count > 1 && arguments[1] == part_writer_option) be_part_writer();
    if (count > 1 && arguments[1] == migrate::schema_reader_option)
      migrate::be_schema_reader({arguments + 2, arguments + count});
    capture_model_output();
    report_crashes_in_models();
    allow_many_open_files();
    return run_command(count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "halo: %s\n", error.what());
    return dynamic_cast<const BadInput*>(&error) != nullptr ? exit_bad_input : exit_failed;
  }
}

}  // namespace
}  // namespace halo::cli

int main(int count, char** arguments) {
  const int code = halo::run_with_equal_stacks([&] { return halo::cli::run_program(count, arguments); });
  // `exit` destroys the globals of the models that are still loaded.
  std::optional<halo::ModelTeardown> teardown;
  if (halo::ModelSetup::latest() != 0) teardown.emplace();
  std::exit(code);
}
