// halo run: begin a run in a folder on this machine, or reuse the one that is there.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "access/cluster_connection.hpp"
#include "access/opened_run.hpp"
#include "cli/commands/commands.hpp"
#include "cli/consent.hpp"
#include "cli/options/local_flags.hpp"
#include "cli/options/run_flags.hpp"
#include "cluster/model_cache.hpp"
#include "host/data_folder.hpp"
#include "host/private_files.hpp"
#include "keeper/real_etcd.hpp"
#include "local/local_run.hpp"
#include "local/printed_lines.hpp"
#include "output/verify.hpp"
#include "scenario/run_options.hpp"

namespace halo::cli {
namespace {

constexpr int most_looks = 24;  ///< at a folder that another command holds; each waits some seconds

struct RunOptions {
  ScenarioOptions scenario;
  EngineOptions engine;
  LocalResources resources{.nodes = 1};
  std::string folder, parent;
  bool reuse = false, overwrite = false, any_owner = false;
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
    ask_whichever_cluster({.cluster = folder.path()}, printer, [&](ClusterConnection& connection) {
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
  const bool is_done = folder.status_at_rest().phase() == RUN_DONE;
  const bool finished =
      is_done && (going || is_intact(*OpenedRun({.place = {.cluster = folder.path()}}).saved()));
  if (is_done && !finished && folder.needs_migration()) {
    throw std::runtime_error(
        fmt::format("some of what an earlier release has saved in {0} cannot be read: give `halo resume {0}`",
                    folder.path().string()));
  }
  std::optional<FolderLock> lock;
  if (!finished && !going && !take(lock, folder.path(), looks.may_wait)) return false;
  const std::optional<RunMetadata> metadata = folder.metadata();
  if (!metadata || metadata->id() != run) return false;
  if (const std::string stop = stop_of(metadata); !stop.empty() && stop != looks.first_stop) {
    lock.reset();
    going = true;
  }
  if (!is_done) refuse_other_options(folder, wanted.definition);
  try {
    folder.note_spelling(*metadata, wanted.definition);
  } catch (const std::runtime_error& error) {
    printer.warning(error.what());
  }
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
  if (is_done) folder.change(*lock, [](const RunFolder& locked) { distrust_copies(locked.data_folders()); });
  LocalRun local(folder, *lock, options.resources, options.json, /*with_earlier_lines=*/true);
  if (metadata->has_imported()) {  // The nodes ask for the first state only if they have lost it.
    Submission again = wanted;
    again.repeats = metadata->fingerprint();
    local.submit(std::move(again));
  }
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

/// The nodes' folders may only be away, and come back with the run as it was first spelt.
void spell_as(Submission first, Submission& again) {
  *again.definition.mutable_settings() = first.definition.settings();
  if (RunIdentity(first.plugin, first.definition).plugin_hash == first.definition.model_hash())
    again.plugin = std::move(first.plugin);
}

/// Returns false, having changed nothing, if another command has taken the folder first.
bool run_in_folder(Submission& submission, const RunOptions& options, Looks& looks, EventPrinter& printer) {
  const bool is_named = options.parent.empty(), reuses = options.reuse || !is_named;
  const bool may_wait = looks.may_wait;
  const std::filesystem::path path =
      is_named ? options.folder : RunFolder::named_after(submission, options.parent).string();
  const bool replaces = RunFolder::holds_run(path), overwrites = replaces && options.overwrite;
  if (overwrites) {
    // This throws for a run.json of the user's own, which is then not deleted.
    const RunDefinition held = RunFolder::existing(path).read_definition().definition;
    refuse_to_overwrite_origin(options, path);
    if (!options.any_owner) require_consent_to_delete(held, path);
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
    spell_as(folder.read_definition(), submission);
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
  const auto [nodes, threads, memory_bytes] = options.resources;
  Submission submission = options.scenario.prepare(printer, ScenarioOptions::Purpose::run,
                                                   {nodes * threads, nodes * memory_bytes});
  options.engine.write_to(submission.definition);
  submission.definition.set_share_machines(true);

  // Of equal commands at once, one begins the run, and the others find it when they look again.
  const bool shares = (options.reuse || !is_named) && !options.overwrite;
  Looks looks{.may_wait = shares};
  for (int count = 1; !run_in_folder(submission, options, looks, printer);)
    looks.may_wait = shares && ++count < most_looks;
}

}  // namespace

void add_run_command(CLI::App& app) {
  auto [runner, started] =
      add_command(app, "run", "Run a model on this machine, on one node or several",
                  "halo run cortex --seed 1 --steps 1000 --set scale=0.1 --nodes 4 --dir runs/a", run);
  add_options(runner, started.scenario);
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
  add_any_owner_flag(runner, started.any_owner);
  add_resources(runner, started.resources, "1");
  add_options(runner, started.engine);
  add_json_flag(runner, started.json);
}

}  // namespace halo::cli
