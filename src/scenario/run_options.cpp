#include "scenario/run_options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "access/opened_run.hpp"
#include "agents/feedback.hpp"
#include "base/release.hpp"
#include "base/utf8.hpp"
#include "branch/ancestry.hpp"
#include "branch/past_rules.hpp"
#include "branch/past_treatments.hpp"
#include "checkpoint/shard_format.hpp"
#include "cluster/history_size.hpp"
#include "cluster/identity.hpp"
#include "host/user.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"
#include "model/load.hpp"
#include "model/parameters.hpp"
#include "model/rebuild.hpp"
#include "model/resolve.hpp"
#include "output/import/import.hpp"
#include "output/observables.hpp"
#include "output/tables/provenance.hpp"
#include "upgrade/renewal.hpp"
#include "upgrade/stored_model.hpp"

namespace halo {
namespace {

/// Nothing if the plug-in that `origin` has stored is to be run.
std::optional<BuiltModel> build_model(const ScenarioOptions& options, SavedRun* origin,
                                      EventPrinter& printer) {
  if (origin == nullptr) return options.model.build(printer);
  const stored::Description description = description_of_run(origin->stored_model());
  refuse_if_defective(description);
  const bool is_named = !options.model.model.empty();
  if (!is_named && !options.stored_model) {
    refuse_if_edited(
        description,
        "Name the model's file to go on with it as it is now, or give --stored-model for the run's own");
  }
  if (!is_named && is_for_this_release(description)) return std::nullopt;
  // If only one is installed, compare_with_origin decides whether that will do.
  const bool has_choice = is_source(options.model.model) && other_compiler();
  const std::string compiler = has_choice ? compiler_for(description.source()) : usual_compiler();
  BuiltModel built = is_named ? options.model.build(printer, compiler)
                              : rebuild(description, "`halo run MODEL --from ...`", printer);
  if (!is_for_this_release(description)) check_rebuilt_model(origin->stored_model(), built, printer);
  return built;
}

/// Only the model knows which plots are empty, so each is filled, at a few million a second for each core.
void warn_of_countless_plots(const World& world, bool populates, EventPrinter& printer) {
  constexpr uint64_t most_quick_plots = 250'000'000;
  const auto look_at = [&](const Box& box, std::string_view name) {
    const uint64_t plots = world.plots_of(box).count();
    if (plots <= most_quick_plots) return;
    printer.warning(fmt::format(
        "world.plot_side = {:g} cuts {} into {} plots, and even an empty one takes time to fill. If most are "
        "empty, raise world.plot_side, or narrow {} to where the agents are.",
        world.plot_side, name, plots, name));
  };
  if (populates) look_at(world.populated, "world.populated");
  for (const detail::Addition& addition : world.additions)
    look_at(addition.box, "the box of world.add_agents");
}

/// What `options` do not give is taken from `origin`, which may be null.
Submission with_model(const ScenarioOptions& options, SavedRun* origin,
                      const std::optional<BuiltModel>& built, ScenarioOptions::Purpose purpose,
                      EventPrinter& printer) {
  Settings settings = options.model.settings();
  const Bytes plugin = built ? read_file(built->plugin) : origin->stored_model();
  if (origin != nullptr) settings.merge(settings_of(origin->definition()));
  const Datasets datasets = datasets_in(origin != nullptr ? ByteView(origin->stored_model()) : ByteView(),
                                        options.model.datasets());
  Submission submission;
  const bool is_reference = purpose == ScenarioOptions::Purpose::reference;
  while (!submission.model) {
    try {
      submission.model = is_reference ? load_for_reference(plugin, settings, printer, datasets)
                                      : load_model(plugin, settings, datasets);
    } catch (const UnknownParameter& error) {  // A branch's model need not have all of its origin's.
      if (options.model.settings().contains(error.key) || settings.erase(error.key) == 0) throw;
      printer.warning(
          fmt::format("the origin has set '{}', but this model has no such parameter.", error.key));
    }
  }
  if (!is_reference) require_savable(submission.model->world);
  if (!is_reference) warn_if_off_lanes(*submission.model, printer);
  submission.plugin =
      model_to_store(plugin, built ? built->source : description_of_run(plugin).source(), *submission.model);
  const std::filesystem::path named = options.model.model;
  submission.definition.set_model_name(named.empty() ? origin->definition().model_name()
                                                     : to_utf8(named.stem().string()));
  submission.definition.mutable_settings()->insert(settings.begin(), settings.end());
  return submission;
}

/// How a run differs from its origin. Throws BadInput for a difference that the user has not asked for.
/// Where the sources cannot be compared, to name a model is to say that it is the origin's.
Likeness compare_with_origin(const ScenarioOptions& options, const Submission& run, SavedRun& origin) {
  const RunIdentity held(origin.stored_model(), origin.definition()), wanted(run.plugin, run.definition);
  if (!compare(held, wanted, {RunIdentity::Part::code}).is_different()) {
    if (const std::vector<std::string> changes = changed_defaults(held, wanted); !changes.empty()) {
      throw BadInput(
          fmt::format("this is not the run's model: {}. Give each with --set: the old value to continue the "
                      "run, or the new one to branch",
                      fmt::join(changes, ", ")));
    }
    if (!options.other_compiler) refuse_other_compiler(held.source, wanted.source);
  }
  return compare(held, wanted, RunIdentity::course());
}

/// A branch keeps what its origin has set, and takes the rest from its own model's defaults. Throws BadInput
/// if that leaves a value open, because the origin has been asked for both with it and without.
void inherit_respelt(const ScenarioOptions& options, Submission& run, SavedRun& origin) {
  for (const std::string& name : origin.definition().respelt()) {
    if (options.model.settings().contains(name)) continue;
    note_respelt(name, run.definition);
    const RunIdentity held(origin.stored_model(), origin.definition());
    RunDefinition unset = run.definition;
    unset.mutable_settings()->erase(name);
    const RunIdentity by_default(model_to_store(run.plugin, {}, *load_model(run.plugin, settings_of(unset))),
                                 unset);
    if (!changed_values(held, by_default).contains(name)) continue;
    throw BadInput(fmt::format(
        "the origin was asked for both with {0}={1} and with that as the default, which is now {2}. Give the "
        "value that this branch is to have with --set {0}=VALUE",
        name, held.values.at(name), by_default.values.at(name)));
  }
}

/// For a step at which the model ends a run. Only a branch begins there without being ended.
bool began_as_branch_at(const RunDefinition& run, uint64_t step) {
  return run.first_step() == step && !run.has_asked_steps() && !run.has_passed_ending();
}

/// A run that continues from a state at which the model ends it makes no step. A branch goes on, and so does
/// a run that continues that branch from its first state.
/// The state itself tells, so it does not matter what wrote it.
void heed_ending(Submission& submission, bool branches, const std::vector<GlobalValue>& globals,
                 EventPrinter& printer) {
  const World& world = submission.model->world;
  RunDefinition& run = submission.definition;
  const uint64_t step = run.first_step();
  if (!is_last_state(world, step, globals)) return;
  if (run.steps() > step) {
    printer.warning(fmt::format("the model ends the run at step {}, where this one starts, {}.", step,
                                branches ? "but this is a branch, and goes on past that"
                                         : "so no step is made. `halo resume --steps` can go further"));
  }
  if (!branches) end_at(run, step);
}

void start_from(Import import, uint64_t step, bool branches, Submission& submission, EventPrinter& printer) {
  if (submission.definition.steps() < step) {
    throw BadInput(fmt::format("--steps is the last step, counted from 0, so it must be at least {}", step));
  }
  submission.definition.set_import_hash(import.hash);
  submission.definition.set_first_step(step);
  if (import.salt) submission.definition.set_salt(*import.salt);
  if (import.meter_reach > submission.model->domain.longest_move())
    submission.definition.set_meter_reach(import.meter_reach);
  submission.next_chunk = std::move(import.next_chunk);
  submission.read_again = std::move(import.read_again);
  submission.saved_state = std::move(import.saved_state);
  if (!import.summary.empty()) printer.note(import.summary);
  if (!import.warning.empty()) printer.warning(import.warning);
  heed_ending(submission, branches, import.globals, printer);
}

void check_treatments(const Submission& branch, const std::shared_ptr<SavedRun>& opened,
                      const Likeness& likeness, const Manifest& state, const Import& import,
                      MachineShare share, EventPrinter& printer) {
  SavedRun& origin = *opened;
  if (likeness.is_same()) return;
  const Settings settings = settings_of(origin.definition());
  const auto differs_in = [&](RunIdentity::Part part) {
    return std::ranges::count(likeness.differences, part, &Likeness::Difference::part) != 0;
  };
  const bool has_same_code =
      !differs_in(RunIdentity::Part::code) ||
      has_same_machine_code(plugin_in(origin.stored_model()), plugin_in(branch.plugin));
  if (has_same_code && !differs_in(RunIdentity::Part::values)) return;
  const bool is_edited = !has_same_code && likeness.differences.front().is_certain;
  // A copy, so that a trial is never the first caller of a static of the model that runs.
  const Arm own{load_model(branch.plugin, settings_of(branch.definition)), import.globals};
  const ModelPtr model = has_same_code
                             ? load_model(branch.plugin, settings, datasets_in(origin.stored_model()))
                             : origin.model();
  const Arm control{model, Provenance::of(origin, state).globals_in(model->world), has_same_code};
  const BranchPoint point{.seed = {origin.definition().seed(), origin.definition().salt()},
                          .step = state.id.step,
                          .last_step = branch.definition.steps()};
  refuse_past_treatment(own, control, point);
  // A named model that cannot be compared is the origin's on the user's word, unless its parameters say
  // otherwise.
  const bool has_other_parameters = RunIdentity(origin.stored_model(), origin.definition()).values !=
                                    RunIdentity(branch.plugin, branch.definition).values;
  if (likeness.is_different() || has_other_parameters)
    refuse_past_rules({branch, own, control, opened, state, is_edited, share}, printer);
}

/// Stores the origin's times and observables with the branch.
void keep_past(Submission& branch, SavedRun& origin, uint64_t step, bool may_go_without,
               EventPrinter& printer) {
  constexpr size_t most_plain_bytes = size_t{256} << 20;
  stored::Description description = description_of_run(branch.plugin);
  origin.time_axis().continue_in(description, step);
  if (const std::optional<stored::Root> root = root_of(origin)) *description.mutable_root() = *root;
  try {
    const SavedStep past = past_for(branch.model->world, origin, step, most_plain_bytes);
    description.set_past(past.SerializeAsString());
    Bytes whole = with_description(branch.plugin, description);
    if (whole.size() > max_blob_bytes) throw std::length_error("there are too many to store with the run");
    branch.plugin = std::move(whole);
    const uint64_t last_lacking =
        past.ledger().empty() ? step : std::max<uint64_t>(past.ledger(0).step(), 1) - 1;
    if (last_lacking > origin.definition().job_origin().step()) {
      printer.warning(fmt::format(
          "this run goes without the observables up to step {}: its origin lacks them.", last_lacking));
    }
  } catch (const std::exception& error) {
    const std::string loss = fmt::format("without the observables up to step {}: {}.", step, error.what());
    if (!may_go_without)
      throw BadInput(fmt::format("this run would go {} To go on so, give --without-past", loss));
    printer.warning("this run goes " + loss);
    description.clear_past();
    branch.plugin = with_description(branch.plugin, description);
  }
}

}  // namespace

void require_unrepeated_ids(uint64_t last_step) {
  // A step's key comes round again after this many, and with it the random numbers and the ids of children.
  constexpr uint64_t most_steps = uint64_t{1} << 32;
  if (last_step <= most_steps) return;
  throw BadInput(fmt::format(
      "a run cannot go to step {}, since its random numbers and new ids would repeat after 2^32 steps: give "
      "--steps {} or fewer",
      last_step, most_steps));
}

ImportOptions ScenarioOptions::import_options() const {
  ImportOptions options = import_flags;
  options.dialect = model.dialect;
  options.dialect.names = import_flags.dialect.names;
  return options;
}

Submission ScenarioOptions::prepare(EventPrinter& printer, Purpose purpose, MachineShare share) const {
  require_unrepeated_ids(steps);
  std::optional<OpenedRun> opened;
  if (!from.empty())
    opened.emplace(SourceOptions{
        .place = {from, from_via, from_timeout_s}, .run = from_run, .despite_doubt = from_own_cluster});
  const std::shared_ptr<SavedRun> origin = opened ? opened->saved() : nullptr;
  if (!origin && model.model.empty()) throw BadInput("name a model, or a saved step with --from");
  if (!origin && !seed) throw BadInput("--seed is required");
  if (from_step && !origin && import_path.empty()) throw BadInput("--from-step needs --from or --import");
  if (as_is && !origin && import_path.empty()) throw BadInput("--as-is needs --from or --import");

  const std::optional<BuiltModel> built = build_model(*this, origin.get(), printer);
  Submission submission = with_model(*this, origin.get(), built, purpose, printer);
  if (opened && opened->on_cluster() && from_run == 0) submission.origin = origin->metadata().id();
  RunDefinition& definition = submission.definition;
  definition.set_seed(seed ? *seed : origin->definition().seed());
  definition.set_steps(steps);
  if (save_every) definition.set_save_every(*save_every);
  definition.set_engine_version(halo_version);
  set_owner(definition);
  record.write_to(definition, submission.model->world, origin ? &origin->definition() : nullptr);
  if (origin) {
    const Manifest& state = origin->state(from_step);
    Import import = import_state(submission.model, origin, state, definition.seed());
    const Likeness likeness = compare_with_origin(*this, submission, *origin);
    submission.continues_origin = likeness.is_same() && !origin->definition().has_passed_ending();
    inherit_respelt(*this, submission, *origin);
    refuse_possible_twins(origin, state.id.step, submission.plugin, as_is, share);
    if (!from_here) check_treatments(submission, origin, likeness, state, import, share, printer);
    if (import.saved_state) import.saved_state->is_on_nodes = from_own_cluster;
    const bool branches = likeness.is_different() || began_as_branch_at(origin->definition(), state.id.step);
    start_from(std::move(import), state.id.step, branches, submission, printer);
    note_origin(submission, *origin, state, likeness);
    if (purpose == Purpose::run || definition.has_recording()) {
      keep_past(submission, *origin, definition.first_step(), without_past, printer);
      keep_earlier_models(submission, *origin, printer);
    }
  } else if (!import_path.empty()) {
    const uint64_t step = from_step.value_or(0);
    start_from(import_file(submission.model, import_path, definition.seed(), step,
                           as_is ? Incomplete::take_as_is : Incomplete::refuse, import_options(),
                           settings_of(definition)),
               step, /*branches=*/false, submission, printer);
    note_import(definition);
  }
  warn_of_countless_plots(submission.model->world, !origin && import_path.empty(), printer);
  return submission;
}

void EngineOptions::write_to(RunDefinition& definition) const {
  definition.set_codec(codec_names.at(codec));
  definition.set_balance_off(balance == "off");
  definition.set_instructions(simd_names.at(simd));
  definition.set_block_agents(block_agents);
  definition.set_random_layout_every(random_layout_every);
  definition.set_copies(copies);
  definition.set_rule_timeout_seconds(rule_timeout_seconds);
  definition.mutable_keep_steps()->Add(keep_steps.begin(), keep_steps.end());
  definition.set_keep_every(keep_every.value_or(0));
}

}  // namespace halo
