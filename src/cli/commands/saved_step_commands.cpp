// halo diff and halo archive.
#include <fmt/format.h>

#include "access/opened_run.hpp"
#include "cli/commands/commands.hpp"
#include "cli/options/cluster_flags.hpp"
#include "cluster/upgrades.hpp"
#include "host/machine.hpp"
#include "host/private_files.hpp"
#include "model/description.hpp"
#include "output/archive.hpp"
#include "output/archive_chain.hpp"
#include "output/diff.hpp"
#include "output/recorded/archived.hpp"
#include "output/verify.hpp"

namespace halo::cli {
namespace {

struct DiffOptions {
  SourceOptions first, second;
  std::optional<uint64_t> step, other_step;
};

/// The latest step that both hold, or else the last of each.
std::optional<uint64_t> common_step(const SavedRun& a, const SavedRun& b) {
  std::optional<uint64_t> step;
  const std::vector<SaveId> others = b.state_ids();
  for (const SaveId& here : a.state_ids()) {
    if (std::ranges::binary_search(others, here.step, {}, &SaveId::step)) step = here.step;
  }
  return step;
}

/// A recorded digest says nothing of a copy until that has been read.
void require_intact(SavedRun& run, const Manifest& state, const SourceOptions& source) {
  const Verdict verdict = verify_state(run, state, 1, CheckOf::any_copy);
  if (verdict.intact) return;
  throw std::runtime_error(fmt::format("step {} of {} is not intact: {}", state.id.step, source.place.cluster,
                                       verdict.problems.back()));
}

void diff(const DiffOptions& options) {
  const OpenedRun first(options.first), second(options.second);
  SavedRun &a = *first.saved(), &b = *second.saved();
  const std::optional<uint64_t> step = options.step ? options.step : common_step(a, b);
  const Manifest& here = a.state(step);
  const Manifest& there = b.state(options.other_step ? options.other_step : step);
  const std::string subject =
      fmt::format("step {} of {} and step {} of {}", here.id.step, options.first.place.cluster, there.id.step,
                  options.second.place.cluster);
  require_comparable(a, b);
  require_intact(a, here, options.first);
  require_intact(b, there, options.second);
  for (SavedRun* run : {&a, &b}) {
    const stored::Description description = description_of_run(run->stored_model());
    if (here.digest == there.digest && description.is_defective())
      throw std::runtime_error(fmt::format("{} have one digest, but {}", subject, description.caution()));
  }
  if (here.digest == there.digest)
    return fmt::print("The same: {}, with digest {}\n", subject, here.digest.hex());

  Workers workers(usable_cores());
  const Difference difference = compare(a, here, b, there, workers);
  fmt::print("{}\nIn all, {}{} agents differ, the messages waiting for {}, and {} voxels.\n",
             difference.first.empty() ? "Only the values still to be read, or the conditions met, differ"
                                      : difference.first,
             difference.is_estimate ? "judged by a sample, about " : "", difference.counts[0],
             difference.counts[1], difference.counts[2]);
  std::fflush(stdout);
  throw std::runtime_error(subject + " differ");
}

struct ArchiveOptions {
  SourceOptions source;
  std::optional<uint64_t> step;
  std::string out;
};

/// A cluster first recomputes any lost part of the history. That of an earlier release may be beyond it.
OpenedRun open_to_archive(const SourceOptions& source) try {
  return OpenedRun(source, /*with_history=*/true);
} catch (const std::runtime_error& error) {
  if (std::string_view(error.what()).find("cannot be recomputed") == std::string_view::npos) throw;
  OpenedRun run(source);
  const RunDefinition& definition = run.saved()->definition();
  if (!is_of_earlier_release(definition, definition.first_step() + 1)) throw;
  return run;
}

void archive(const ArchiveOptions& options) {
  create_only_private_files();
  OpenedRun run = open_to_archive(options.source);
  const Manifest& state = run.saved()->state(options.step);
  const std::optional<uint64_t> last_lost = run.saved()->forgo_lost_history(state.id.step);
  EarlierArchives earlier;
  if (run.on_cluster() && run.saved()->definition().has_job_origin())
    earlier.likeliest = latest_beside_job(options.source.place.cluster);
  const RunMetadata written = write_archive(*run.saved(), state, options.out, earlier);
  fmt::print(
      "Archived step {0}: {1} agents, digest {2}\nGo on from it with `halo run --from {3}` or `halo submit "
      "--from {3}`.\n",
      state.id.step, state.agents, state.digest.hex(), options.out);
  run.report_faults();
  if (last_lost) {
    throw std::runtime_error(
        fmt::format("step {} is archived, but without the observables up to step {}: a part of that history "
                    "is lost, and an "
                    "earlier release computed it. If its files come back, or `halo resume` can recompute it, "
                    "archive again",
                    state.id.step, *last_lost));
  }
  require_all_rows(written);
}

}  // namespace

void add_saved_step_commands(CLI::App& app) {
  auto [differ, compared] =
      add_command(app, "diff", "Name the first agent and field in which two saved steps differ",
                  "halo diff runs/a runs/b --step 100", diff);
  differ
      .add_option("first", compared.first.place.cluster,
                  "The folder of a run, an archive, or a cluster's file")
      ->required();
  differ.add_option("second", compared.second.place.cluster, "Another, or the same")->required();
  add_number(differ, "--step", compared.step, "The step to compare (default: the latest that both hold)");
  add_number(differ, "--other-step", compared.other_step, "The second's step, if it is another");
  add_number(differ, "--run", compared.first.run, "Which of the first cluster's runs (default: the latest)",
             1);
  add_number(differ, "--other-run", compared.second.run, "Likewise for the second", 1);

  auto [archiver, archived] =
      add_command(app, "archive", "Copy a saved step to a folder from which any cluster can go on",
                  "halo archive cluster.toml --out /projects/tissue/step5000", archive);
  add_options(archiver, archived.source);
  add_number(archiver, "--step", archived.step, "A saved step that is kept (default: the last)");
  archiver.add_option("--out", archived.out, "A new folder")->type_name("DIR")->required();
}

}  // namespace halo::cli
