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

/// Gives the archive each step's rows, from the first that `run` or its chain of jobs has recorded up to
/// `step`. Those that an earlier archive has are read there, and then shared by hard links if possible. Steps
/// from before the run that have no sound copy are listed as lost. For the run's own it throws LostRecording.
SegmentList archive_recording(SavedRun& run, uint64_t step, const EarlierArchives& earlier,
                              ArchiveWriter& writer);

/// Such a segment has no files, so a reader of its steps fails.
bool stands_for_lost_rows(const SaveId& segment);
/// The steps whose rows the archive lists as lost, such as "0 to 20, 41 to 60". Empty if there are none.
std::string steps_with_lost_rows(const RunMetadata& archive);
/// Throws std::runtime_error if there are any.
void require_all_rows(const RunMetadata& archive);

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
