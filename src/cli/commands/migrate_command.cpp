// halo migrate: converts what an earlier release has stored, so that it is read without that release's code.
#include <fmt/format.h>

#include "base/presence.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/options/model_flags.hpp"
#include "migrate/folders.hpp"
#include "output/archive.hpp"
#include "output/stamp.hpp"
#include "scenario/model_options.hpp"
#include "upgrade/migration.hpp"

namespace halo::cli {
namespace {

namespace fs = std::filesystem;

struct MigrateOptions {
  SourceOptions source;
  Renewal renewal;
};

enum class Holding : uint8_t { nothing, archive, run, node };

Holding holding_of(const fs::path& folder) {
  std::error_code not_there;
  if (!fs::is_directory(folder, not_there)) return Holding::nothing;
  refuse_later_format(folder);  // a later release may lay out its folders in any way
  if (is_archive(folder)) return Holding::archive;
  if (RunFolder::holds_run(folder) || is_there(folder / "nodes" / "0")) return Holding::run;
  return migrate::is_data_folder(folder) ? Holding::node : Holding::nothing;
}

void migrate_folder(const fs::path& folder, Holding holding, const Renewal& renewal, EventPrinter& printer) {
  bool was_stamped = has_present_stamp(folder);
  if (holding == Holding::node && !renewal.model.empty()) {
    throw BadInput(
        "a node's folder takes no MODEL: once the cluster runs, use `halo migrate CLUSTER_FILE MODEL --run "
        "N`");
  }
  const FolderLock lock(folder);
  if (holding == Holding::archive) migrate_archive(lock, folder, renewal, printer);
  if (holding == Holding::node) migrate::migrate_data_folder(lock.pinned());
  if (holding == Holding::run) {
    const RunFolder run = RunFolder::existing(folder);
    for (const fs::path& node : run.data_folders()) {
      if (FolderLock::is_held(node))
        throw BadInput(fmt::format("{} is in use; stop its node", node.string()));
    }
    was_stamped = !run.needs_migration();
    migrate_run_folder(lock, run, renewal, printer);
  }
  fmt::print("{} {}\n", folder.string(),
             was_stamped && renewal.model.empty() ? "is up to date." : "has been migrated.");
}

/// Does all of `tasks` that it can, and then fails if any has.
void do_each(const std::vector<std::pair<std::string, std::function<void()>>>& tasks) {
  size_t failed = 0;
  bool all_bad_input = true;
  for (const auto& [name, task] : tasks) {
    try {
      task();
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "halo: {}: {}\n", name, error.what());
      all_bad_input &= dynamic_cast<const BadInput*>(&error) != nullptr;
      ++failed;
    }
  }
  if (failed == 0) return;
  const std::string text = fmt::format("{} of {} could not be migrated", failed, tasks.size());
  if (all_bad_input) throw BadInput(text);
  throw std::runtime_error(text);
}

void migrate_cluster(const MigrateOptions& options, EventPrinter& printer) {
  const auto migrate_run = [&](uint64_t run) {
    const ClusterMigration done =
        migrate_run_on_cluster({options.source.place, run}, options.renewal, printer);
    fmt::print("Run {} {}\n", run,
               done == ClusterMigration::converted ? "has been migrated."
               : done == ClusterMigration::rebuilt ? "has had its model built again."
                                                   : "is up to date.");
  };
  if (options.source.run != 0) return migrate_run(options.source.run);
  if (!options.renewal.model.empty())
    throw BadInput("say with --run whose model that is; `halo status` lists the runs");
  const auto cluster = ClusterConnection(options.source.place, printer).ask<ClusterStatus>(&Client::status);
  std::vector<std::pair<std::string, std::function<void()>>> tasks;
  for (const RunStatus& run : cluster.runs())
    tasks.emplace_back(fmt::format("run {}", run.run()), [&] { migrate_run(run.run()); });
  do_each(tasks);
}

void migrate_path(const MigrateOptions& options) {
  EventPrinter printer(/*json=*/false);
  const fs::path path = options.source.place.cluster;
  std::error_code not_there;
  if (fs::is_regular_file(path, not_there)) return migrate_cluster(options, printer);
  if (options.source.run != 0) throw BadInput("--run is only for a cluster's file");
  if (const Holding holding = holding_of(path); holding != Holding::nothing)
    return migrate_folder(path, holding, options.renewal, printer);

  std::vector<std::pair<std::string, std::function<void()>>> tasks;
  for (const fs::path& inner : paths_in(path)) {
    const auto is_of_halo = [&] {
      try {
        return holding_of(inner) != Holding::nothing;
      } catch (const BadInput&) {
        return true;  // and its task says what is wrong
      }
    };
    if (fs::is_symlink(inner) || !is_of_halo()) continue;
    tasks.emplace_back(inner,
                       [&, inner] { migrate_folder(inner, holding_of(inner), options.renewal, printer); });
  }
  if (tasks.empty()) {
    throw BadInput(fmt::format(
        "{} is not a run's folder, an archive, a node's data folder or a cluster's file, and holds none",
        path.string()));
  }
  do_each(tasks);
}

}  // namespace

void add_migrate_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "migrate", "Convert what an earlier release has stored, for this and all later ones",
                  "halo migrate runs/a\n  halo migrate /projects/tissue/step5000 tissue.cpp", migrate_path);
  add_options(command, options.source);
  command.get_option("--cluster")
      ->description(
          "The folder of a run, an archive, a stopped node's data folder, a folder of those, or a running "
          "cluster's file");
  command.get_option("--run")->description("Only this one of a cluster's runs");
  add_other_compiler_flag(command, options.renewal.other_compiler);
  command.add_option("model,--model", options.renewal.model,
                     "The run's model, to be built again and stored with it");
}

}  // namespace halo::cli
