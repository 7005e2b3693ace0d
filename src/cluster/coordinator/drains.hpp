// Keeps the table of nodes (cluster/node_table.hpp), and answers `halo drain`.
//
// A drain is a row in the metadata, so it outlives restarts, faults and coordinators. The other parts only
// read it from the Membership: the balancer empties the node's region, and the Reconciler moves its copies.
// When nothing depends on the node any more, its row is retired, and only then does the command return.
//
// A node that has been given notice (Node::give_notice) leaves in the same way, but gets no row. Its
// heartbeats tell each coordinator of the notice, and its next process is in service again.
#pragma once

#include "cluster/coordinator/jobs/run_job.hpp"

namespace halo {

class Drains {
 public:
  Drains(const Services& services, Registry& registry, Membership& membership,
         const MetadataFileReplicator& replicator, Reconciler& reconciler, ReplayJob& replay_job,
         RunJob& run_job);

  /// Call it after every change, before members are given anything, and only while the metadata is current.
  void advance();
  /// Grants the request once the node may be wiped.
  wire::Response::Outcome drain(const wire::Request& request, wire::Response& response);

  /// Whether the member may be wiped. Once that is so, only its having the last copy of a file undoes it.
  bool shows_as_drained(const Member& member);
  /// Whether the copies of a leaving member have stand-ins that have been read.
  bool has_stand_ins(const Member& member);

 private:
  NodeTable::State listed_state(const Member& member) const;
  bool leaves_unlisted(const Member& member) const {
    return member.has_notice() && listed_state(member) == NodeTable::ACTIVE;
  }
  void serve_notice(const Member& member);
  void issue_folder_ids();
  std::string why_refused(const Member& member) const;
  bool has_own_folder_id(const Member& member) const;
  void begin(const Member& member);
  std::string obstacle(const Member& member);
  std::string node_in_setup();
  bool is_spare(const Member& member);
  bool is_drained(const Member& member);
  bool awaits_retirement(const Member& member) const;
  bool is_listed_safely(const Member& member) const;

  const Services& services_;
  Registry& registry_;
  Membership& membership_;
  const MetadataFileReplicator& replicator_;
  Reconciler& reconciler_;
  ReplayJob& replay_job_;
  RunJob& run_job_;
  Duration next_look_at_ids_{};
};

}  // namespace halo
