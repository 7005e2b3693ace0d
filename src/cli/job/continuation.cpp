#include "cli/job/continuation.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <fstream>

#include "base/presence.hpp"
#include "cli/opened_run.hpp"
#include "cli/stored_model.hpp"
#include "cluster/client/model_replacer.hpp"
#include "model/description.hpp"
#include "model/rebuild.hpp"
#include "model/sources.hpp"
#include "output/import/input_files.hpp"

namespace halo::cli {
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

void add_what_is_inherited(const RunDefinition& parent, JobOrigin& origin) {
  origin.set_model_hash(parent.model_hash());
  *origin.mutable_settings() = parent.settings();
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
void inherit_options(const RunDefinition& earlier, RunDefinition& run) {
  if (!run.has_save_every() && earlier.has_save_every()) run.set_save_every(earlier.save_every());
  if (run.keep_steps().empty()) *run.mutable_keep_steps() = earlier.keep_steps();
  if (run.keep_every() == 0) run.set_keep_every(earlier.keep_every());
  if (run.rule_timeout_seconds() == 0) run.set_rule_timeout_seconds(earlier.rule_timeout_seconds());
}

class Comparison {
 public:
  Comparison(const ScenarioOptions& asked, const fs::path& latest, EventPrinter& printer)
      : asked_(asked),
        latest_(latest),
        printer_(printer),
        archive_(open(latest)),
        description_(description_of_run(archive_->stored_model())),
        origin_(origin_of(archive_->definition(), latest.parent_path())),
        parent_(asked.from.empty() || !is_there(asked.from) ? nullptr : open(asked.from, asked.from_run)) {}

  const JobOrigin& origin() const { return origin_; }
  /// False if the archive is of another release, and lacks the sources of its model.
  bool has_own_model() const {
    return is_for_this_release(description_) || can_rebuild(description_.source());
  }

  void require_same_model() const {
    if (!asked_.model.model.empty()) {
      const BuiltModel built = asked_.model.build(printer_);
      auto differences = differences_in_model(*archive_, built).value_or(std::vector<std::string>());
      if (const stored::Source listed = sources_listed_in(latest_.parent_path());
          differences.empty() && !has_files(description_.source()) && has_files(listed) &&
          has_files(built.source))
        differences = differences_between(listed, built.source);
      if (!differences.empty()) refuse("another model", fmt::to_string(fmt::join(differences, ", ")));
    } else if (parent_ && !origin_.model_hash().empty() &&
               parent_->definition().model_hash() != origin_.model_hash()) {
      refuse("another model", "it did not begin with that of " + asked_.from);
    }
  }

  void require_same_seed() const {
    const uint64_t seed = archive_->definition().seed();
    if (asked_.seed.value_or(parent_ ? parent_->definition().seed() : seed) != seed)
      refuse("another seed", fmt::format("its seed is {}", seed));
  }

  /// A parameter that is left out is the model's default, or what --from gave the first job.
  void require_same_settings() const {
    const Settings held = settings_of(archive_->definition());
    Settings wanted = asked_.model.settings();
    const auto& inherited = parent_ ? parent_->definition().settings() : origin_.settings();
    if (leaves_the_rest(asked_)) wanted.insert(held.begin(), held.end());
    wanted.insert(inherited.begin(), inherited.end());
    std::vector<std::string> differences;
    for (const auto& [key, value] : held) {
      if (!wanted.contains(key) || wanted[key] != value)
        differences.push_back(fmt::format("{}={}", key, value));
    }
    for (const auto& [key, value] : wanted) {
      if (!held.contains(key)) differences.push_back("the default " + key);
    }
    if (!differences.empty())
      refuse("another set of parameters", fmt::format("it has {}", fmt::join(differences, ", ")));
  }

  /// Each archive has all that was recorded before it, in one layout.
  void require_same_recording(const RunDefinition& run) const {
    const std::string held = record_flags_of(archive_->definition());
    const char* otherwise = archive_->definition().has_recording() ? "only the model's tables" : "none";
    if (held != record_flags_of(run))
      refuse("another recording", "it has " + (held.empty() ? otherwise : held));
  }

  /// By its contents, or by its name once it is gone.
  void require_same_first_state(const ModelPtr& model) const {
    const fs::path path = first_state_in(asked_);
    if (path.empty()) return;
    std::string why = fmt::format("it is not known to have begun with {} as that is now", path.string());
    try {
      if (is_there(path)
              ? is_origin(model)
              : path == origin_.path() && asked_.from_step.value_or(origin_.step()) == origin_.step())
        return;
    } catch (const BadInput& error) {
      why = error.what();
    }
    refuse("another first state",
           why + ". To go on with it all the same, leave out --import, --from and --from-step");
  }

 private:
  bool is_origin(const ModelPtr& model) const {
    if (parent_) {
      const Manifest& state = parent_->state(asked_.from_step);
      return state.id.step == origin_.step() && state.digest.hex() == origin_.hash();
    }
    return asked_.from_step.value_or(0) == origin_.step() &&
           InputFiles(model, asked_.import_path, Incomplete::take_as_is, asked_.import_options()).hash() ==
               origin_.hash();
  }

  [[noreturn]] void refuse(const std::string& what, const std::string& detail) const {
    throw BadInput(fmt::format("{} is of a run with {}: {}. For a new run, name another folder",
                               latest_.string(), what, detail));
  }

  const ScenarioOptions& asked_;
  const fs::path latest_;
  EventPrinter& printer_;
  const std::shared_ptr<SavedRun> archive_;
  const stored::Description description_;
  const JobOrigin origin_;
  const std::shared_ptr<SavedRun> parent_;  ///< the run that --from names, while it is there
};

Submission begin_run(const ScenarioOptions& asked, EventPrinter& printer) {
  Submission submission = asked.prepare(printer);
  JobOrigin& origin = *submission.definition.mutable_job_origin() = origin_of_import(submission.definition);
  origin.set_path(first_state_in(asked).string());
  if (!asked.from.empty()) add_what_is_inherited(open(asked.from, asked.from_run)->definition(), origin);
  submission.origin = 0;  // a run of another cluster
  return submission;
}

ScenarioOptions going_on_from(const fs::path& archive, uint64_t steps) {
  ScenarioOptions rest;
  rest.from = archive;
  rest.stored_model = true;
  rest.past_treatments = true;  // This is no branch, even if the model is built again.
  rest.steps = steps;
  return rest;
}

/// So that whoever archives the run, by whichever command, takes the chain's earlier rows along.
void note_earlier_rows(const fs::path& archive, RunDefinition& run) {
  const RunMetadata earlier = open(archive)->metadata();
  if (!earlier.definition().has_recording()) return;
  run.mutable_job_origin()->set_recorded_from(earlier.recording().first_step());
  run.mutable_job_origin()->set_continued_archive(fs::canonical(archive).string());
}

/// What `named` names must be so of the archive. The rest is from `asked`.
Submission continue_run(const ScenarioOptions& asked, const ScenarioOptions& named, const fs::path& latest,
                        EventPrinter& printer) {
  const Comparison comparison(named, latest, printer);
  comparison.require_same_model();
  comparison.require_same_seed();
  comparison.require_same_settings();

  ScenarioOptions rest = going_on_from(latest, asked.steps);
  if (!comparison.has_own_model()) rest.model.model = named.model.model;
  rest.save_every = asked.save_every;
  rest.record = asked.record;
  rest.record.continues_origin = true;
  Submission submission = rest.prepare(printer);
  comparison.require_same_first_state(submission.model);
  comparison.require_same_recording(submission.definition);
  *submission.definition.mutable_job_origin() = comparison.origin();
  note_earlier_rows(latest, submission.definition);
  return submission;
}

}  // namespace

Submission prepare_job(const ScenarioOptions& asked, const EngineOptions& engine,
                       const std::optional<fs::path>& latest, const std::set<std::string>& own_runs,
                       EventPrinter& printer) {
  const RunDefinition earlier = latest ? open(*latest)->definition() : RunDefinition();
  const ScenarioOptions named = own_runs.contains(identity_of(earlier)) ? ScenarioOptions() : asked;
  Submission submission = latest ? continue_run(asked, named, *latest, printer) : begin_run(asked, printer);
  engine.write_to(submission.definition);
  if (leaves_the_rest(asked)) inherit_options(earlier, submission.definition);
  note_model(submission.plugin, submission.definition);
  return submission;
}

Submission continue_from(const fs::path& archive, const RunDefinition& run, EventPrinter& printer) {
  Submission submission = going_on_from(archive, run.steps()).prepare(printer);
  const RunDefinition start = std::exchange(submission.definition, run);
  RunDefinition& rest = submission.definition;
  rest.clear_meter_reach();
  rest.MergeFrom(start);
  note_earlier_rows(archive, rest);
  return submission;
}

}  // namespace halo::cli
