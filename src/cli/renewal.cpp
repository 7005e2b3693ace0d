#include "cli/renewal.hpp"

#include <fmt/format.h>

#include "agents/moves.hpp"
#include "cli/local/trial.hpp"
#include "cli/options/model_options.hpp"
#include "cluster/identity.hpp"
#include "model/compile.hpp"
#include "model/description.hpp"
#include "model/load.hpp"
#include "model/unrecorded_options.hpp"
#include "output/import/duplicate_finder.hpp"
#include "output/late_salt.hpp"

namespace halo::cli {
namespace {

/// Of agents and voxels. One core takes up to about a minute for them.
constexpr uint64_t most_updates_tried = uint64_t{1} << 26;

/// The first letter of what a trial answers. The rest is for the user.
enum Finding : char { agrees = 'a', untried = 'u', differs = 'd', has_twins = 't' };

/// The digests of the steps that the run has computed and saved. If the history is lost, the last stands in.
std::map<uint64_t, std::string> saved_digests(SavedRun& run, uint64_t last_step) {
  std::map<uint64_t, std::string> digests;
  const auto add = [&](const SavedStep& saved) {
    if (saved.step() > run.definition().first_step() && saved.step() <= last_step)
      digests[saved.step()] = saved.digest();
  };
  try {
    run.for_each_saved_step(add, last_step);
  } catch (const std::runtime_error&) {
    add(run.metadata().last_saved());
  }
  return digests;
}

/// Computes the steps again, as far as that is cheap.
std::string retrace(const ModelPtr& model, const TrialStart& start, const TrialRoom& room,
                    const std::map<uint64_t, std::string>& digests, bool may_have_twins) {
  std::string finding = fmt::format("{:c}its steps are too large to try the model on", +untried);
  Trial trial(model, start, room);
  trial.most_updates = most_updates_tried;
  try {
    for (uint64_t step = start.step; step < digests.rbegin()->first;) {
      step = may_have_twins ? step + 1 : digests.upper_bound(step)->first;
      DuplicateFinder finder;
      const UnsavedRun::Visit add_ids = [&](const ChunkView& chunk) {
        for (const AgentColumns& agents : chunk.kinds)
          std::for_each_n(agents.ids, agents.count, [&](Id id) { finder.add({id}); });
      };
      Digest digest = trial.step_to(step, may_have_twins ? add_ids : nullptr);
      if (const auto twice = std::move(finder).find()) {
        return fmt::format("{:c}two agents of step {} had the id {}", +has_twins, step,
                           to_string(twice->first.id));
      }
      if (!digests.contains(step) || finding[0] == differs) continue;
      digest += digest_of(model->world, {.globals = trial.globals()});
      finding = digest.hex() == digests.at(step)
                    ? std::string(1, agrees)
                    : fmt::format(
                          "{:c}the model now gives another step {}, as it may also after a fix in "
                          "CHANGELOG.md",
                          +differs, step);
      if (finding[0] == differs && !may_have_twins) break;
    }
  } catch (const std::runtime_error& error) {
    if (trial.updates <= most_updates_tried)
      return fmt::format("{:c}its steps cannot be computed again: {}", +differs, error.what());
  }
  return finding;
}

std::string finding_about(const std::shared_ptr<SavedRun>& run, ByteView renewed, uint64_t last_step,
                          bool may_have_twins, MachineShare share) {
  const std::map<uint64_t, std::string> digests = saved_digests(*run, last_step);
  const ModelPtr model = load_model(renewed, settings_of(run->definition()));
  const TrialRoom room(model->world, run->metadata().last_saved().agents(), share);
  if (!room.holds(2)) return fmt::format("{:c}its steps are too large to try the model on", +untried);
  const std::optional<TrialStart> start = beginning_of(run, model);
  if (!start) return fmt::format("{:c}its first state is not here, to try the model on", +untried);
  if (digests.empty()) return {agrees};
  return try_apart([&] { return retrace(model, *start, room, digests, may_have_twins); })
      .value_or(fmt::format("{:c}the model now crashes or hangs in its steps", +differs));
}

BadInput options_are_needed(const std::string& doubt, const stored::Source& now) {
  return BadInput(
      fmt::format("the run has no record of its compiler's options, and {}. If it is to go on with this "
                  "source, state the "
                  "options that it was built with, such as -include or -D. If there were none: HALO_CXX={}",
                  doubt, now.compiler_command()));
}

}  // namespace

std::string try_on_saved_steps(const std::shared_ptr<SavedRun>& run, ByteView renewed, uint64_t last_step,
                               MachineShare share, EventPrinter& printer) {
  if (description_of_run(run->stored_model()).release().version() != released_version) return "";
  const RunIdentity held(run->stored_model(), run->definition()), wanted(renewed, RunDefinition());
  const auto is_dropped = [&](const auto& setting) { return !wanted.values.contains(setting.first); };
  if (compare(held, wanted, {RunIdentity::Part::code}).is_different() ||
      std::ranges::any_of(held.given, is_dropped))
    return "";  // It is known to be another model, and makes a branch.
  const stored::Source& now = wanted.source;
  const bool may_be_another = held.source.shipped().empty() && now.shipped().empty() && !now.units().empty();
  const bool may_have_twins = run->definition().first_salted_step() != 0;
  if (!may_be_another && !may_have_twins) return "";

  std::string finding = finding_about(run, renewed, last_step, may_have_twins, share);
  if (finding[0] == has_twins) {
    throw BadInput(fmt::format(
        "the run cannot go on: {}, so its results are wrong. halo {} did that to runs that imported another "
        "run's agents. Run it again from the imported file",
        finding.substr(1), released_version));
  }
  if (!may_be_another) return "";
  if (const std::string line = line_compiled_otherwise(plugin_in(run->stored_model()), now); !line.empty())
    finding = fmt::format("{:c}its plug-in was built from another text of {}", +differs, line);
  if (finding[0] != differs) return is_compiler_chosen() ? "" : finding.substr(1);
  if (!is_compiler_chosen()) throw options_are_needed(finding.substr(1), now);
  printer.warning(fmt::format("this may not be the run's model: {}.", finding.substr(1)));
  return "";
}

void adopt_model(const std::shared_ptr<SavedRun>& run, Bytes renewed, const Renewal& renewal,
                 EventPrinter& printer) {
  const stored::Source now = description_of_run(renewed).source();
  if (!renewal.other_compiler) refuse_other_compiler(description_of_run(run->stored_model()).source(), now);
  if (const std::string doubt = try_on_saved_steps(run, renewed, UINT64_MAX, {}, printer); !doubt.empty())
    throw options_are_needed(doubt, now);
  run->amend(std::move(renewed));
}

}  // namespace halo::cli
