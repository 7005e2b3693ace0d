// halo resume: go on with a run in a folder on this machine, or on a cluster.
#include <fmt/format.h>

#include "access/opened_run.hpp"
#include "batch/job_clients.hpp"
#include "cli/commands/commands.hpp"
#include "cli/consent.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/options/local_flags.hpp"
#include "cli/options/model_flags.hpp"
#include "cluster/model_cache.hpp"
#include "cluster/owners.hpp"
#include "cluster/upgrades.hpp"
#include "host/data_folder.hpp"
#include "host/private_files.hpp"
#include "keeper/real_etcd.hpp"
#include "local/local_run.hpp"
#include "model/description.hpp"
#include "output/late_salt.hpp"
#include "output/stamp.hpp"
#include "output/verify.hpp"
#include "scenario/model_options.hpp"
#include "scenario/run_options.hpp"
#include "upgrade/migration.hpp"
#include "upgrade/renewal.hpp"
#include "upgrade/stored_model.hpp"

namespace halo::cli {
namespace {

struct ResumeOptions : Renewal {
  std::string folder;
  ClusterOptions cluster;
  LocalResources resources;
  uint64_t run = 0;
  uint64_t steps = 0;
  bool stored_model = false;
  bool any_owner = false;
  bool as_is = false;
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

bool goes_on(const RunStatus& run, uint64_t last_step) {
  return !run.has_saved_step() || last_step > run.saved_step();
}

/// If not, the run is resumed only to make it whole.
bool steps_on(const RunStatus& run, const ResumeOptions& options) {
  return goes_on(run, std::max(options.steps, run.definition().steps()));
}

/// An earlier release may have stored a last step that is too late. Such a run can still be made whole.
void refuse_repeating_ids(const RunStatus& run, const ResumeOptions& options) {
  const uint64_t steps = options.steps != 0 ? options.steps : run.definition().steps();
  if (goes_on(run, steps)) require_unrepeated_ids(steps);
}

/// A run keeps its model for life, so one whose source has been edited goes on only if the user says so.
/// Returns the model built again, if `stored` is for another release.
std::optional<Bytes> settle_model(ByteView stored, const RunStatus& run, const ResumeOptions& options,
                                  EventPrinter& printer) {
  if (steps_on(run, options) && options.model.empty() && !options.stored_model) {
    refuse_if_edited(
        description_of_run(stored),
        "Give --stored-model to go on with the run's own. For the new one, `halo run MODEL --from` "
        "this run starts another at its last saved step");
  }
  return renewed_model(stored, run.definition(), options.model, printer);
}

/// The same for a run that its nodes have accepted. It may also be given its salt.
std::optional<Amendment> settle_model(SourceOptions place, const RunStatus& run, const ResumeOptions& options,
                                      EventPrinter& printer) {
  place.clues.is_trusted = true;
  std::shared_ptr<SavedRun> saved;
  try {
    saved = OpenedRun(place).saved();
    saved->stored_model();
  } catch (const BadInput&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (options.stored_model) return std::nullopt;  // The nodes refuse a plug-in of another release.
    throw std::runtime_error(
        fmt::format("the run's model cannot be read, to see if its source has been edited: {}. With "
                    "--stored-model the run waits for it",
                    error.what()));
  }
  if (std::optional<Bytes> renewed = settle_model(saved->stored_model(), run, options, printer))
    adopt_model(saved, std::move(*renewed), options);
  if (steps_on(run, options)) {
    require_salt(saved->definition());
    refuse_possible_twins(saved, std::nullopt, saved->stored_model(), options.as_is);
  }
  if (!saved->is_amended()) return std::nullopt;
  if (saved->is_on_cluster()) migrate::require_recorded_digest(*saved);
  return Amendment{saved->definition(), saved->stored_model()};
}

/// Is called once the resume has been accepted, with `steps` as the last step. A user who hopes for a cure
/// must hear that the model is the same. `name` is such as "Run 3".
void tell_what_resumes(const RunStatus& run, uint64_t steps, const std::string& name, EventPrinter& printer) {
  if (!goes_on(run, steps)) {
    return printer.note(fmt::format(
        "{} is done at step {}, so the nodes only check what it has saved. A later --steps takes it further.",
        name, run.saved_step()));
  }
  printer.note(run.phase() == RUN_ACTIVE
                   ? fmt::format("{} is already going on, to step {}.", name, steps)
                   : fmt::format("Going on with the model '{}' as it was when the run began.",
                                 run.definition().model_name()));
  if (run.phase() != RUN_FAILED) return;
  printer.warning(fmt::format(
      "this run has failed before: {}.\nIf that was the model's mistake, it will fail again.", run.reason()));
}

/// Whoever resumes a run that is done has most likely meant another.
void tell_what_could_resume(ClusterConnection& connection, EventPrinter& printer) {
  const auto cluster = connection.ask<ClusterStatus>(&Client::status);
  for (const RunStatus& run : cluster.runs()) {
    if (run.phase() != RUN_STOPPED && run.phase() != RUN_FAILED) continue;
    const std::string whose = name_and_owner(run.definition());
    printer.note(
        fmt::format("Run {0}{1} has {2} at step {3} of {4}: `halo resume --run {0}` goes on with it.",
                    run.run(), whose.empty() ? "" : fmt::format(", {},", whose),
                    run.phase() == RUN_FAILED ? "failed" : "stopped", run.step(), run.definition().steps()));
  }
}

/// If going on to `steps` passes the model's own ending, warns of that and returns its step. Otherwise 0.
uint64_t warn_of_passed_ending(const RunDefinition& run, uint64_t steps, EventPrinter& printer) {
  if (!run.has_asked_steps() || steps <= run.steps()) return 0;
  printer.warning(
      fmt::format("the model ended this run at step {}, and --steps goes on past that.", run.steps()));
  return run.steps();
}

/// Nodes recompute what is lost only once the run has ended, and these end with the command.
void make_whole(LocalRun& local, EventPrinter& printer) {
  if (local.connection().status_of_run(0).copies() > 0) return;
  printer.note("Some of what the run has saved earlier is lost, and is now recomputed.");
  const RunStatus resumed = local.resume(0);
  const auto run = local.connection().ask<RunStatus>([&](Client& client, auto done) {
    client.watch({.run = resumed.run(), .from_event = resumed.announcements(), .ended = done});
  });
  for (const std::string& loss : run.losses()) printer.warning(loss + ".");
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
  refuse_repeating_ids(before, options);
  // The coordinator would refuse this too, but only once the folder is closed to the run's own release.
  if (awaits_upgrade(before.definition()) && options.steps != 0 && options.steps < before.saved_step())
    throw BadInput(fmt::format("the run is already at step {}: give a total of at least that many steps",
                               before.saved_step()));
  const auto write_model = [&](const Submission& renewed) {
    folder.change(lock, [&](const RunFolder& locked) { locked.write_definition(renewed); });
  };
  // Only once the model is settled: until then the run's own release can still go on with it.
  // One that is settled already, under an earlier stamp, is from a migration that was cut short.
  const auto migrate_if_needed = [&](bool was_settled) {
    if (folder.needs_migration() || (was_settled && admits_earlier_release(folder.path())))
      migrate_run_folder(lock, folder, {}, printer);
  };
  if (const std::optional<RunMetadata> metadata = folder.metadata()) {
    const std::optional<Amendment> renewed =
        settle_model({.place = {.cluster = options.folder}}, before, options, printer);
    migrate_if_needed(!renewed);
    const uint64_t ending = warn_of_passed_ending(metadata->definition(), options.steps, printer);
    if (!steps_on(before, options))
      folder.change(lock, [](const RunFolder& locked) { distrust_copies(locked.data_folders()); });
    LocalRun local(folder, lock, resources, options.json);
    if (renewed) {
      replace_model(local.connection(), metadata->id(), *renewed);
      write_model({.definition = before.definition(), .plugin = renewed->model});
    }
    const RunStatus resumed = local.resume(options.steps, ending);
    tell_what_resumes(before, resumed.definition().steps(), "The run", printer);
    local.follow(resumed, status_of(*metadata).announcements());
    if (steps_on(before, options)) make_whole(local, printer);
    return;
  }
  Submission submission = from_the_start(folder, options.steps);
  submission.plugin = migrate::described(submission.plugin, submission.definition,
                                         {.folder = folder.path(), .is_trusted = true});
  std::optional<Bytes> renewed = settle_model(submission.plugin, before, options, printer);
  migrate_if_needed(!renewed);
  if (renewed) submission.plugin = std::move(*renewed);
  if (renewed || submission.definition.engine_version() != HALO_VERSION) {
    submission.definition.set_engine_version(HALO_VERSION);  // which computes every step
    submission.definition.clear_upgrades();
    write_model(submission);
  }
  LocalRun local(folder, lock, resources, options.json);
  const RunStatus accepted = local.submit(std::move(submission));
  tell_what_resumes(before, accepted.definition().steps(), "The run", printer);
  local.follow(accepted, 0);
}

void have_copies_read(const SourceOptions& place, EventPrinter& printer) try {
  if (!is_intact(*OpenedRun(place).saved())) printer.note("Some of what the run has saved cannot be read.");
} catch (const std::runtime_error& error) {
  printer.note(fmt::format("Some of what the run has saved cannot be read: {}", error.what()));
}

void resume_on_cluster(const ResumeOptions& options) {
  EventPrinter printer(options.json);
  ClusterConnection connection(options.cluster, printer);
  const RunStatus before = connection.status_of_run(options.run);
  refuse_repeating_ids(before, options);
  batch::heed_archives_of_job(options.cluster, connection);
  batch::require_open_job(options.cluster);
  const SourceOptions place{.place = options.cluster, .run = before.run()};
  const std::optional<Amendment> renewed = settle_model(place, before, options, printer);
  // An active run waits only for its new model, and would at once step towards its old last step.
  const bool is_waiting = before.phase() == RUN_ACTIVE;
  if (renewed && !is_waiting) replace_model(connection, before.run(), *renewed);
  if (!steps_on(before, options)) have_copies_read(place, printer);
  const uint64_t ending = warn_of_passed_ending(before.definition(), options.steps, printer);
  RunStatus run;
  with_consent(connection, options.any_owner, [&] {
    run = connection.ask<RunStatus>(
        [&](Client& client, auto done) { client.resume(before.run(), options.steps, done, ending); });
  });
  if (renewed && is_waiting) replace_model(connection, before.run(), *renewed);
  tell_what_resumes(before, run.definition().steps(), fmt::format("Run {}", run.run()), printer);
  if (!goes_on(before, run.definition().steps())) tell_what_could_resume(connection, printer);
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

}  // namespace

void add_resume_command(CLI::App& app) {
  auto [resumer, resumed] =
      add_command(app, "resume", "Go on from a run's last saved step, on any number of nodes",
                  "halo resume runs/a --nodes 8 --steps 2000", resume);
  resumer.add_option("dir", resumed.folder, "The --dir of `halo run`; on a cluster, give --cluster instead");
  add_number(resumer, "--steps", resumed.steps, "A new last step, counted from the run's start", 1);
  resumer
      .add_option("--model", resumed.model,
                  "The run's model, if it must be built again and has no stored sources")
      ->type_name("MODEL");
  resumer
      .add_flag("--stored-model", resumed.stored_model,
                "Go on with the run's own model, though its source has been edited")
      ->excludes("--model");
  // Off, since the run's results may be wrong. It changes no speed. Turn it on when halo asks for it, and the
  // run goes back to no import of agents that grew with its seed. See journal/unrecorded-options.md.
  resumer.add_flag("--as-is", resumed.as_is, "Go on with a run of halo 0.1.0 that may have had an id twice");
  add_other_compiler_flag(resumer, resumed.other_compiler);
  add_resources(resumer, resumed.resources, "as before");
  add_options(resumer, resumed.cluster);
  resumer.get_option("--cluster")->required(false);
  add_number(resumer, "--run", resumed.run, "Which of a cluster's runs (default: the latest)", 1);
  // Off, since a run needs no client. It spares a second command, and the exit code becomes the run's;
  // nothing was measured. Turn it on to wait for the result. See journal/bugs/w7-another-runs-result.md, on
  // the same flag of `submit`.
  resumer.add_flag("--watch", resumed.watch, "On a cluster: then follow the run from where it had stopped");
  add_any_owner_flag(resumer, resumed.any_owner);
  add_json_flag(resumer, resumed.json);
}

}  // namespace halo::cli
