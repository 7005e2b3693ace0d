#include "cluster/metadata_room.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/checkpoint_store.hpp"

namespace halo {
namespace {

/// Kept steps have several shards on each node only while they then take no more than this together.
constexpr uint64_t most_bytes_of_split_steps = max_metadata_bytes / 4;
/// A node's name among the members, and its name, box and memory in the run's Ownership.
constexpr uint64_t node_bytes = 50;
/// More than the metadata could ever list.
constexpr uint32_t too_many = 1 << 20;

uint32_t copies_of(const RunDefinition& run, size_t nodes) { return redundancy_of(run, nodes).copies; }

/// From `first` to the last step.
uint64_t kept_steps(const RunDefinition& run, uint64_t first) {
  const auto is_ahead = [&](uint64_t step) { return step >= first && step <= run.steps(); };
  const uint64_t every = run.keep_every();
  const uint64_t multiples = every == 0 || first > run.steps()
                                 ? 0
                                 : run.steps() / every - first / every + (first % every == 0 ? 1 : 0);
  return std::min<uint64_t>(multiples, too_many) + std::ranges::count_if(run.keep_steps(), is_ahead);
}

uint64_t share_of_split_steps(const RunDefinition& run) {
  return most_bytes_of_split_steps / std::max<uint64_t>(kept_steps(run, run.first_step()), 1);
}

/// Also on any fewer nodes, on which it may have more shards.
uint64_t kept_step_bytes(const RunDefinition& run, size_t nodes) {
  const uint32_t copies = copies_of(run, nodes);
  return std::clamp(share_of_split_steps(run), manifest_bytes(nodes, 1, copies),
                    manifest_bytes(nodes, most_shards_of_part, copies));
}

/// What a run adds to the metadata beside its kept steps: its history and costs, its nodes, and two saves.
uint64_t working_bytes(const RunDefinition& run, size_t nodes) {
  return max_recent_history_bytes * 3 / 2 + nodes * node_bytes +
         2 * manifest_bytes(nodes, most_shards_of_part, copies_of(run, nodes));
}

}  // namespace

uint64_t manifest_bytes(size_t nodes, uint32_t shards, uint32_t copies) {
  // A node's box, and each shard's number, length, index checksum and replicas. A test measures these.
  return 90 + nodes * (17 + shards * (10 + 6 * uint64_t{copies}));
}

uint32_t most_shards_of(const RunDefinition& run, uint64_t step, size_t nodes) {
  const uint64_t split_bytes = manifest_bytes(nodes, most_shards_of_part, copies_of(run, nodes));
  return keeps(run, step) && split_bytes > share_of_split_steps(run) ? 1 : most_shards_of_part;
}

uint32_t most_nodes_for_last_run(Metadata metadata) {
  RunMetadata& run = *metadata.mutable_runs()->rbegin();
  const RunDefinition& definition = run.definition();
  const std::optional<uint64_t> reached = last_saved_step(run);
  const uint64_t kept = kept_steps(definition, reached ? *reached + 1 : definition.first_step());
  // What is counted among the working bytes is not to be counted twice.
  if (reached && !keeps(definition, *reached) && !run.saves().empty()) run.mutable_saves()->RemoveLast();
  run.clear_previous_save();
  run.clear_ownership();
  run.clear_costs();
  run.mutable_history()->clear_recent();
  metadata.clear_members();
  const std::string plain = canonical_bytes(metadata);
  const size_t stored_bytes = compress_metadata(plain).size();
  const auto fits = [&](uint32_t nodes) {
    const uint64_t added = working_bytes(definition, nodes) + kept * kept_step_bytes(definition, nodes);
    return stored_bytes + added <= max_metadata_bytes &&
           plain.size() + added <= max_grown_plain_metadata_bytes;
  };
  uint32_t nodes = 0;
  for (uint32_t more = too_many; more != 0; more /= 2) nodes += fits(nodes + more) ? more : 0;
  return nodes;
}

std::string excess_of_kept_saves(const RunDefinition& run, size_t nodes) {
  const uint64_t room =
      max_metadata_bytes - std::min<uint64_t>(max_metadata_bytes, working_bytes(run, nodes));
  const uint64_t most = room / manifest_bytes(nodes, 1, copies_of(run, nodes));
  if (kept_steps(run, run.first_step()) <= most) return "";
  return fmt::format("on these nodes at most {} saved steps can be kept: keep fewer, and archive others",
                     most);
}

}  // namespace halo
