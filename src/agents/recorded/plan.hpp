// What a run records. docs/recording.md has the user's view, and journal/recording.md the design.
//
// A *series* is a table of events, a film of frames, the births or the deaths. Each of its rows is about one
// agent in one step, so a row is stored as an agent is: an id, a position and a record. Chunks, shards,
// digests and exporters then serve for rows too, given a model whose "kinds" are those records.
#pragma once

#include <cmath>
#include <optional>

#include "agents/model.hpp"

namespace halo {

struct RecordPlan {
  /// Bytes that a frame takes from an agent's record.
  struct Copy {
    uint32_t from = 0, to = 0, bytes = 0;
  };
  struct Series {
    std::string name;
    uint64_t every = 0;  ///< not 0 for frames
    double sample = 1;
    std::vector<bool> has_kind;
    std::vector<std::vector<Copy>> copies;  ///< for each kind
  };

  // Every record begins with its step. An event's goes on with its sequence number, a birth's with the
  // parent.
  static constexpr uint32_t sequence_at = 8, event_at = 16, parent_at = 8;

  std::vector<Series> series;      ///< those of World::event_tables come first
  std::optional<uint32_t> births;  ///< the deaths are the next series
  uint32_t kinds = 0;              ///< of the run's own model
  ModelPtr model;                  ///< has a kind for each series and kind of agent: see `table_of`

  uint32_t table_of(uint32_t of_series, uint32_t kind) const { return of_series * kinds + kind; }
};
using RecordPlanPtr = std::shared_ptr<const RecordPlan>;

/// A shard's index files recorded chunks under this in place of their box in space, so that a reader can seek
/// by series and step.
inline Box index_box_of(uint32_t series, uint64_t first_step, uint64_t last_step) {
  return {{static_cast<double>(first_step), series + 0.0, 0},
          {std::nextafter(static_cast<double>(last_step), 0x1p65) + 0.5, series + 1.0, 1}};
}

}  // namespace halo
