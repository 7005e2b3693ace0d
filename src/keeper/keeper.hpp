// Gives a node an agreed store that can be trusted even though disks can come back old or empty.
//
// A few nodes run etcd's members, and no member ever votes from a disk that it found at start-up. When the
// quorum is lost for good, as after a power cut everywhere, the store is built anew, empty, as the next
// *generation*, and only the *committed value* is carried over. The committed value is one value that the
// coordinator has had synced on the keepers' own disks before it told any client of what it holds.
//
// Keepers that are all empty begin a *cluster id* of register states, named by a random number. The first
// committed value with a value *bootstraps* the cluster in that cluster id. Whoever learns of that never
// takes part in another.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "keeper/known_cluster.hpp"
#include "platform/store.hpp"

namespace halo {

/// Committed values are ordered by generation, then by revision.
struct CommittedValue {
  uint64_t generation = 0;
  Store::Revision revision = 0;                ///< the store's revision at which `value` was agreed
  std::string value;                           ///< the cluster layer's own; at most 1 MiB
  std::vector<uint64_t> drained_folders = {};  ///< see Keeper::know_folder
};

/// The nodes that have been in a cluster.
struct NodeList {
  std::vector<Address> nodes;
  std::vector<Address> departed;  ///< were drained or declared gone, and have not been heard of since
  uint64_t declaration = 0;       ///< differs after each `halo cluster recover`
};

class Keeper {
 public:
  struct Listener {
    /// A generation's store is ready; all leases, revisions and watches of an earlier one are void, and its
    /// Store is destroyed when this returns. `carried` is what the generation was bootstrapped with: at least
    /// as new as every committed value whose `persist` ever succeeded in an earlier generation, and empty in
    /// a new cluster.
    std::function<void(uint64_t generation, Store& store, const CommittedValue& carried)> ready;
    /// Why there is no usable store at present, in words for the operator; empty once there is one.
    std::function<void(const std::string& reason)> waiting;
    /// Called when it changes, and before any `persist` succeeds that bootstraps the cluster. May be empty.
    std::function<void(const KnownCluster& known)> learned;
  };
  virtual ~Keeper() = default;

  /// This node gets no duty while a committed value has `key` in its `drained_folders`, or until it is given
  /// another.
  virtual void know_folder(uint64_t /*key*/) {}
  /// The keys of the whole table, as this node has it. A committed value has only those of the latest rows.
  virtual void know_drained_folders(const std::vector<uint64_t>& /*keys*/) {}
  virtual void start(Listener listener) = 0;
  /// Whether it could sync a value that is no larger than the last, even if its disk were full.
  virtual bool has_reserve() const { return false; }
  /// Whether this process could be a voter, and does not know that it counts as one.
  virtual bool lacks_seat() const { return false; }

  /// Syncs `committed_value` on enough machines that every later generation starts from it or a newer one.
  /// Always answers. Fails if too few can be reached, or if its generation has been fenced. A committed value
  /// older than one already persisted changes nothing, and succeeds or fails in the same way.
  virtual void persist(CommittedValue committed_value, std::function<void(bool persisted)> done) = 0;

  /// Asks a quorum for the revision of the newest committed value of `generation`, which is 0 if it has none,
  /// and stores nothing. Always answers: with nothing if too few can be reached, or if the generation has
  /// been fenced.
  virtual void read_revision(uint64_t generation, Store::Reply<Store::Revision> done) = 0;

  /// The store of `generation` holds damaged data, so the next is to be bootstrapped. The request may be
  /// lost.
  virtual void discard_store(uint64_t /*generation*/) {}

  /// As a quorum has it now. Always answers: with nothing if too few can be reached.
  virtual void list_nodes(const std::function<void(std::optional<NodeList>)>& done) { done(NodeList()); }

  /// The cluster id of the last store that was ready. Generations are ordered only within one.
  virtual uint64_t cluster_id() const { return 0; }
  /// A client knows the cluster to have been bootstrapped in `cluster_id`.
  virtual void heard_of_bootstrap(uint64_t /*cluster id*/) {}
  /// The rest of the node has been waiting so long for the disk, as a HangWatch counts. Call it at every
  /// tick, so that the node is no voter any more when it finds that its disk hangs.
  virtual void heard_of_silent_disk(int /*seconds*/) {}

  /// Hands this node's duties to others, until it restarts. Calls `released` once it is agreed that the node
  /// neither holds the committed value nor runs etcd, so that it and its disk may vanish. Call it again only
  /// after that. A node that `returns` keeps its disk, so it is not listed as departed.
  virtual void leave(const std::function<void()>& released, bool /*returns*/) { released(); }
};

}  // namespace halo
