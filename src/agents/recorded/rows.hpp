// Collects recorded rows, and compresses them into chunks of one series each. Each thread has one for each
// step, and its node has one that takes theirs.
#pragma once

#include "agents/compression/compressed_chunk.hpp"
#include "agents/recorded/plan.hpp"

namespace halo {

class RecordedRows {
 public:
  /// Records nothing.
  RecordedRows() = default;
  /// `plan` may be null, and must outlive this. Rows are of the step that makes state `step`.
  explicit RecordedRows(const RecordPlan* plan, uint64_t step = 0) : plan_(plan), step_(step) {}

  /// All events of one agent and step must come in a row.
  void add_event(uint32_t series, uint32_t kind, Id id, Vec3 position, ByteView row);
  void add_birth(uint32_t kind, Id id, const Vec3& position, Id parent) {
    if (plan_ != nullptr && plan_->births) add_to_lineage(*plan_->births, kind, id, position, parent);
  }
  void add_death(uint32_t kind, Id id, const Vec3& position) {
    if (plan_ != nullptr && plan_->births) add_to_lineage(*plan_->births + 1, kind, id, position, {});
  }
  /// `record` is the agent's. It is not read if the series has none of its fields.
  void add_to_frame(uint32_t series, uint32_t kind, Id id, Vec3 position, const std::byte* record);

  /// One that `take_chunks` has given out elsewhere.
  void add_chunk(CompressedChunk chunk) { sealed_.push_back(std::move(chunk)); }
  void merge(RecordedRows&& other);
  /// The chunks that are full or, `with_rest`, all rows.
  std::vector<CompressedChunk> take_chunks(bool with_rest);

 private:
  /// The rows of one series that are not yet in a chunk.
  struct Open {
    std::vector<AgentRows> kinds;
    size_t bytes = 0;
    uint64_t first_step = UINT64_MAX, last_step = 0;
  };

  void add_to_lineage(uint32_t series, uint32_t kind, Id id, Vec3 position, Id parent);
  std::byte* begin_record(uint32_t series, uint32_t kind);
  void add(uint32_t series, uint32_t kind, Id id, Vec3 position, ByteView record);
  void seal(uint32_t series);

  const RecordPlan* plan_ = nullptr;
  uint64_t step_ = 0;
  std::vector<Open> open_;  ///< for each series; empty until there is a row
  std::vector<CompressedChunk> sealed_;
  Bytes record_;
  Id last_emitter_;
  uint32_t sequence_ = 0;
};

}  // namespace halo
