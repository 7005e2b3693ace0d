#include "upgrade/renewal.hpp"

#include <fmt/format.h>

#include "agents/moves.hpp"
#include "local/trial.hpp"
#include "model/description.hpp"
#include "model/load.hpp"
#include "output/import/duplicate_finder.hpp"
#include "output/late_salt.hpp"

namespace halo {
namespace {

/// Of agents and voxels. One core takes up to about a minute for them.
constexpr uint64_t most_updates_searched = uint64_t{1} << 26;

constexpr std::string_view no_twins = "none";

/// Words for the first id that a step has twice, or `no_twins`. Throws if it cannot tell.
std::string search_for_twins(const ModelPtr& model, const TrialStart& start, const TrialRoom& room,
                             const Manifest& last) {
  Trial trial(model, start, room);
  trial.most_updates = most_updates_searched;
  Digest digest;
  for (uint64_t step = std::min(start.step + 1, last.id.step); step <= last.id.step; ++step) {
    DuplicateFinder finder;
    digest = trial.step_to(step, [&](const ChunkView& chunk) {
      for (const AgentColumns& agents : chunk.kinds)
        std::for_each_n(agents.ids, agents.count, [&](Id id) { finder.add({id}); });
    });
    if (const auto twice = std::move(finder).find())
      return fmt::format("two agents of step {} had the id {}", step, to_string(twice->first.id));
  }
  digest += digest_of(model->world, {.globals = trial.globals()});
  if (digest != last.digest) throw std::runtime_error("these were not the run's steps");
  return std::string(no_twins);
}

/// An imported file's state, if `run` holds that. Otherwise the model's own first state: a run that began
/// --from another goes back to no import if it can be reached from there.
TrialStart earliest_start(const std::shared_ptr<SavedRun>& run, const ModelPtr& model) {
  const bool began_from_a_run = run->definition().import_hash() == run->metadata().imported().digest();
  std::optional<TrialStart> imported = began_from_a_run ? std::nullopt : beginning_of(run, model);
  return imported ? std::move(*imported) : TrialStart{run->definition().seed()};
}

}  // namespace

void refuse_possible_twins(const std::shared_ptr<SavedRun>& run, std::optional<uint64_t> step,
                           ByteView plugin, bool as_is, MachineShare share) {
  if (run->definition().first_salted_step() == 0) return;
  const Manifest& state = run->state(step);
  if (state.id.step >= run->definition().first_salted_step()) return;  // It has gone on since.
  std::optional<std::string> found;
  try {
    const ModelPtr model = load_model(plugin, settings_of(run->definition()));
    if (const TrialRoom room(model->world, state.agents, share); room.holds(2)) {
      const TrialStart start = earliest_start(run, model);
      found = try_apart([&] { return search_for_twins(model, start, room, state); });
    }
  } catch (const BadInput&) {  // A branch's model need not take the run's parameters.
    found.reset();
  }
  if (found == no_twins || (!found && as_is)) return;
  const std::string cause =
      fmt::format("halo {} did that to runs that imported another run's agents", released_version);
  if (found) {
    throw BadInput(fmt::format(
        "the run cannot go on: {}, so its results are wrong. {}. Run it again from the imported file", *found,
        cause));
  }
  throw BadInput(
      fmt::format("halo cannot compute this run's steps again, to rule out that one had an id twice, which "
                  "makes its results "
                  "wrong. {}. If it goes back to an --import of agents that had grown with the same seed, "
                  "run it again from that "
                  "file. Otherwise give --as-is",
                  cause));
}

void adopt_model(const std::shared_ptr<SavedRun>& run, Bytes renewed, const Renewal& renewal) {
  if (!renewal.other_compiler)
    refuse_other_compiler(description_of_run(run->stored_model()).source(),
                          description_of_run(renewed).source());
  run->amend(std::move(renewed));
}

void refuse_other_compiler(const stored::Source& then, const stored::Source& now) {
  const auto family_of = [](const stored::Source& source) -> std::string_view {
    return source.compiler().find("clang") == std::string::npos ? "g++" : "clang++";
  };
  if (!then.shipped().empty() || now.compiler().empty() || family_of(then) == family_of(now)) return;
  throw BadInput(
      fmt::format("{0} built the run's model, and {1} may give it other bits. "
                  "Install {0} and set HALO_CXX to it, or give --other-compiler to go on with {1}",
                  family_of(then), family_of(now)));
}

}  // namespace halo
