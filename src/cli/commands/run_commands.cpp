// halo run and halo resume: start a cluster on this machine, give it one run, and follow that to its end.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <thread>

#include "cli/commands/commands.hpp"
#include "cli/connection.hpp"
#include "cli/local/folder_lock.hpp"
#include "cli/local/local_cluster.hpp"
#include "cli/local/printed_lines.hpp"
#include "cli/local/private_files.hpp"
#include "cli/migration.hpp"
#include "cli/opened_run.hpp"
#include "cli/options/run_options.hpp"
#include "cli/stored_model.hpp"
#include "cluster/model_cache.hpp"
#include "keeper/real_etcd.hpp"
#include "model/description.hpp"
#include "platform/real/file_systems.hpp"

namespace halo::cli {
namespace {

constexpr uint64_t most_local_nodes = 4096;
constexpr int most_looks = 24;  ///< at a folder that another command holds; each waits some seconds
/// Long, because LocalCluster notices sooner if the nodes cannot run at all.
constexpr auto local_patience = std::chrono::minutes(10);
constexpr auto printing_interval = std::chrono::milliseconds(250);

class LocalRun {
 public:
  LocalRun(const RunFolder& folder, const FolderLock& lock, LocalResources resources, bool json,
           bool with_earlier_lines = false)
      : lock_(lock),
        printer_(json),
        printed_(folder, with_earlier_lines),
        cluster_(folder, lock, resources, printer_),
        connection_(cluster_.file(), {.patience = local_patience}, printer_) {
    if (const FileSystem system = file_system_of(folder.path()); system.medium == Medium::memory) {
      printer_.note(
          fmt::format("{} is in memory ({}), so a power cut or a restart would lose this run, and its steps "
                      "use the nodes' memory. To keep it, give a --dir on a disk, or use `halo archive`.",
                      folder.path().string(), system.name));
    } else if (system.medium == Medium::disk) {
      printer_.note("All nodes share this machine, so a saved step would not outlive the loss of its disk.");
    }
    cluster_.supervise(connection_.loop());
    for (const int signal : {SIGINT, SIGTERM}) connection_.loop().on_signal(signal, [this] { interrupt(); });
  }

  RunStatus submit(Submission submission) {
    return connection_.ask<RunStatus>(
        [&](Client& client, auto done) { client.submit(std::move(submission), done); });
  }

  Connection& connection() { return connection_; }

  RunStatus resume(uint64_t steps, uint64_t past_ending = 0) {
    return connection_.ask<RunStatus>(
        [&](Client& client, auto done) { client.resume(0, steps, done, past_ending); });
  }

  void follow(const RunStatus& run, uint64_t from_event) {
    printer_.expect(run.definition());
    following_ = true;
    if (interrupted_at_) request_stop();
    keep_showing_printed();
    const auto saved = [this](const SavedStep&) {
      cluster_.note_saved();
      show_printed();
    };
    try {
      connection_.follow({.run = run.run(),
                          .from_event = from_event,
                          .saved = saved,
                          .progress = [this](uint64_t step) { cluster_.note_progress(step); }},
                         &run.definition());
    } catch (const std::exception&) {
      show_printed();  // the last lines before a failure matter most
      throw;
    }
    lock_.expect_in_place();  // or the result is not where it will be looked for
  }

 private:
  void show_printed() {
    printed_.collect([this](const PrintedLine& line) { printer_.printed(line); });
  }

  void keep_showing_printed() {
    show_printed();
    connection_.loop().after(printing_interval, [this] { keep_showing_printed(); });
  }

  /// Programs such as timeout send one signal to a process and another to its group. Those count as one.
  void interrupt() {
    const Duration now = connection_.loop().now();
    if (interrupted_at_) {
      if (now - *interrupted_at_ < std::chrono::milliseconds(500)) return;
      throw std::runtime_error("interrupted twice; `halo resume` goes on from the last saved step");
    }
    interrupted_at_ = now;
    printer_.note("Saving, then stopping. Interrupt again to stop at once.");
    if (following_) request_stop();
  }

