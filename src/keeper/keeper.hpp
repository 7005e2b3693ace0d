// Gives a node an agreed store that can be trusted even though disks can come back old or empty.
//
// A few nodes run etcd's members, and no member ever votes from a disk that it found at start-up.
// When the quorum is lost for good, as after a power cut everywhere, the store is built anew, empty,
// as the next *generation*, and only the *anchor* is carried over. The anchor is one value that the
// coordinator has had synced on the keepers' own disks before it told any client of what it holds.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "platform/store.hpp"

namespace halo {

/// Anchors are ordered by generation, then by revision.
struct Anchor {
  uint64_t generation = 0;
  Store::Revision revision = 0;  ///< the store's revision at which `value` was agreed
  std::string value;             ///< the cluster layer's own; at most 1 MiB
};

class Keeper {
 public:
  struct Listener {
    /// A generation's store is ready; all leases, revisions and watches of an earlier one are void,
    /// and its Store is destroyed when this returns. `carried` is what the generation was founded
    /// with: at least as new as every anchor whose `secure` ever succeeded in an earlier generation,
    /// and empty in a new cluster.
    std::function<void(uint64_t generation, Store& store, const Anchor& carried)> ready;
    /// Why there is no usable store at present, in words for the operator; empty once there is one.
    std::function<void(const std::string& reason)> waiting;
  };
  virtual ~Keeper() = default;

  virtual void start(Listener listener) = 0;

  /// Syncs `anchor` on enough machines that every later generation starts from it or a newer one.
  /// Always answers. Fails if too few can be reached, or if its generation has been fenced.
  /// An anchor older than one already secured changes nothing, and succeeds or fails in the same way.
  virtual void secure(Anchor anchor, std::function<void(bool secured)> done) = 0;
};

}  // namespace halo
