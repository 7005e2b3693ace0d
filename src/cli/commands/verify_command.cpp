// halo verify: reads every copy of all that a run keeps, or with --sample recomputes some of it.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "access/opened_run.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cli/options/sample_options.hpp"
#include "output/verify.hpp"

namespace halo::cli {
namespace {

struct VerifyOptions {
  SourceOptions source;
  std::optional<uint64_t> step;
  SampleOptions sample;
  bool json = false;
};

void print(const Verdict& verdict, bool json) {
  const Manifest* state = verdict.state;
  const std::string subject =
      state == nullptr ? "The model and the history"
                       : fmt::format("{} {}", state->id.is_recording ? "The recording around step" : "Step",
                                     state->id.step);
  for (const std::string& problem : verdict.problems) fmt::print(stderr, "{}: {}\n", subject, problem);
  if (state == nullptr || state->id.is_recording) return;
  if (json) {
    const nlohmann::ordered_json event = {{"event", "verified"},
                                          {"step", state->id.step},
                                          {"agents", state->agents},
                                          {"digest", state->digest.hex()},
                                          {"intact", verdict.intact},
                                          {"copies", verdict.sound.told_copies()},
                                          {"machines", verdict.sound.places()},
                                          {"problems", verdict.problems}};
    fmt::print("{}\n", event.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else if (verdict.intact) {
    fmt::print("{} is intact: {} agents, digest {}, sound copies: {}\n", subject, state->agents,
               state->digest.hex(), verdict.sound.copies);
  }
  std::fflush(stdout);
}

void verify(const VerifyOptions& options) {
  OpenedRun opened(options.source);
  SavedRun& run = *opened.saved();
  if (options.sample.wanted) return options.sample.check(run, options.step, options.json);
  bool intact = true, sound = true;
  const auto take = [&](const Verdict& verdict) {
    print(verdict, options.json);
    intact &= verdict.intact;
    sound &= verdict.problems.empty();
  };
  verify_run(run, opened.copies(), options.step, take);
  if (run.state_ids().empty()) fmt::print(stderr, "No step has been saved yet.\n");

  if (!intact) throw std::runtime_error("some of what was saved cannot be read from any copy" + run.remedy());
  if (!sound) {
    throw std::runtime_error(
        "some copies are damaged or missing, though all can still be read from others. A running cluster "
        "replaces them");
  }
}

}  // namespace

void add_verify_command(CLI::App& app) {
  auto [command, options] =
      add_command(app, "verify", "Read every copy of every saved step, and recompute the digests",
                  "halo verify runs/a\n  halo verify cluster.toml --sample --from 1980", verify);
  options.source.with_copies = true;
  add_options(command, options.source);
  add_number(command, "--step", options.step, "Only this saved step");
  options.sample.add_to(command);
  add_json_flag(command, options.json);
}

}  // namespace halo::cli
