// `halo job`, `halo job-node` and `halo job-rescue`.

#include "batch/chain.hpp"
#include "batch/job_node.hpp"
#include "batch/job_rescue.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/run_flags.hpp"

namespace halo::cli {
namespace {

void add_node_resources(CLI::App& command, batch::NodeResources& options) {
  add_number(command, "--threads", options.threads, "Of each node (default: one for each core)", 1,
             most_threads);
  add_bytes(command, "--memory-limit", options.memory_limit_bytes,
            "Of each node (default: 90% of its machine's)");
}

void add_machines(CLI::App& command, batch::JobClusterOptions& options) {
  const std::string group = "The machines";
  command
      .add_option("--hosts", options.hosts,
                  "Start the nodes there, outside Slurm with mpirun (default: the job's)")
      ->type_name("HOST,HOST,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
  command
      .add_option("--interface", options.interface,
                  "The network to use, such as ib0 (default: that of their names)")
      ->envname("HALO_INTERFACE")
      ->type_name("NAME")
      ->group(group);
  add_number(command, "--port", options.port, "Of each node (default 7400)", 1, UINT16_MAX)
      ->envname("HALO_PORT")
      ->group(group);
  command.add_option("--scratch", options.scratch, "A folder on each one's own disk (default: $TMPDIR)")
      ->envname("HALO_SCRATCH")
      ->type_name("DIR")
      ->group(group);
  // Off, since a power cut takes what is confirmed in memory. It changes no speed. Turn it on where the
  // machines have no disks. See journal/what-fails-together.md.
  command
      .add_flag("--allow-memory", options.allows_memory,
                "Run even if neither that nor the job's folder is on a disk")
      ->envname("HALO_ALLOW_MEMORY")
      ->group(group);
  add_node_resources(command, options.resources);
}

void add_archive_times(CLI::App& command, batch::ArchiveTimes& options) {
  constexpr uint64_t most_seconds = 100'000'000;
  add_number(command, "--archive-every", options.period_s,
             "Seconds between periodic archives (default: 60, or nine times what one takes)", 1,
             most_seconds);
  add_number(
      command, "--archive-patience", options.patience_s,
      "Seconds for which a first or last archive is tried (default: 180, or as long as its steps took)", 1,
      most_seconds);
}

void add_job_node_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "job-node", "Start a job's node again, to fetch what the job could not archive",
                  "srun halo job-node /shared/tissue/job-7-0 --scratch /tmp", batch::be_task);
  command.add_option("folder", options.folder, "The job's own, with its cluster.toml")->required();
  command.add_option("--scratch", options.scratch, "Where the job's nodes had their data")->type_name("DIR");
  command.add_option("--machine", options.machine, "The job's name for this machine (default: Slurm's)");
  command.add_option("--show-address", options.interface)->group("");
  add_number(command, "--hand-in", options.first_handed_in, "")->group("");
  add_number(command, "--clear", options.last_cleared, "")->group("");
  add_node_resources(command, options.resources);
}

void add_job_rescue_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "job-rescue", "Archive every step that a job has left with its nodes",
                  "halo job-rescue /shared/tissue/job-7-0 --out /projects/rescued", batch::rescue_job);
  command.add_option("folder", options.folder, "The job's own, with its RESCUE.txt")->required();
  command
      .add_option("--out", options.out, "A new folder, for the last step. Others go to run-N/step-N in it")
      ->type_name("DIR")
      ->required();
}

}  // namespace

void add_job_commands(CLI::App& app) {
  auto [command, options] =
      add_command(app, "job", "Run a model on the machines of a batch job, and go on in the next",
                  "halo job /shared/tissue cortex --seed 1 --steps 20000 --set scale=500", batch::run_job);
  command.add_option("results", options.results, "A folder for the archives, which all the machines see")
      ->required();
  add_options(command, options.scenario);
  command.get_option("--steps")->required(false)->each(
      [&is_given = options.has_steps](const std::string&) { is_given = true; });
  add_archive_times(command, options.times);
  // Off, since a job that has no run of its own ends only when it is told to. It lets clients submit one run
  // after another; no time was measured. mpirun-cluster turns it on. See journal/batch-jobs.md.
  command.add_flag("--cluster-only", options.cluster_only,
                   "Keep a cluster up for clients, and archive their runs");
  add_number(
      command, "--timeout", options.timeout_s,
      "Seconds to wait for another job to leave the folder (default 120), and for each submission (60)", 1,
      1000000);
  command.add_option("--name", options.name, "The run's, for people");
  add_number(command, "--nodes", options.wait_for_nodes, "Wait for this many nodes before the first step", 1,
             1000000);
  // JobOptions of `halo submit` that change nothing here: a job always watches, and has no earlier run.
  command.add_flag("--watch,--forget-earlier")->group("");
  add_options(command, options.engine);
  add_machines(command, options.machines);
  add_json_flag(command, options.json);
  add_job_node_command(app);
  add_job_rescue_command(app);
}

}  // namespace halo::cli
