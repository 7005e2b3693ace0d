// Reads what a cluster has agreed: from the store, from a committed value on disk, or from a client's reply.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "agents/seed.hpp"
#include "checkpoint/placement.hpp"
#include "cluster/metadata.pb.h"
#include "cluster/run_files.hpp"

namespace halo {

/// Runs are added to the metadata only up to these sizes, compressed and plain.
constexpr size_t max_metadata_bytes = 1000 * 1000;
constexpr size_t max_grown_plain_metadata_bytes = size_t{48} << 20;
/// The history of a run that has been admitted may take so much more.
constexpr size_t active_run_bytes = 300 * 1000;
/// No larger one can be stored, or read. The difference is room to end, resume and forget the runs.
constexpr size_t max_stored_metadata_bytes = 1500 * 1000;
constexpr size_t max_plain_metadata_bytes = size_t{64} << 20;
/// A run keeps so much of its latest history in the metadata, and the runs that have ended do so together.
constexpr size_t max_recent_history_bytes = size_t{64} << 10;

/// The same bytes for the same message: otherwise the order of a map differs from process to process.
std::string canonical_bytes(const google::protobuf::MessageLite& message);

/// A text from a model or a system call may be too long for the metadata, or not UTF-8. This makes it
/// neither.
std::string fit_for_metadata(std::string_view text);

/// Throws Corrupt if the result could not be decoded.
std::string encode_metadata(const Metadata& metadata);
/// An empty value is a new cluster's metadata. Throws Corrupt.
Metadata decode_metadata(const std::string& value);
/// The same, from and to metadata's canonical bytes.
std::string compress_metadata(const std::string& plain);
std::string expand_metadata(const std::string& value);
Metadata parse_metadata(const std::string& plain);
/// `expand_metadata` for a value of any format, which must not be empty.
std::string decompress_metadata(const std::string& value);

/// The run with this id, or the metadata's last if `id` is 0. Null if there is none.
const RunMetadata* find_run(const Metadata& metadata, uint64_t id = 0);

Seed seed_of(const RunDefinition& definition);
Settings settings_of(const RunDefinition& definition);
/// What the run asks for when `nodes` nodes can hold copies.
Redundancy redundancy_of(const RunDefinition& definition, size_t nodes);
/// The durable places that clients are told the step is in.
inline uint32_t told_places(const SavedStep& saved) {
  return saved.storage() == STORAGE_MEMORY ? 0 : saved.machines();
}
bool keeps(const RunDefinition& definition, uint64_t step);
/// Into which a node may cut its part of a step. Several restore faster, but the coordinator has every kept
/// shard in its memory.
uint32_t most_shards_of(const RunDefinition& definition, uint64_t step, size_t nodes);

/// Notes that the model ends the run at `step`.
void end_at(RunDefinition& definition, uint64_t step);
/// The last step that a user has asked for, whether or not the model has ended the run before it.
uint64_t asked_steps_of(const RunDefinition& definition);

std::optional<uint64_t> last_saved_step(const RunMetadata& run);
/// How many there have been.
uint64_t events_in(const History& history);
/// Since the last saved step, as far as they are listed.
int64_t rollbacks_in_a_row(const History& history);
/// All that the metadata alone can tell. Throws Corrupt.
RunStatus status_of(const RunMetadata& run);

}  // namespace halo
