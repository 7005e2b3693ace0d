// The files of a run, and how its metadata lists them.
//
// The metadata lists saves by id only, in ranges, so it grows with neither the nodes nor the kept steps. The
// manifest of a save is a blob whose name has that id. It is stored on every node that holds the save's first
// shard, so a loss of machines that takes the manifest would have taken the save anyway. Several imports may
// have one id, so the metadata names the import's manifest in full. See journal/manifests-as-blobs.md.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "checkpoint/manifest.hpp"
#include "cluster/metadata.pb.h"
#include "recording/segments.hpp"

namespace halo {

/// By rising step. The last is the last saved step.
std::vector<SaveId> saves_of(const RunMetadata& run);
void set_saves(RunMetadata& run, const std::vector<SaveId>& saves);
std::optional<SaveId> last_save_of(const RunMetadata& run);
/// In place of the one of the same step, which becomes a spare. `manifest` is its blob.
void replace_save(RunMetadata& run, const SaveId& save, const std::string& manifest);

/// The save before the last, if it is not among `saves_of`. It is only there to fall back on.
std::optional<SaveId> previous_save_of(const RunMetadata& run);
void set_previous_save(RunMetadata& run, const SaveId& save);
void drop_previous_saves(Metadata& metadata, const std::set<uint64_t>& runs);

/// See coordinator/facts/spare_saves.hpp.
std::vector<SaveId> spares_of(const RunMetadata& run);
void set_spares(RunMetadata& run, const std::vector<SaveId>& spares);
std::vector<RecordedSegment> spare_segments_of(const RunMetadata& run);
void add_spare_segment(RunMetadata& run, const RecordedSegment& spare);
/// The segments that served steps in `before` for which the run now has others become spares.
void spare_displaced_segments(RunMetadata& run, const SegmentList& before);

/// The saves of all three kinds above.
std::vector<SaveId> all_saves_of(const RunMetadata& run);
inline std::vector<SaveId> segments_of(const RunMetadata& run) {
  return segment_ids_in(run.recording(), run.id());
}
/// The next may take its place: see recording/recorder.hpp.
std::optional<SaveId> last_segment_of(const RunMetadata& run);
/// The saves and segments that a run which goes on may delete, and that a reader must therefore hold.
std::set<SaveId> transient_files_of(const RunMetadata& run);
std::optional<SaveId> import_of(const RunMetadata& run);
/// `blob` holds `manifest`.
void set_import(RunMetadata& run, const Manifest& manifest, Shard blob);

using SaveRanges = google::protobuf::RepeatedPtrField<SaveRange>;
/// Throws Corrupt.
std::vector<SaveId> saves_in(const SaveRanges& ranges, uint64_t run);
void append(SaveRanges& ranges, const SaveId& save);

/// What a manifest's blob holds. It names no replicas.
Bytes manifest_blob(Manifest manifest, const Ownership& ownership = {}, const std::string& sketch = {});

/// The files that a run's metadata describes in full: the model, the history, and the states whose manifests
/// are attached to it. The metadata of a cluster has none attached, that of an archive has all, and a
/// catalogue has some.
struct RunFiles {
  Shard model;
  std::optional<Manifest> imported;
  std::vector<Manifest> saves;      ///< by rising step
  std::vector<Shard> log_segments;  ///< each holds RunEvents; History::recent follows the last
  std::vector<Shard> manifests;     ///< the blobs of those states, if they have any

  /// Throws Corrupt.
  static RunFiles of(const RunMetadata& run);
  /// Makes these the run's files, with their manifests attached.
  void write_to(RunMetadata& run) const;

  std::vector<Shard*> shards();
};

}  // namespace halo
