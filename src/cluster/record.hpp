// Reads what a cluster has agreed: from the store, from an anchor on disk, or from a client's reply.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "agents/seed.hpp"
#include "checkpoint/placement.hpp"
#include "cluster/record.pb.h"

namespace halo {

/// Runs and saves are added to the record only up to these sizes, compressed and plain.
constexpr size_t max_record_bytes = 1000 * 1000;
constexpr size_t max_grown_plain_record_bytes = size_t{48} << 20;
/// No larger one can be stored, or read. The difference is room to end, resume and forget the runs.
constexpr size_t max_stored_record_bytes = 1500 * 1000;
constexpr size_t max_plain_record_bytes = size_t{64} << 20;
/// A run keeps so much of its latest history in the record, and the runs that have ended do so together.
constexpr size_t max_recent_history_bytes = size_t{64} << 10;

/// The same bytes for the same message: otherwise the order of a map differs from process to process.
std::string canonical_bytes(const google::protobuf::MessageLite& message);

/// A text from a model or a system call may be too long for the record, or not UTF-8. This makes it neither.
std::string fit_for_record(std::string_view text);

/// Throws Corrupt if the result could not be decoded.
std::string encode_record(const Record& record);
/// An empty value is a new cluster's record. Throws Corrupt.
Record decode_record(const std::string& value);
/// The same, from and to a record's canonical bytes.
std::string compress_record(const std::string& plain);
std::string expand_record(const std::string& value);
Record parse_record(const std::string& plain);
/// `expand_record` for a value of any format, which must not be empty.
std::string decompress_record(const std::string& value);

/// The run with this id, or the record's last if `id` is 0. Null if there is none.
const RunRecord* find_run(const Record& record, uint64_t id = 0);

/// All that a run has in the vault.
struct RunFiles {
  Piece model;
  std::optional<Manifest> imported;
  std::vector<Manifest> saves;  ///< by rising step
  /// To fall back on. It is among `pieces`, and so repaired, only if `needs_previous`.
  std::optional<Manifest> previous;
  bool needs_previous = false;
  std::vector<Piece> chapters;  ///< each holds Announcements; History::recent follows the last

  /// Throws Corrupt.
  static RunFiles of(const RunRecord& run);
  /// The model and the chapters only.
  static RunFiles blobs_of(const RunRecord& run);
  void write_to(RunRecord& run) const;

  /// Every piece that must keep its copies.
  std::vector<Piece*> pieces();
};

/// An edit of the record: the runs give up the save before their last.
void drop_previous_saves(Record& record, const std::set<uint64_t>& runs);

Seed seed_of(const RunDefinition& definition);
Settings settings_of(const RunDefinition& definition);
/// What the run asks for when `nodes` nodes can hold copies.
Redundancy redundancy_of(const RunDefinition& definition, size_t nodes);
bool keeps(const RunDefinition& definition, uint64_t step);
/// Notes that the model ends the run at `step`.
void end_at(RunDefinition& definition, uint64_t step);
/// The last step that a user has asked for, whether or not the model has ended the run before it.
uint64_t asked_steps_of(const RunDefinition& definition);

std::optional<uint64_t> last_saved_step(const RunRecord& run);
/// How many there have been.
uint64_t announcements_in(const History& history);
/// Since the last saved step, as far as they are listed.
int64_t rollbacks_in_a_row(const History& history);
/// All that the record alone can tell. Throws Corrupt.
RunStatus status_of(const RunRecord& run);

}  // namespace halo
