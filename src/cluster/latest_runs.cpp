#include "cluster/latest_runs.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/timeline.hpp"

namespace halo {
namespace {

constexpr size_t most_named_runs = 8;

bool is_marked(const RunMetadata& run) { return !run.latest_at().changes().empty(); }

}  // namespace

void mark_as_latest(const Metadata& metadata, RunMetadata& run) {
  count_change(metadata, run);
  *run.mutable_latest_at() = last_change(metadata, run);
}

void join_latest_marks(RunMetadata& run, const RunMetadata& other) {
  const auto has_taken_off = [](const RunMetadata& one, const RunMetadata& marked) {
    return !is_marked(one) && covers(one.versions(), marked.latest_at());
  };
  if (has_taken_off(run, other) || has_taken_off(other, run)) return run.clear_latest_at();
  join(*run.mutable_latest_at(), other.latest_at());
}

std::vector<uint64_t> latest_runs(const Metadata& metadata) {
  const auto& runs = metadata.runs();
  if (runs.empty()) return {};
  const RunMetadata& last = *runs.rbegin();
  // A local run's folder holds one run, even if the metadata has it twice, and its commands take no --run.
  if (last.definition().share_machines()) return {last.id()};
  const bool any_is_marked = std::ranges::any_of(runs, is_marked);
  std::vector<uint64_t> candidates;
  for (const RunMetadata& run : runs) {
    if (!any_is_marked || is_marked(run) || &run == &last) candidates.push_back(run.id());
  }
  return candidates;
}

std::string ask_which_run(std::span<const uint64_t> candidates) {
  const auto named = candidates.last(std::min(candidates.size(), most_named_runs));
  return fmt::format(
      "nothing tells which run is meant by the latest: give --run {}{}. Beside --from, the option is "
      "--from-run. That lasts until a run is next submitted or resumed",
      fmt::join(named.rbegin(), named.rend(), " or --run "),
      named.size() < candidates.size() ? ", or another that `halo status` lists" : "");
}

}  // namespace halo
