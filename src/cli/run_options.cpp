#include "cli/run_options.hpp"

#include <map>

#include "cli/commands.hpp"
#include "model/files.hpp"
#include "model/load.hpp"
#include "model/resolve.hpp"

namespace halo::cli {
namespace {

const std::map<std::string, RunDefinition::Codec> codecs = {
    {"auto", RunDefinition::AUTOMATIC}, {"raw", RunDefinition::RAW}, {"delta", RunDefinition::DELTA}};

const std::map<std::string, RunDefinition::Instructions> instruction_sets = {
    {"scalar", RunDefinition::SCALAR}, {"avx2", RunDefinition::AVX2}, {"avx512", RunDefinition::BEST}};

}  // namespace

void ScenarioOptions::add_to(CLI::App& command) {
  model.add_to(command);
  add_number(command, "--seed", seed, "Decides every random number")->required();
  add_number(command, "--steps", steps, "The last step", 0, most_steps)->required();
  add_number(command, "--save-every", save_every,
             "Save at multiples of this; 0: only the last step; default: chosen from the cost of a save", 0,
             most_steps);
}

Submission ScenarioOptions::prepare() const {
  const Settings settings = model.settings();
  const std::filesystem::path plugin = resolve_model(model.model);
  Submission submission{.plugin = read_file(plugin), .model = load_model(plugin, settings)};
  RunDefinition& definition = submission.definition;
  definition.set_model_name(std::filesystem::path(model.model).stem());
  definition.mutable_settings()->insert(settings.begin(), settings.end());
  definition.set_seed(seed);
  definition.set_steps(steps);
  if (save_every) definition.set_save_every(*save_every);
  definition.set_engine_version(HALO_VERSION);
  return submission;
}

void EngineOptions::add_to(CLI::App& command) {
  add_number(command, "--copies", copies, "How many copies make a step saved (default 2)", 2, 16);
  add_number(command, "--keep", keep_steps, "Save these steps, and keep them when later ones are saved")
      ->type_name("N,N,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_number(command, "--keep-every", keep_every, "Likewise for every multiple of this");

  const std::string tuning = "Options that change the speed, and never the result";
  command.add_option("--halo-codec", codec, "How ghosts travel (default auto)")
      ->check(CLI::IsMember(codecs))
      ->group(tuning);
  command.add_option("--balance", balance, "Whether regions follow the load (default on)")
      ->check(CLI::IsMember({"on", "off"}))
      ->group(tuning);
  command.add_option("--simd", simd, "The widest instructions to use, if the processor has them")
      ->check(CLI::IsMember(instruction_sets))
      ->group(tuning);
  add_number(command, "--block-agents", block_agents, "About how many agents a block holds", 1, 1U << 30)
      ->group(tuning);
  add_number(command, "--random-layout-every", random_layout_every,
             "For testing: adopt a random layout at multiples of this step")
      ->group(tuning);
}

void EngineOptions::write_to(RunDefinition& definition) const {
  definition.set_codec(codecs.at(codec));
  definition.set_balance_off(balance == "off");
  definition.set_instructions(instruction_sets.at(simd));
  definition.set_block_agents(block_agents);
  definition.set_random_layout_every(random_layout_every);
  definition.set_copies(copies);
  definition.mutable_keep_steps()->Add(keep_steps.begin(), keep_steps.end());
  definition.set_keep_every(keep_every);
}

}  // namespace halo::cli