  void request_stop() {
    connection_.client().stop(0, [](const Answer<RunStatus>& answer) {
      if (answer.refusal) throw std::runtime_error("cannot save and stop: " + answer.refusal->text);
    });
  }

  const FolderLock& lock_;
  EventPrinter printer_;
  PrintedLines printed_;
  LocalCluster cluster_;
  Connection connection_;
  bool following_ = false;
  std::optional<Duration> interrupted_at_;
};

struct ResumeOptions {
  std::string folder;
  ClusterOptions cluster;
  LocalResources resources;
  uint64_t run = 0;
  uint64_t steps = 0;
  std::string model;
  bool stored_model = false;
  bool watch = false;
  bool json = false;
};

/// For a run that was killed before its nodes had accepted it, or whose nodes' folders are all gone.
Submission from_the_start(const RunFolder& folder, uint64_t steps) {
  folder.refuse_if_saved_without_metadata();
  Submission submission = folder.read_definition();
  if (!submission.definition.import_hash().empty()) {
    throw BadInput(
        fmt::format("{} does not hold its imported first state; use `halo run` again, in a new folder",
                    folder.path().string()));
  }
  if (steps != 0) submission.definition.set_steps(steps);
  return submission;
}

/// A run keeps its model for life, so one whose source has been edited goes on only if the user says so.
/// Returns the model built again, if `stored` is for another release.
std::optional<Bytes> settle_model(ByteView stored, const RunStatus& run, const ResumeOptions& options,
                                  EventPrinter& printer) {
  const bool steps_on =
      !run.has_saved_step() || std::max(options.steps, run.definition().steps()) > run.saved_step();
  if (steps_on && options.model.empty() && !options.stored_model) {
    refuse_if_edited(
        description_of_run(stored),
        "Give --stored-model to go on with the run's own. For the new one, `halo run MODEL --from` "
        "this run starts another at its last saved step");
  }
  return renewed_model(stored, run.definition(), options.model, printer);
}

/// The same for a run that its nodes have accepted.
std::optional<Bytes> settle_model(const SourceOptions& place, const RunStatus& run,
                                  const ResumeOptions& options, EventPrinter& printer) {
  Bytes stored;
  try {
    stored = OpenedRun(place).saved()->stored_model();
  } catch (const BadInput&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (options.stored_model) return std::nullopt;  // The nodes refuse a plug-in of another release.
    throw std::runtime_error(
        fmt::format("the run's model cannot be read, to see if its source has been edited: {}. With "
                    "--stored-model the run waits for it",
                    error.what()));
  }
  return settle_model(stored, run, options, printer);
}

/// A user who hopes for a cure must hear that the model is the same.
void tell_what_resumes(const RunStatus& run, EventPrinter& printer) {
  printer.note(fmt::format("Going on with the model '{}' as it was when the run began.",
                           run.definition().model_name()));
  if (run.phase() != RUN_FAILED) return;
  printer.warning(fmt::format(
      "this run has failed before: {}.\nIf that was the model's mistake, it will fail again.", run.reason()));
}

/// If going on to `steps` passes the model's own ending, warns of that and returns its step. Otherwise 0.
uint64_t warn_of_passed_ending(const RunDefinition& run, uint64_t steps, EventPrinter& printer) {
  if (!run.has_asked_steps() || steps <= run.steps()) return 0;
  printer.warning(
      fmt::format("the model ended this run at step {}, and --steps goes on past that.", run.steps()));
  return run.steps();
}

void resume_here(const ResumeOptions& options) {
  create_only_private_files();
  if (RunFolder::settle(options.folder)) {
    throw BadInput(fmt::format(
        "`halo run --overwrite` ended before its run was accepted, so the earlier run has been put back in "
        "{}. Give that command again, or `halo resume` again for the earlier run.",
        options.folder));
  }
  const RunFolder folder = RunFolder::existing(options.folder);
  const FolderLock lock(options.folder);
  folder.expect_local_run();
  LocalResources resources = options.resources;
  if (resources.nodes == 0) resources.nodes = folder.data_folders(1).size();
  if (resources.nodes > 1) keeping::find_etcd();

  EventPrinter printer(options.json);
  const RunStatus before = folder.status_at_rest();
  const auto write_model = [&](const Bytes& model) {
    const Submission renewed{.definition = before.definition(), .plugin = model};
    folder.change(lock, [&](const RunFolder& locked) { locked.write_definition(renewed); });
  };
  // Only once the model is settled: until then the run's own release can still go on with it.
  const auto migrate_if_needed = [&] {
    if (folder.needs_migration()) migrate_run_folder(lock, folder, "", printer);
  };
  if (const std::optional<RunMetadata> metadata = folder.metadata()) {
    const std::optional<Bytes> renewed =
        settle_model({.place = {.cluster = options.folder}}, before, options, printer);
    migrate_if_needed();
    tell_what_resumes(before, printer);
    const uint64_t ending = warn_of_passed_ending(metadata->definition(), options.steps, printer);
    LocalRun local(folder, lock, resources, options.json);
    if (renewed) {
      replace_model(local.connection(), metadata->id(), *renewed);
      write_model(*renewed);
    }
    return local.follow(local.resume(options.steps, ending), status_of(*metadata).announcements());
  }
  Submission submission = from_the_start(folder, options.steps);
  submission.plugin = migrate::described(submission.plugin, submission.definition, {.folder = folder.path()});
  std::optional<Bytes> renewed = settle_model(submission.plugin, before, options, printer);
  migrate_if_needed();
  if (renewed) {
    write_model(*renewed);
    submission.plugin = std::move(*renewed);
  }
  tell_what_resumes(before, printer);
  LocalRun local(folder, lock, resources, options.json);
  local.follow(local.submit(std::move(submission)), 0);
}

struct RunOptions {
  ScenarioOptions scenario;
  EngineOptions engine;
  LocalResources resources{.nodes = 1};
  std::string folder, parent;
  bool reuse = false, overwrite = false;
  bool json = false;
};

/// These options change no result, so they do not make another run. But a run keeps them for life.
void refuse_other_options(const RunFolder& folder, const RunDefinition& wanted) {
  const RunDefinition held = folder.status_at_rest().definition();
  std::vector<std::string> options;
  if (wanted.copies() > std::max(held.copies(), 2U))
    options.push_back(fmt::format("--copies {}", wanted.copies()));
  if (wanted.has_save_every() && (!held.has_save_every() || wanted.save_every() != held.save_every()))
    options.push_back(fmt::format("--save-every {}", wanted.save_every()));
  if (wanted.rule_timeout_seconds() != 0 && rule_timeout_of(wanted) != rule_timeout_of(held))
    options.push_back(fmt::format("--rule-timeout {}", wanted.rule_timeout_seconds()));
  if (options.empty()) return;
  throw BadInput(fmt::format(
      "the unfinished run in {} keeps the options that it began with, so it cannot go on with {}.\n"
      "Leave that out to go on with it. Or start a run in another --dir; with --from, it starts at this "
      "run's "
      "last saved step.",
      folder.path().string(), fmt::join(options, " or ")));
}

/// Returns false if the lock is with another command that has a run there, and that run may be waited for.
bool take(std::optional<FolderLock>& lock, const std::filesystem::path& folder, bool may_wait) {
  try {
    lock.emplace(folder);
  } catch (const BadInput&) {
    if (!may_wait || !FolderLock::is_held(folder) || !RunFolder::holds_run(folder)) throw;
  }
  return lock.has_value();
}

constexpr std::chrono::milliseconds short_pause{50};
constexpr int most_pauses = 1200;

bool is_halted(RunPhase phase) { return phase == RUN_STOPPED || phase == RUN_FAILED; }

/// Whoever has the folder of a stopped or failed run is about to resume it, or to let go.
void await_replicas_choice(const RunFolder& folder) {
  for (int pauses = 0; pauses < most_pauses && folder.in_use(); ++pauses) {
    const std::optional<RunMetadata> run = folder.metadata();  // `status_at_rest` calls an active one stopped
    if (!run || !is_halted(run->phase())) return;
    std::this_thread::sleep_for(short_pause);
  }
}

/// The disks have a resume before the coordinator tells of it, and a watch in between would end at once.
void await_word_of_resume(const RunFolder& folder, uint64_t run, EventPrinter& printer) {
  try {
    ask_whichever_cluster({.cluster = folder.path()}, printer, [&](Connection& connection) {
      for (int pauses = 0; pauses < most_pauses; ++pauses) {
        if (!is_halted(connection.status_of_run(run).phase())) return;
        if (const auto metadata = folder.metadata(); !metadata || metadata->phase() != RUN_ACTIVE) return;
        std::this_thread::sleep_for(short_pause);
      }
    });
  } catch (const std::runtime_error&) {
    return;  // The watch meets it too, or reads the run at rest.
  }
}

/// Tells one stop from another. It is empty unless the run has been stopped on purpose.
std::string stop_of(const std::optional<RunMetadata>& run) {
  if (!run || run->phase() != RUN_STOPPED) return "";
  const uint64_t orders = run->unlisted_orders() + static_cast<uint64_t>(run->orders_size());
  return fmt::format("{} {} {}", run->id(), events_in(run->history()), orders);
}

/// What a command keeps from one look at its folder to the next.
struct Looks {
  bool may_wait = false;
  std::optional<std::string> first_stop;  ///< at the first look; a later stop is not this command's to undo
};

/// Does for `run` in `folder` whatever is left to do, and tells all of it again, as if it were new.
/// Returns false if another command has taken the folder first.
bool reuse(const RunFolder& folder, uint64_t run, const Submission& wanted, const RunOptions& options,
           const Looks& looks, EventPrinter& printer) {
  bool going = folder.in_use();
  if (going && looks.may_wait) await_replicas_choice(folder);
  if (going && looks.may_wait && !folder.in_use()) return false;
  const bool finished = folder.status_at_rest().phase() == RUN_DONE;
  std::optional<FolderLock> lock;
  if (!finished && !going && !take(lock, folder.path(), looks.may_wait)) return false;
  const std::optional<RunMetadata> metadata = folder.metadata();
  if (!metadata || metadata->id() != run) return false;
  if (const std::string stop = stop_of(metadata); !stop.empty() && stop != looks.first_stop) {
    lock.reset();
    going = true;
  }
  if (!finished) refuse_other_options(folder, wanted.definition);
  printer.folder(folder.path(), finished ? "finished" : going ? "going" : "unfinished", run);
  if (!lock) {
    PrintedLines(folder, /*from_start=*/true).collect([&](const PrintedLine& line) {
      printer.printed(line);
    });
    if (!finished) await_word_of_resume(folder, run, printer);
    watch_folder(folder.path(), run, wanted.definition, options.json);
    return true;
  }
  if (!folder.holds_same(wanted)) folder.refuse(wanted);  // another command has changed it meanwhile
  LocalRun local(folder, *lock, options.resources, options.json, /*with_earlier_lines=*/true);
  local.follow(local.resume(0), 0);
  return true;
}

void refuse_to_overwrite_origin(const RunOptions& options, const std::filesystem::path& folder) {
  std::error_code not_there;
  for (const std::filesystem::path& own : {folder, folder / "cluster.toml"}) {
    if (std::filesystem::equivalent(options.scenario.from, own, not_there))
      throw BadInput("--overwrite would delete the run that --from names; choose another --dir");
  }
}

/// Returns false, having changed nothing, if another command has taken the folder first.
bool run_in_folder(Submission& submission, const RunOptions& options, Looks& looks, EventPrinter& printer) {
  const bool is_named = options.parent.empty(), reuses = options.reuse || !is_named;
  const bool may_wait = looks.may_wait;
  const std::filesystem::path path =
      is_named ? options.folder : RunFolder::named_after(submission, options.parent).string();
  const bool replaces = RunFolder::holds_run(path), overwrites = replaces && options.overwrite;
  if (overwrites) {
    RunFolder::existing(path).read_definition();  // a run.json of the user's own is not deleted
    refuse_to_overwrite_origin(options, path);
  } else if (replaces) {
    const RunFolder held = RunFolder::existing(path);
    if (!reuses) held.refuse(submission);
    const std::optional<RunMetadata> metadata = held.metadata();  // first, so that a later run has another id
    if (!looks.first_stop) looks.first_stop = stop_of(metadata);
    if (!held.holds_same(submission)) held.refuse(submission);
    if (metadata) return reuse(held, metadata->id(), submission, options, looks, printer);
  }
  if (!looks.first_stop) looks.first_stop = "";

  std::optional<FolderLock> taken;
  if (!take(taken, path, may_wait)) return false;
  const FolderLock& lock = *taken;
  if (may_wait && RunFolder::holds_run(path) && (!replaces || RunFolder::existing(path).metadata()))
    return false;
  const RunFolder folder = replaces ? RunFolder::existing(path) : RunFolder::unused(path);
  if (replaces && !overwrites) {
    if (folder.metadata()) folder.refuse(submission);  // another command has got further meanwhile
    folder.refuse_if_saved_without_metadata();
    folder.change(lock, &RunFolder::remove_files);
  }
  try {
    if (overwrites) {
      folder.settle(lock);  // another command may have been killed meanwhile
      folder.change(lock, &RunFolder::set_aside);
    }
    if (reuses) printer.folder(folder.path(), "nothing");
    folder.change(lock, [&](const RunFolder& locked) { locked.write_definition(submission); });
    LocalRun local(folder, lock, options.resources, options.json);
    const RunStatus accepted = local.submit(std::move(submission));
    folder.change(lock, &RunFolder::remove_what_is_aside);
    if (reuses && options.json) printer.submitted(accepted);  // `folder` could not tell its number yet
    local.follow(accepted, 0);
  } catch (const std::exception& error) {
    if (lock.is_displaced()) throw;
    if (overwrites) {
      folder.settle(lock);
    } else if (dynamic_cast<const BadInput*>(&error) != nullptr && !folder.metadata()) {
      folder.clear(lock);  // so that the corrected command can use it
    }
    throw;
  }
  return true;
}

void run(const RunOptions& options) {
  create_only_private_files();
  EventPrinter printer(options.json);
  const ReportedPrinting printing(printer);
  const bool is_named = options.parent.empty();
  if (is_named) RunFolder::settle(options.folder);
  try {
    if (is_named) RunFolder::unused(options.folder);  // before the model is built, which takes seconds
  } catch (const BadInput&) {
    if (!RunFolder::holds_run(options.folder))
      throw;  // asked last, since an equal command may just be making it
  }
  if (options.resources.nodes > 1) keeping::find_etcd();
  Submission submission = options.scenario.prepare(printer);
  options.engine.write_to(submission.definition);
  submission.definition.set_share_machines(true);

  // Of equal commands at once, one begins the run, and the others find it when they look again.
  const bool shares = (options.reuse || !is_named) && !options.overwrite;
  Looks looks{.may_wait = shares};
  for (int count = 1; !run_in_folder(submission, options, looks, printer);)
    looks.may_wait = shares && ++count < most_looks;
}

void resume_on_cluster(const ResumeOptions& options) {
  EventPrinter printer(options.json);
  Connection connection(options.cluster, printer);
  const RunStatus before = connection.status_of_run(options.run);
  const SourceOptions place{.place = options.cluster, .run = before.run()};
  if (std::optional<Bytes> renewed = settle_model(place, before, options, printer)) {
    migrate_run_on_cluster(place, "", printer);
    replace_model(connection, before.run(), std::move(*renewed));
  }
  const uint64_t ending = warn_of_passed_ending(before.definition(), options.steps, printer);
  const auto run = connection.ask<RunStatus>(
      [&](Client& client, auto done) { client.resume(before.run(), options.steps, done, ending); });
  tell_what_resumes(before, printer);
  printer.submitted(run);
  printer.expect(run.definition());
  if (!options.watch) return;
  connection.follow({.run = run.run(),
                     .from_event = before.announcements(),
                     .cursor_progress = before.has_saved_step() ? before.saved_step() + 1 : 0},
                    &run.definition());
}

void resume(const ResumeOptions& options) {
  if (!options.folder.empty()) return resume_here(options);
  if (options.cluster.cluster.empty()) throw BadInput("give the run's folder, or --cluster FILE");
  resume_on_cluster(options);
}

void add_resources(CLI::App& command, LocalResources& resources, const std::string& default_nodes) {
  add_number(command, "--nodes", resources.nodes,
             "How many node processes to start (default: " + default_nodes + ")", 1, most_local_nodes);
  add_number(command, "--threads", resources.threads_per_node,
             "For each node (default: its share of the cores)", 1, most_threads);
  add_bytes(command, "--memory-limit", resources.memory_bytes_per_node,
            "For each node, such as 3GiB (default: its share of the memory)");
}

}  // namespace

void add_run_commands(CLI::App& app) {
  auto [runner, started] =
      add_command(app, "run", "Run a model on this machine, on one node or several",
                  "halo run cortex --seed 1 --steps 1000 --set scale=0.1 --nodes 4 --dir runs/a", run);
  started.scenario.add_to(runner);
  CLI::Option* folder =
      runner.add_option("--dir", started.folder, "The folder for the saved steps")->type_name("DIR");
  runner
      .add_option("--dir-in", started.parent,
                  "In place of --dir: one in here that is named after the run; implies --reuse")
      ->type_name("DIR")
      ->excludes(folder);
  // Off, so that a folder that is named twice by mistake is an error. A finished run of `cortex` is reported
  // in 0.03 to 0.06 s, where running it took 4.0 s. Turn it on in scripts that are run again. See
  // journal/notebooks.md.
  runner.add_flag("--reuse", started.reuse,
                  "If the folder holds the same run, finish that one, or only report it");
  // Off, since it deletes a run. It only spares clearing the folder by hand; nothing was measured. Turn it on
  // when that run is not wanted. See journal/bugs/l8-users-files.md.
  runner.add_flag("--overwrite", started.overwrite, "Delete the run that the folder holds, and start anew");
  add_resources(runner, started.resources, "1");
  started.engine.add_to(runner);
  add_json_flag(runner, started.json);

  auto [resumer, resumed] =
      add_command(app, "resume", "Go on from a run's last saved step, on any number of nodes",
                  "halo resume runs/a --nodes 8 --steps 2000", resume);
  resumer.add_option("dir", resumed.folder, "The --dir of `halo run`; on a cluster, give --cluster instead");
  add_number(resumer, "--steps", resumed.steps, "A new last step, counted from the run's start", 1,
             most_steps);
  resumer
      .add_option("--model", resumed.model,
                  "The run's model, if it must be built again and has no stored sources")
      ->type_name("MODEL");
  resumer
      .add_flag("--stored-model", resumed.stored_model,
                "Go on with the run's own model, though its source has been edited")
      ->excludes("--model");
  add_resources(resumer, resumed.resources, "as before");
  resumed.cluster.add_to(resumer);
  resumer.get_option("--cluster")->required(false);
  add_number(resumer, "--run", resumed.run, "Which of a cluster's runs (default: the latest)", 1);
  // Off, since a run needs no client. It spares a second command, and the exit code becomes the run's;
  // nothing was measured. Turn it on to wait for the result. See journal/bugs/w7-another-runs-result.md, on
  // the same flag of `submit`.
  resumer.add_flag("--watch", resumed.watch, "On a cluster: then follow the run from where it had stopped");
  add_json_flag(resumer, resumed.json);
}

}  // namespace halo::cli
