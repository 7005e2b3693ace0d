// Reads a run's history for the clients that watch it: from its log segments, and then from the metadata.
//
// A client's place is the number of its next event, and the last saved step before that. After stale metadata
// the run may have another history than the one that the client has followed, and then the two do not fit.
// The client goes on from the first later saved step, so that it sees no step or row of the ledger twice.
#pragma once

#include <functional>
#include <map>

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

class HistoryReader {
 public:
  HistoryReader(const Services& services, ReplicaIndex& replica_index, std::function<void()> changed);

  struct Reading {
    bool done = false;                    ///< if not, the events are being fetched
    bool has_all = false;                 ///< no event is left for the client
    std::optional<int> lost_log_segment;  ///< or no member has them
  };
  /// Adds the next few events to `response`, and where to go on from.
  Reading read(const RunMetadata& run, const wire::Request::Watch& watch, wire::Response& response);

  /// With which the save was announced. Nothing while that part of the history is being fetched, or is lost.
  /// Empty for a step that a merge has taken from another history, if its manifest was lost even then, and
  /// its event was no longer in the metadata.
  std::optional<std::string> digest_of(const RunMetadata& run, const SaveId& save);

 private:
  struct LogSegment {
    CheckpointStore::JobPtr fetching;
    std::optional<RunEvents> content;
    Duration used{};
    uint64_t bytes = 0;
    bool is_passed = false;  ///< its last reader has come to its end
  };

  Reading read_from(const RunMetadata& run, const wire::Request::Watch& watch, wire::Response& response);
  bool makes_room_for(uint64_t bytes);
  /// Null while others take the memory.
  LogSegment* open(const History::LogSegment& listed);

  const Services& services_;
  ReplicaIndex& replica_index_;
  std::function<void()> changed_;
  std::map<std::string, LogSegment> log_segments_;  ///< those read lately, by name
};

}  // namespace halo
