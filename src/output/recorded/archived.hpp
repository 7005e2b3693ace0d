// Writes a recording into an archive. Its segments may come from several runs, whose ids may clash, so each
// is named anew: with the archive's run, the first step that it serves, and epoch 0, which no node uses for
// one.
#pragma once

#include "agents/recorded/rows.hpp"
#include "output/archive.hpp"

namespace halo {

/// Some of what a run has recorded has no copy that can be read now.
struct LostRecording : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Copies what `run` has recorded up to `step`, as ArchiveWriter::add_state does. `earlier` is null, or an
/// archive of that run or of one that it continues. What that has is taken from there, by hard links if
/// possible. Throws LostRecording.
SegmentList archive_recording(SavedRun& run, uint64_t step, SavedRun* earlier, ArchiveWriter& writer);

/// Makes an archive that has a recording and no state, for the reference.
class RecordingArchive {
 public:
  RecordingArchive(const std::filesystem::path& folder, const RunDefinition& definition, const Bytes& model);

  /// Takes the rows of each step in turn.
  void add(uint64_t step, RecordedRows rows);
  void finish();

 private:
  void end_segment();

  ArchiveWriter writer_;
  RunMetadata run_;
  RecordedRows rows_;
  std::vector<CompressedChunk> chunks_;
  uint64_t first_step_;  ///< of those rows and chunks
};

}  // namespace halo
