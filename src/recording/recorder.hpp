// Stores what one stepper records, as its parts of segments (segments.hpp).
//
// Each save of a state ends the open segment, and is done only when both are synced. Until then the rows
// wait in memory or, beyond a few megabytes, on the node's own disk. If the run rolls back first they are
// dropped, since those steps are computed again. A segment's id has the epoch of the save before it.
//
// Segments are all kept, and a restart or a repair takes time for each file. So a node holds on to a part
// that is small. If all nodes do, the next segment *repeats* those steps, and takes the place of the small
// one.
#pragma once

#include <vector>

#include "agents/recorded/rows.hpp"
#include "checkpoint/checkpoint_store.hpp"

namespace halo {

/// One node's part of a segment.
struct RecordedPart {
  Manifest manifest;
  bool is_held = false;
};

class Recorder {
 public:
  /// `recorded` is there if the save has ended a segment.
  using Done = std::function<void(const SaveResult& state, const std::optional<RecordedPart>& recorded)>;

  /// `first` is for the first segment: its id, this node's part, the bound on memory, and the replicas to use
  /// until a save names others. With no `plan`, it only passes saves on to the store. `failed` is
  /// told as soon as rows are lost between two saves, after which no save can succeed. It may destroy this.
  /// `caught_up` is told when it is no longer behind.
  Recorder(CheckpointStore& store, RecordPlanPtr plan, SaveOrder first, size_t most_held_bytes,
           CheckpointStore::Done<std::string> failed, std::function<void()> caught_up);

  /// Takes the rows of each step in turn, and drops those from before the first segment.
  void add(uint64_t step, RecordedRows rows);

  /// As CheckpointStore::begin_save. Call it before the rows of any later step are added. The result must not
  /// outlive this. If the segment `repeats` the last, this node has held its part of that, or has had none.
  /// If the state `may_drop`, its failure spares the segment, and holds nothing up: see DroppableSave. A
  /// failure of the segment is then told to `failed`.
  std::unique_ptr<CheckpointStore::Saving> begin_save(SaveOrder order, bool repeats, bool may_drop,
                                                      Done done);

  /// Of the open segment, which has no second copy until a save ends it.
  uint64_t open_bytes() const { return open_ ? open_->bytes : 0; }
  /// Whether more rows wait for the disk than a rare frame and the bound on memory. The caller is to begin no
  /// step meanwhile.
  bool is_behind() const { return is_behind_; }

 private:
  class JointSave;
  struct Part {
    std::unique_ptr<CheckpointStore::Saving> saving;
    uint64_t bytes = 0;
    std::vector<CompressedChunk> chunks;  ///< all of them, while it is small
    std::optional<SaveResult> result;
    std::function<void()> ended;
  };

  std::unique_ptr<CheckpointStore::Saving> begin_state(SaveOrder order, bool may_drop,
                                                       CheckpointStore::Done<SaveResult> done);
  Part& open_part();
  void store(std::vector<CompressedChunk> chunks);
  void end_segment();
  void look_at_disk();

  CheckpointStore& store_;
  RecordPlanPtr plan_;
  SaveOrder order_;  ///< of the open segment
  RecordedRows rows_;
  size_t most_held_bytes_;
  CheckpointStore::Done<std::string> failed_;
  std::function<void()> caught_up_;
  std::vector<CompressedChunk> held_;  ///< of the last segment
  std::optional<uint64_t> added_step_;
  std::unique_ptr<Part> open_;
  JointSave* save_ = nullptr;     ///< that will end the open segment
  uint64_t unwritten_bytes_ = 0;  ///< of the open segment and the last
  uint64_t last_bytes_of_step_ = 0, most_bytes_of_step_ = 0, usual_bytes_of_step_ = 0;
  bool is_behind_ = false;
};

}  // namespace halo
