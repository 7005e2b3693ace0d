#include "cli/options/run_flags.hpp"

#include "cli/options/import_flags.hpp"
#include "cli/options/model_flags.hpp"

namespace halo::cli {
namespace {

std::string refuse_empty(const std::string& path) { return path.empty() ? "the path is empty" : ""; }

// Off, since only the user knows what is worth keeping, and every row stays on the disks. They gain no speed,
// but a film needs no saves. Turn them on for a film or a family tree. See journal/recording.md for the
// costs.
void add_record_flags(CLI::App& command, RecordFlags& options) {
  const std::string group = "Recording; see docs/recording.md";
  command
      .add_option("--frames", options.frames, "Record agents every N steps, with no save; may be repeated")
      ->type_name("every=N[,kinds=A,B][,fields=a,b][,sample=SHARE][,name=NAME]")
      ->allow_extra_args(false)
      ->group(group);
  command.add_flag("--lineage", options.lineage, "Record every birth, with its parent, and every death")
      ->group(group);
  command.add_option("--lineage-of", options.lineage_kinds, "The same for agents of these kinds")
      ->type_name("KIND,...")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(group);
}

}  // namespace

void add_options(CLI::App& command, ScenarioOptions& options) {
  add_options(command, options.model);
  add_number(command, "--seed", options.seed,
             "Decides every random number; required, unless --from gives it");
  command.get_option("model")->required(false);
  add_number(command, "--steps", options.steps, "The last step")->required();
  add_number(command, "--save-every", options.save_every,
             "Save at multiples of this; 0: only the last step; default: chosen from the cost of a save", 0,
             uint64_t{1} << 48);

  const std::string start = "Another first state than the model's own";
  CLI::Option* file =
      command.add_option("--import", options.import_path, "Agents from CSV or HDF5; see docs/import.md");
  file->type_name("FILE")->check(refuse_empty)->group(start);
  // Off, since the result is then not that of the exported run. It changes no speed. Turn it on to start a
  // new run from a part of an export, or from an old one. See journal/exports-as-one-whole.md.
  command
      .add_flag(
          "--as-is", options.as_is,
          "Import files that are not one whole export, or do not continue their run. With --from: go on "
          "with a run of halo 0.1.0 that may have had an id twice")
      ->group(start);
  command
      .add_option("--from", options.from,
                  "A saved step of an archive, a run's folder or a cluster file. Its model, seed and "
                  "parameters are used unless others are given")
      ->type_name("PATH")
      ->check(refuse_empty)
      ->excludes(file)
      ->group(start);
  command
      .add_flag("--stored-model", options.stored_model,
                "With --from: that run's own model, though its source has been edited")
      ->needs("--from")
      ->excludes("model")
      ->group(start);
  // Off, since the branch is then not the run that its changes would have given from the start, and halo
  // cannot tell which was meant. It saves computing the earlier steps again. Turn it on for a treatment that
  // begins at the branch. See journal/past-treatments.md.
  command
      .add_flag("--from-here,--past-treatments", options.from_here,
                "With --from: the changes hold from that step on, whatever they would have done before it")
      ->needs("--from")
      ->group(start);
  add_other_compiler_flag(command, options.other_compiler);
  // Off, since it gives up the whole series. It changes no speed. Turn it on when halo asks for it, and the
  // loss is acceptable. See journal/bugs/long-past-is-dropped.md.
  command
      .add_flag("--without-past", options.without_past,
                "Go on even if the earlier observables are unreadable or too many")
      ->group(start);
  add_number(command, "--from-run", options.from_run,
             "Which of a cluster's runs --from means (default: the latest)", 1)
      ->needs("--from")
      ->group(start);
  add_number(command, "--from-step", options.from_step,
             "Which step that is (default: the last saved; 0 for a file)")
      ->group(start);
  add_import_flags(command, options.import_flags);
  add_record_flags(command, options.record);
}

void add_options(CLI::App& command, EngineOptions& options) {
  add_number(command, "--copies", options.copies, "How many copies make a step saved (default 2)", 2, 16);
  add_number(command, "--keep", options.keep_steps,
             "Save these steps, and keep them when later ones are saved")
      ->type_name("N,N,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_number(command, "--keep-every", options.keep_every, "Likewise for every multiple of this");
  add_number(command, "--rule-timeout", options.rule_timeout_seconds,
             "The run fails if one agent's rule computes for this many seconds (default 30)", 1, 10'000'000);

  const std::string tuning = "Options that change the speed, and never the result";
  command.add_option("--halo-codec", options.codec, "How ghosts travel (default auto)")
      ->check(CLI::IsMember(codec_names))
      ->group(tuning);
  command.add_option("--balance", options.balance, "Whether regions follow the load (default on)")
      ->check(CLI::IsMember({"on", "off"}))
      ->group(tuning);
  command.add_option("--simd", options.simd, "The widest instructions to use, if the processor has them")
      ->check(CLI::IsMember(simd_names))
      ->group(tuning);
  add_number(command, "--block-agents", options.block_agents, "About how many agents a block holds", 1,
             1U << 30)
      ->group(tuning);
  add_number(command, "--random-layout-every", options.random_layout_every,
             "For testing: adopt a random layout at multiples of this step")
      ->group(tuning);
}

}  // namespace halo::cli
