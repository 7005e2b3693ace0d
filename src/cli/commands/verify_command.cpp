// halo verify: reads every copy of all that a run keeps, or with --sample recomputes some of it.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.hpp"
#include "cli/opened_run.hpp"
#include "cli/options/sample_options.hpp"
#include "cluster/metadata_file.hpp"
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
  const std::vector<SaveId> states = options.step ? std::vector{run.state_id(options.step)} : run.state_ids();
  bool intact = true, sound = true;
  const auto take = [&](const Verdict& verdict) {
    print(verdict, options.json);
    intact &= verdict.intact;
    sound &= verdict.problems.empty();
  };
  take(verify_blobs(run, opened.copies()));
  Manifest lost;
  const auto verdict_on = [&](const SaveId& state) {
    try {
      return verify_state(run, run.listing(state).manifest, opened.copies());
    } catch (const LostManifest& error) {
      lost.id = state;
      return Verdict{.state = &lost, .problems = {error.what()}};
    }
  };
  for (const SaveId& state : states) take(verdict_on(state));
  const RunMetadata& metadata = run.metadata();
  const uint64_t end_step = options.step ? *options.step + 1 : progress_of(metadata);
  for (const RecordedSegment& segment : segments_in(metadata.recording(), metadata.id(), 0, end_step))
    take(verdict_on(segment.id));
  // A save of the import's step stands for it only until the run goes on.
  const std::optional<SaveId> import = import_of(run.metadata());
  if (import && states.front() != import && states.front().step == import->step) {
    if (const Verdict verdict = verdict_on(*import); !verdict.problems.empty()) take(verdict);
  }
  if (states.empty()) fmt::print(stderr, "No step has been saved yet.\n");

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
  options.source.add_to(command);
  add_number(command, "--step", options.step, "Only this saved step");
  options.sample.add_to(command);
  add_json_flag(command, options.json);
}

}  // namespace halo::cli
