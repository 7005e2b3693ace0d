#include "batch/continuation.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <fstream>

#include "access/opened_run.hpp"
#include "base/presence.hpp"
#include "base/release.hpp"
#include "base/scratch_folder.hpp"
#include "cluster/client/model_replacer.hpp"
#include "cluster/identity.hpp"
#include "migrate/released_datasets.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/load.hpp"
#include "model/rebuild.hpp"
#include "model/sources.hpp"
#include "output/import/input_files.hpp"
#include "platform/real/files.hpp"
#include "upgrade/stored_model.hpp"

namespace halo::batch {
namespace {

namespace fs = std::filesystem;

std::shared_ptr<SavedRun> open(const fs::path& path, uint64_t run = 0) {
  return OpenedRun({.place = {.cluster = path}, .run = run}).saved();
}

/// Empty for the model's own first state.
fs::path first_state_in(const ScenarioOptions& asked) {
  const fs::path path = asked.from.empty() ? asked.import_path : asked.from;
  return path.empty() ? path : (fs::absolute(path) / "").lexically_normal().parent_path();
}

JobOrigin origin_of_import(const RunDefinition& run) {
  JobOrigin origin;
  origin.set_hash(run.import_hash());
  origin.set_step(run.first_step());
  return origin;
}

void add_what_is_inherited(SavedRun& parent, const Submission& run, JobOrigin& origin) {
  const RunIdentity identity(parent.stored_model(), parent.definition());
  origin.set_model_hash(identity.plugin_hash);
  *origin.mutable_settings() = parent.definition().settings();
  origin.set_seed(identity.seed);
  origin.set_run(parent.metadata().id());
  origin.mutable_values()->insert(identity.values.begin(), identity.values.end());
  origin.set_has_other_code(
      compare(identity, RunIdentity(run.plugin, run.definition), {RunIdentity::Part::code}).is_different());
}

/// The run that --from names, or null once it is gone. A cluster's file outlives the cluster and its runs.
std::shared_ptr<SavedRun> parent_if_there(const ScenarioOptions& asked) {
  constexpr uint64_t patience_with_cluster_s = 10;
  if (asked.from.empty() || !is_there(asked.from)) return nullptr;
  try {
    auto parent = OpenedRun({.place = {.cluster = asked.from, .timeout_s = patience_with_cluster_s},
                             .run = asked.from_run})
                      .saved();
    parent->stored_model();
    return parent;
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

/// The archives of release 0.1 name only the state that their own job began with. That is an earlier archive
/// in the same folder, except for the first job.
JobOrigin origin_of(RunDefinition run, const fs::path& folder) {
  while (!run.has_job_origin()) {
    const std::string name = fmt::format("step-{}", run.first_step());
    std::optional<RunDefinition> earlier;
    for (const fs::path& path : paths_in(folder)) {
      if (path.filename() != name && !path.filename().string().starts_with(name + "-job-")) continue;
      const std::shared_ptr<SavedRun> archive = open(path);
      if (archive->state().digest.hex() == run.import_hash() &&
          archive->definition().first_step() < run.first_step())
        earlier = archive->definition();
    }
    if (!earlier) return origin_of_import(run);
    run = *earlier;
  }
  return run.job_origin();
}

/// The archives of release 0.1 store no sources. Its script listed their checksums beside them. A plug-in
/// among them says nothing, since it must be built again.
stored::Source sources_listed_in(const fs::path& folder) {
  stored::Source source;
  std::ifstream list(folder / (is_there(folder / "all-sources") ? "all-sources" : "sources"));
  uint64_t checksum = 0;
  for (std::string name; list >> std::hex >> checksum >> std::ws && std::getline(list, name);) {
    if (name.ends_with(".so")) continue;
    stored::File& file = *source.add_files();
    file.set_path(name);
    file.set_checksum(checksum);
  }
  return source;
}

/// A job that names neither a model nor --from leaves to the archive all that it does not give.
bool leaves_the_rest(const ScenarioOptions& asked) { return asked.model.model.empty() && asked.from.empty(); }

/// Those of the engine's options that decide what is kept, and whether the run can go on.
void inherit_options(const RunDefinition& earlier, const EngineOptions& given, RunDefinition& run) {
  if (!run.has_save_every() && earlier.has_save_every()) run.set_save_every(earlier.save_every());
  if (run.keep_steps().empty()) *run.mutable_keep_steps() = earlier.keep_steps();
  if (!given.keep_every) run.set_keep_every(earlier.keep_every());
  if (run.rule_timeout_seconds() == 0) run.set_rule_timeout_seconds(earlier.rule_timeout_seconds());
}

/// False if the stored `model` is of another release, and lacks its sources, or the job names a plug-in that
/// was built for this one. That may link what the sources alone do not give.
bool can_do_without_named_model(ByteView model, const ScenarioOptions& asked) {
  const stored::Description description = description_of_run(model);
  return is_for_this_release(description) ||
         (can_rebuild(description.source()) && !asked.model.model.ends_with(".so"));
}

/// What a job's words mean for the chain whose latest archive it has found.
class ChainRequest {
 public:
  using Part = RunIdentity::Part;

  ChainRequest(const ScenarioOptions& asked, const fs::path& latest)
      : asked_(asked),
        latest_(latest),
        archive_(open(latest)),
        origin_(origin_of(archive_->definition(), latest.parent_path())),
        parent_(parent_if_there(asked)),
        held_(archive_->stored_model(), archive_->definition()) {
    if (!has_files(held_.source))
      *held_.source.mutable_files() = sources_listed_in(latest.parent_path()).files();
  }

  const JobOrigin& origin() const { return origin_; }
  bool has_own_model() const { return can_do_without_named_model(archive_->stored_model(), asked_); }

  /// Where the sources cannot be compared, to name a model is to say that it is the chain's.
  void require_named_model(EventPrinter& printer) const {
    if (asked_.model.model.empty()) return;
    const BuiltModel built = asked_.model.build(printer);
    const Likeness likeness =
        compare(held_, RunIdentity(read_file(built.plugin), built.source), {Part::code});
    if (!contradicts_stored_model(likeness, archive_->stored_model())) return;
    refuse(likeness.text() +
           (likeness.is_different() ? "" : ". To go on with it all the same, give only --steps"));
  }

  /// `rest` is the chain's run as it would go on.
  void require_same_run(Submission& rest) const {
    RunIdentity wanted = with_asked_values(rest);
    RunDefinition as_asked;
    as_asked.mutable_settings()->insert(wanted.given.begin(), wanted.given.end());
    for (const std::string& name : respelt_by(rest.definition, as_asked)) note_respelt(name, rest.definition);
    wanted.seed =
        asked_.seed.value_or(asked_.from.empty() ? held_.seed : parents_seed().value_or(held_.seed));
    Likeness likeness = compare(held_, wanted, {Part::values, Part::seed, Part::recording});
    if (const std::string why = why_another_first_state(rest.model); !why.empty()) {
      likeness.differences.push_back({Part::first_state, "first state", why});
    } else if (!asked_.from.empty()) {
      add_what_from_leaves_open(likeness);
    }
    if (likeness.is_same()) return;
    refuse(likeness.text() + ". To go on with it all the same, " +
           (has_own_model() ? "give only --steps" : "leave out --import, --from and --from-step"));
  }

 private:
  /// A parameter that is left out is the model's default, or what --from gave the first job.
  RunIdentity with_asked_values(const Submission& rest) const {
    Settings settings = migrate::with_stored_names(asked_.model.settings(), *archive_);
    if (leaves_the_rest(asked_)) settings.merge(settings_of(archive_->definition()));
    for (const auto& [name, value] : parent_ ? parent_->definition().settings() : origin_.settings()) {
      if (held_.values.contains(name)) settings.emplace(name, value);
    }
    if (settings == settings_of(rest.definition)) return {rest.plugin, rest.definition};
    RunDefinition run = rest.definition;
    *run.mutable_settings() = {settings.begin(), settings.end()};
    return {model_to_store(rest.plugin, held_.source,
                           *load_model(rest.plugin, settings, asked_.model.datasets())),
            run};
  }

  std::optional<uint64_t> parents_seed() const {
    if (parent_) return parent_->definition().seed();
    return origin_.has_seed() ? std::optional(origin_.seed()) : std::nullopt;
  }

  /// --from means its run's model and seed, unless others are given.
  void add_what_from_leaves_open(Likeness& likeness) const {
    const auto add = [&](Part part, const char* what, bool is_certain) {
      likeness.differences.push_back(
          {part, what,
           fmt::format("it {} with that of {}", is_certain ? "did not begin" : "is not known to have begun",
                       asked_.from),
           is_certain});
    };
    if (!asked_.seed && !parents_seed()) add(Part::seed, "seed", false);
    if (!asked_.model.model.empty()) return;
    const bool was_noted = origin_.has_seed();
    Likeness::Is code = Likeness::Is::unknown;
    if (parent_)
      code =
          compare(held_, RunIdentity(parent_->stored_model(), parent_->definition()), {Part::code}).verdict();
    if (code == Likeness::Is::different || origin_.has_other_code()) return add(Part::code, "model", true);
    if (code == Likeness::Is::unknown && !was_noted && origin_.model_hash() != held_.plugin_hash)
      add(Part::code, "model", false);
  }

  /// By its contents, or by its name once it is gone.
  std::string why_another_first_state(const ModelPtr& model) const {
    const fs::path path = first_state_in(asked_);
    try {
      if (path.empty() || is_origin(path, model)) return "";
    } catch (const BadInput& error) {
      return error.what();
    }
    return fmt::format("it is not known to have begun with {} as that is now", path.string());
  }

  bool is_origin(const fs::path& path, const ModelPtr& model) const {
    if (parent_) {
      const Manifest& state = parent_->state(asked_.from_step);
      // Two runs may come to one state with other observables.
      const RunIdentity now(parent_->stored_model(), parent_->definition());
      RunIdentity then = now;
      for (const auto& [name, value] : origin_.values()) then.values[name] = value;
      return state.id.step == origin_.step() && state.digest.hex() == origin_.hash() &&
             compare(then, now).is_same();
    }
    if (!asked_.from.empty() || !is_there(path)) {
      return path == origin_.path() && asked_.from_step.value_or(origin_.step()) == origin_.step() &&
             (asked_.from_run == 0 || origin_.run() == 0 || asked_.from_run == origin_.run());
    }
    return asked_.from_step.value_or(0) == origin_.step() &&
           InputFiles(model, asked_.import_path, Incomplete::take_as_is, asked_.import_options()).hash() ==
               origin_.hash();
  }

  [[noreturn]] void refuse(const std::string& difference) const {
    throw BadInput(fmt::format("{} is of a run with {}. For a new run, name another folder", latest_.string(),
                               difference));
  }

  const ScenarioOptions& asked_;
  const fs::path latest_;
  const std::shared_ptr<SavedRun> archive_;
  const JobOrigin origin_;
  const std::shared_ptr<SavedRun> parent_;
  RunIdentity held_;
};

Submission begin_run(const ScenarioOptions& asked, EventPrinter& printer) {
  Submission submission = asked.prepare(printer);
  JobOrigin& origin = *submission.definition.mutable_job_origin() = origin_of_import(submission.definition);
  origin.set_path(first_state_in(asked).string());
  if (!asked.from.empty()) add_what_is_inherited(*open(asked.from, asked.from_run), submission, origin);
  submission.origin = 0;  // a run of another cluster
  return submission;
}

fs::path kept_model(const JobFolder& folder) { return folder.path / "model.so"; }
fs::path kept_definition(const JobFolder& folder) { return folder.path / "definition"; }

/// The run that `start` began, and has left no archive of.
Submission begin_again(ScenarioOptions asked, const JobFolder& start, EventPrinter& printer) {
  RunDefinition began;
  if (!began.ParseFromString(string_of(read_file(kept_definition(start)))))
    throw BadInput(fmt::format("{} is damaged: submit the job anew", kept_definition(start).string()));
  Bytes model = read_file(kept_model(start));
  const std::string named = can_do_without_named_model(model, asked) ? "" : asked.model.model;
  if (std::optional<Bytes> renewed = renewed_model(model, began, named, printer)) model = std::move(*renewed);
  began.set_engine_version(halo_version);  // which computes every step
  const ScratchFolder scratch;
  write_file(scratch / "model.so", model);
  asked.model.model = scratch / "model.so";
  asked.model.given = {.settings = settings_of(began)};
  asked.seed = began.seed();
  asked.from_here = asked.other_compiler = true;  // The first start has settled those.
  if (!first_state_in(asked).empty()) asked.from_step = began.first_step();
  if (fs::is_regular_file(asked.from)) asked.from_run = began.job_origin().run();
  Submission submission = asked.prepare(printer);
  const Likeness likeness =
      compare(RunIdentity(model, began), RunIdentity(submission.plugin, submission.definition));
  if (!likeness.is_same()) {
    throw BadInput(
        fmt::format("before it was requeued, this job had begun a run with {}. Put back the files that it "
                    "named, or submit it anew",
                    likeness.text()));
  }
  submission.plugin = std::move(model);
  submission.definition.set_model_name(began.model_name());
  *submission.definition.mutable_job_origin() = began.job_origin();
  submission.origin = 0;
  return submission;
}

ScenarioOptions going_on_from(const fs::path& archive, uint64_t steps) {
  ScenarioOptions rest;
  rest.from = archive;
  rest.stored_model = true;
  rest.from_here = true;  // This is no branch, even if the model is built again.
  rest.steps = steps;
  return rest;
}

/// So that whoever archives the run, by whichever command, takes the chain's earlier rows along, and no
/// others.
void note_earlier_jobs(const fs::path& archive, Submission& submission) {
  const RunMetadata earlier = open(archive)->metadata();
  RunDefinition& run = submission.definition;
  note_model(submission.plugin, run);
  if (run.has_job_origin()) note_upgrades_of_chain(earlier.definition(), run);
  if (!earlier.definition().has_recording()) return;
  run.mutable_job_origin()->set_recorded_from(earlier.recording().first_step());
  run.mutable_job_origin()->set_continued_archive(fs::canonical(archive).string());
}

/// What `named` names must be so of the archive. The rest is from `asked`.
Submission continue_run(const ScenarioOptions& asked, const ScenarioOptions& named, const fs::path& latest,
                        EventPrinter& printer) {
  const ChainRequest request(named, latest);
  request.require_named_model(printer);

  ScenarioOptions rest = going_on_from(latest, asked.steps);
  if (!request.has_own_model()) rest.model.model = named.model.model;
  rest.other_compiler = asked.other_compiler;
  rest.without_past = asked.without_past;
  rest.as_is = asked.as_is;
  rest.save_every = asked.save_every;
  rest.record = asked.record;
  rest.record.continues_origin = true;
  Submission submission = rest.prepare(printer);
  request.require_same_run(submission);
  *submission.definition.mutable_job_origin() = request.origin();
  note_earlier_jobs(latest, submission);
  return submission;
}

}  // namespace

Submission prepare_job(const ScenarioOptions& asked, const EngineOptions& engine,
                       const std::optional<fs::path>& latest, const std::vector<JobFolder>& earlier_starts,
                       EventPrinter& printer) {
  const RunDefinition earlier = latest ? open(*latest)->definition() : RunDefinition();
  bool is_own_run = false;
  const JobFolder* beginner = nullptr;
  for (const JobFolder& start : earlier_starts) {
    is_own_run |= string_of(read_if_there(start.run_note()).value_or(Bytes())) == identity_of(earlier);
    if (is_there(kept_definition(start))) beginner = &start;
  }
  Submission submission = latest
                              ? continue_run(asked, is_own_run ? ScenarioOptions() : asked, *latest, printer)
                          : beginner != nullptr ? begin_again(asked, *beginner, printer)
                                                : begin_run(asked, printer);
  engine.write_to(submission.definition);
  if (leaves_the_rest(asked)) inherit_options(earlier, engine, submission.definition);
  note_model(submission.plugin, submission.definition);
  return submission;
}

void keep_for_requeue(const Submission& submission, const JobFolder& folder) {
  replace_file(kept_model(folder), submission.plugin);
  replace_file(kept_definition(folder), view_of(submission.definition.SerializeAsString()));
}

bool needs_new_plugin(const fs::path& archive) {
  return !is_for_this_release(description_of_run(open(archive)->stored_model()));
}

Submission continue_from(const fs::path& archive, const RunDefinition& run, bool without_past,
                         EventPrinter& printer) {
  ScenarioOptions options = going_on_from(archive, run.steps());
  options.without_past = without_past;
  options.as_is = true;  // The job's start has settled that.
  Submission submission = options.prepare(printer);
  const RunDefinition start = std::exchange(submission.definition, run);
  RunDefinition& rest = submission.definition;
  rest.clear_meter_reach();
  rest.clear_respelt();
  rest.clear_ancestry();
  rest.MergeFrom(start);
  note_earlier_jobs(archive, submission);
  return submission;
}

}  // namespace halo::batch
