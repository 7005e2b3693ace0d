#include "cli/options/sample_options.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.hpp"
#include "cluster/upgrades.hpp"
#include "host/machine.hpp"
#include "report/progress_bar.hpp"
#include "scenario/model_options.hpp"
#include "upgrade/stored_model.hpp"

namespace halo::cli {
namespace {

std::string event_of(const SampledWindow& sampled) {
  const SampleWindow& window = sampled.window;
  const WindowResult& result = sampled.result;
  return nlohmann::ordered_json{{"event", "window"},
                                {"from_step", sampled.from_step},
                                {"step", sampled.to_step},
                                {"centre", {window.centre.x, window.centre.y, window.centre.z}},
                                {"side", 2 * window.half_side},
                                {"margin", window.margin},
                                {"full_margin", sampled.full_margin},
                                {"regions", sampled.regions},
                                {"agents", result.agents},
                                {"messages", result.agent_messages},
                                {"voxels", result.voxels},
                                {"updates", result.updates},
                                {"equal", result.difference.empty()},
                                {"difference", result.difference}}
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string sentence_of(const SampledWindow& sampled) {
  const Vec3 centre = sampled.window.centre;
  const WindowResult& result = sampled.result;
  const std::string verdict = result.difference.empty()
                                  ? fmt::format("{} agents, {} messages and {} voxels equal the reference",
                                                result.agents, result.agent_messages, result.voxels)
                                  : result.difference;
  return fmt::format("Steps {} to {} at {:g},{:g},{:g} (regions: {}, {} margin: {:.4g}): {}",
                     sampled.from_step, sampled.to_step, centre.x, centre.y, centre.z, sampled.regions,
                     sampled.full_margin ? "full" : "narrowed", sampled.window.margin, verdict);
}

}  // namespace

void SampleOptions::add_to(CLI::App& command) {
  const std::string group = "Checking a run that is too large for the reference";
  // Off, since it checks only some windows, in place of the copies. It checks a run that the reference could
  // not hold: a window of 2,000 agents over 20 steps took 5.7 s and 270 MB, where two billion agents would
  // need 700 GB. Turn it on for such a run. See journal/sampled-verification.md.
  CLI::Option* sample =
      command.add_flag("--sample", wanted, "Instead, recompute windows of --step from an earlier state")
          ->group(group);
  for (CLI::Option* option : {
           add_number(command, "--from", order.from_step,
                      "0 or a kept step (default: the latest before --step)"),
           add_number(command, "--windows", order.windows, "How many, where regions met (default 4)", 1,
                      100000),
           add_number(command, "--seed", order.seed, "Draws other windows"),
           command.add_option("--at", centres, "A window's centre, instead")
               ->delimiter(',')
               ->type_name("X,Y,Z")
               ->allow_extra_args(false),
           command.add_option("--side", order.side, "Of a window (default: 12 radii)")
               ->check(CLI::PositiveNumber),
           // Off, since a narrow window can miss an agent that was lost on its way in. A third of the margin
           // took a fifth of the updates over 20 steps of `spheres`. Turn it on only if the full margin does
           // not fit. See journal/sampled-verification.md.
           command
               .add_option("--margin", order.margin, "Quicker, but weaker, than all that influence can cross")
               ->check(CLI::NonNegativeNumber),
           command.add_option("--model", model,
                              "The run's model, if it must be built again and has no stored sources"),
           add_number(command, "--threads", order.threads, "Windows at a time (default: the cores)", 1,
                      most_threads),
           add_bytes(command, "--memory-limit", order.memory_bytes,
                     "For all of them (default: the machine's)"),
       }) {
    option->needs(sample)->group(group);
  }
}

void SampleOptions::check(SavedRun& run, std::optional<uint64_t> step, bool json) const {
  SampleOrder complete = order;
  complete.to_step = step;
  if (complete.threads == 0) complete.threads = usable_cores();
  if (complete.memory_bytes == 0) complete.memory_bytes = usable_memory_bytes();
  for (const auto [x, y, z] : centres) {
    const Vec3 size = run.model()->world.size;
    if (!(x >= 0 && x <= size.x && y >= 0 && y <= size.y && z >= 0 && z <= size.z)) {
      throw BadInput(fmt::format("--at must be between 0,0,0 and {:g},{:g},{:g}", size.x, size.y, size.z));
    }
    complete.centres.push_back({x, y, z});
  }

  std::string failure;
  EventPrinter printer(json);
  const std::optional<Bytes> renewed =
      renewed_model(run.stored_model(), run.definition(), model, printer, ModelUse::to_check_saved_steps);
  const ModelPtr rules =
      load_plain_build(renewed ? *renewed : run.stored_model(), settings_of(run.definition()));
  ProgressBar bar;
  const auto report = [&](const SampledWindow& sampled) {
    bar.erase();
    fmt::print("{}\n", json ? event_of(sampled) : sentence_of(sampled));
    std::fflush(stdout);
    if (sampled.result.difference.empty()) return;
    failure = renewed || is_of_earlier_release(run.definition(), sampled.from_step + 1)
                  ? fmt::format(
                        "the saved step differs from what this version of halo computes. Step {} is of halo "
                        "{}, and CHANGELOG.md lists the results that have changed since",
                        sampled.from_step + 1, release_of_step(run.definition(), sampled.from_step + 1))
              : sampled.full_margin
                  ? "the saved step differs from the reference; try `halo check` on the model"
                  : "a window differs, which may be only because --margin is too narrow";
  };
  check_sample(run, rules, complete, report,
               [&](uint64_t step, uint64_t last_step) { bar.draw(step, last_step); });
  if (!failure.empty()) throw std::runtime_error(failure);
}

}  // namespace halo::cli
