// All that leaves the block that a thread is stepping. What stays on this node goes straight to its blocks;
// the rest waits here, sorted by node, until the block's step has ended.
#pragma once

#include <map>
#include <vector>

#include "agents/observations.hpp"
#include "agents/recorded/rows.hpp"
#include "agents/save_sample.hpp"
#include "solver/striped_deposits.hpp"
#include "step/memory_map.hpp"
#include "step/post.hpp"
#include "step/router.hpp"
#include "step/transition.hpp"

namespace halo {

/// What one thread has counted of the making of one state.
struct alignas(64) Tally {
  uint64_t agents = 0, births = 0, deaths = 0;
  uint64_t agent_messages_sent = 0, agent_messages_delivered = 0;
  uint64_t ghosts_sent = 0;
  uint64_t hand_over_bytes = 0;  ///< of agents that left only because the layout changed
  uint64_t memory_bytes = 0;
  uint64_t kept_bytes = 0;  ///< of the blocks' kept searches
  double compute_seconds = 0, codec_seconds = 0;
  std::vector<SlotCounts> slots;  ///< for each kind
  SaveSample save_sample;
  Observations observations;
  RecordedRows recorded;
};

/// Rows for one node.
struct Shipment {
  std::vector<Bytes> migrants;  ///< for each kind
  std::vector<Bytes> ghosts;    ///< for each kind: of migrants that landed near the node's region
  Bytes agent_messages;
  Array<VoxelDeposit> deposits;
};

class Outbox {
 public:
  /// `rules` must outlive this.
  explicit Outbox(const StepRules& rules);

  /// Whoever sends these empties them.
  std::map<NodeIndex, Shipment> near;  ///< for peers
  std::map<NodeIndex, Shipment> far;   ///< of agents that go far; this node gets one too
  /// Only in a step that has far moves, of a model that has messages.
  Array<Departure> departures;
  Bytes agent_messages_to_own;  ///< copies of those whose recipients were in this node's region

  StripedDeposits solver_deposits;
  /// If set, steps are *dry*: migrants and agent messages only go on this map, so the state lacks them.
  MemoryMap* dry_map = nullptr;

  void begin(const Transition& transition, const Moment& moment, const SortedKinds& sorted, Tally& tally);

  /// Drops all that a step which has failed has left here.
  void discard();

  bool goes_far(const Vec3& from, const Vec3& to) const {
    return has_far_moves_ && !domain_.within(from, to, rules_.near_move);
  }
  void add_migrant(uint32_t kind, Id id, const Vec3& from, const Vec3& to, const void* record);
  void add_agent_message(const AgentMessage& agent_message, ByteView fields);
  /// Of the block at `index` of Transition::from.
  void add_deposits(uint32_t index, std::span<const VoxelDeposit> deposits);

  Router& router() { return router_; }

 private:
  Shipment& shipment_for(std::map<NodeIndex, Shipment>& shipments, NodeIndex node);

  const StepRules& rules_;
  const Domain& domain_;
  size_t agent_message_bytes_;
  Router router_;

  const Transition* transition_ = nullptr;
  Tally* tally_ = nullptr;
  bool has_far_moves_ = false;
  Box unshared_;  ///< what lands here concerns no other node
  Bytes agent_message_;
};

}  // namespace halo
