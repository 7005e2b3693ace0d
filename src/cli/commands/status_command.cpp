// halo status: the runs and nodes of a cluster, or what a run's folder or an archive holds.
#include <fmt/format.h>

#include <algorithm>
#include <climits>

#include "access/cluster_connection.hpp"
#include "access/opened_run.hpp"
#include "access/run_folder.hpp"
#include "base/utf8.hpp"
#include "branch/ancestry.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/shown_status.hpp"
#include "cluster/owners.hpp"
#include "migrate/released_ancestry.hpp"
#include "model/description.hpp"
#include "output/archive.hpp"

namespace halo::cli {
namespace {

constexpr double mebibyte = 1 << 20;

struct StatusOptions {
  ClusterOptions cluster;
  bool json = false;
};

std::string in_words(std::string name) {
  std::ranges::transform(name, name.begin(),
                         [](char letter) { return letter == '_' ? ' ' : std::tolower(letter); });
  return name;
}

void print_run(const RunStatus& run) {
  const RunDefinition& definition = run.definition();
  const std::string phase = in_words(RunPhase_Name(run.phase()).substr(std::size("RUN")));
  fmt::print("Run {}: {}, seed {}, {} at step {} of {}\n", run.run(),
             printable(definition.model_name(), NAME_MAX), definition.seed(), phase,
             std::max(run.step(), run.saved_step()), definition.steps());
  if (const std::string whose = name_and_owner(definition); !whose.empty()) fmt::print("  {}\n", whose);
  if (definition.has_ancestry()) fmt::print("{}", ancestry_text(definition.ancestry(), "  "));
  fmt::print("{}", upgrades_text(definition, "  "));
  if (!run.reason().empty()) fmt::print("  because {}\n", run.reason());
  if (!run.warning().empty()) fmt::print("  warning: {}\n", run.warning());
  if (!run.has_saved_step()) return fmt::print("  no step is saved yet\n");
  fmt::print("  last saved step {}: {} agents, digest {}\n", run.saved_step(), run.agents(), run.digest());
  fmt::print("  kept steps: {}\n", fmt::join(run.kept_steps(), ", "));
  if (run.copies() != 0) fmt::print("  {}\n", copies_text(run.copies(), run.machines(), run.storage()));
}

void print_nodes(const ClusterStatus& cluster) {
  constexpr auto row = "{:<22} {:<14} {:<10} {:>8} {:>11} {:>11} {:>11} {:>11}\n";
  fmt::print("Nodes: {}, coordinated by {}\n", cluster.nodes_size(), cluster.coordinator());
  fmt::print(row, "node", "machine", "state", "step", "agents", "memory MiB", "compute ms", "waiting ms");
  const auto rounded = [](double value) { return fmt::format("{:.1f}", value); };
  for (const NodeStatus& node : cluster.nodes()) {
    fmt::print(row, node.name(), node.machine(), in_words(NodeStatus::State_Name(node.state())), node.step(),
               node.agents(), rounded(static_cast<double>(node.memory_bytes()) / mebibyte),
               rounded(1e3 * node.recent_step().compute()), rounded(1e3 * node.recent_step().waiting()));
    if (node.state() == NodeStatus::SET_ASIDE) fmt::print("  because {}\n", node.reason());
  }
}

ClusterStatus find_status(ClusterOptions options) {
  if (is_archive(options.cluster)) {
    ClusterStatus archived;
    *archived.add_runs() = status_of_archive(OpenedRun({.place = options}).saved()->metadata());
    return archived;
  }
  options.timeout_s = options.patience().count();  // Whoever asks this wants to know why it waits.
  try {
    EventPrinter printer(false);
    ClusterStatus status;
    ask_whichever_cluster(options, printer, [&](ClusterConnection& connection) {
      status = connection.ask<ClusterStatus>(&Client::status);
    });
    return status;
  } catch (const RunAtRest&) {
    ClusterStatus at_rest;
    *at_rest.add_runs() = RunFolder::existing(options.cluster).status_at_rest();
    return at_rest;
  }
}

/// A cluster is not made to read the description of each run.
void show_ancestry(const ClusterOptions& place, RunDefinition& run) {
  if (run.import_hash().empty()) return;
  stored::Description description;
  if (migrate::may_describe_its_root(run) && std::filesystem::is_directory(place.cluster)) {
    try {
      description = description_of_run(OpenedRun({.place = place}).saved()->stored_model());
    } catch (const std::runtime_error&) {  // The rest of the status is still of use.
      description.Clear();
    }
  }
  Ancestry whole = whole_ancestry(run, description);
  *run.mutable_ancestry() = std::move(whole);
}

void print_status(const StatusOptions& options) {
  ClusterStatus cluster = find_status(options.cluster);
  if (!is_archive(options.cluster.cluster)) std::ranges::for_each(*cluster.mutable_runs(), list_first_state);
  for (RunStatus& run : *cluster.mutable_runs()) show_ancestry(options.cluster, *run.mutable_definition());
  if (options.json) return fmt::print("{}\n", json_of(cluster));
  if (cluster.runs().empty()) fmt::print("There is no run yet.\n");
  std::ranges::for_each(cluster.runs(), print_run);
  if (!cluster.nodes().empty()) print_nodes(cluster);
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto [command, options] = add_command(app, "status", "Show the runs and the nodes",
                                        "halo status --cluster cluster.toml", print_status);
  add_options(command, options.cluster, /*positional=*/true);
  add_json_flag(command, options.json);
}

}  // namespace halo::cli
