// Where copies go: to different machines and disks, to different racks if there are any, and evenly.
//
// CopyCounter alone knows which copies fail together. See journal/what-fails-together.md.
#pragma once

#include <boost/container/small_vector.hpp>

#include <cstdint>
#include <limits>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "checkpoint/manifest.hpp"
#include "platform/medium.hpp"
#include "platform/network.hpp"

namespace halo {

/// A node, as a place for copies.
struct Replica {
  std::string name;  ///< stays with the node's data folder for life; manifests have only this
  Address address;
  std::string machine;
  std::string rack;  ///< may be empty
  uint64_t free_bytes = std::numeric_limits<uint64_t>::max();
  bool leaving = false;      ///< is still read from, but gets no new copies and its own do not count
  bool last_resort = false;  ///< gets only the copies that no other node can take
  Medium medium = Medium::disk;
  bool allows_memory = false;  ///< the operator lets this node's memory stand in for a disk

  bool counts_as_disk() const { return medium != Medium::memory || allows_memory; }
};

/// The nodes that can be reached at present. Every node should get them in the same order.
using Replicas = std::vector<Replica>;
using ReplicasPtr = std::shared_ptr<const Replicas>;

const Replica* find_replica(const Replicas& replicas, const std::string& name);

/// The same replicas, of which exactly those at these places in the list are last resorts.
ReplicasPtr with_last_resorts(ReplicasPtr replicas, const std::vector<uint32_t>& places);
std::vector<uint32_t> last_resorts_in(const Replicas& replicas);

/// Two replicas each, by their places in a list of Replicas.
using ReplicaPairs = std::vector<std::pair<uint32_t, uint32_t>>;
/// The replicas that share any of these shards.
ReplicaPairs pairs_in(const std::vector<Shard>& shards, const Replicas& replicas);

/// How many copies there must be of each shard.
struct Redundancy {
  uint32_t copies = 2;
  /// Lets copies share a machine, though never a node, when too few machines can take one.
  bool share_machines = false;
  /// Those of another save, if any. Second copies avoid these pairs of machines where they can, and leave
  /// enough pairs for the next save to do the same. Then no two machines take a shard of both with them.
  std::shared_ptr<const ReplicaPairs> used_pairs;

  /// The CopyCount::disks without which nothing is confirmed.
  uint32_t disks() const { return share_machines ? 1 : copies; }
};

/// What `usual` comes to for an import, which nothing can recompute: it must outlive any two of the
/// `machines` that are there. Copies that may share a machine would gain nothing by that.
/// journal/copies-of-imports.md.
Redundancy irreplaceable(Redundancy usual, uint32_t machines);

/// The least that any of some shards has, counting only replicas that are listed and not leaving.
/// With no shards all are the largest number.
struct CopyCount {
  uint32_t copies = 0;
  uint32_t machines = 0;
  /// The copies that outlive a power cut, and the *durable places* that they are in. The disks of one machine
  /// are one such place, all shared storage is one, and memory is none.
  uint32_t durable_copies = UINT32_MAX, durable_places = UINT32_MAX;
  bool is_on_shared_storage = true;
  /// What is left of `machines` if memory counts only where it is allowed.
  uint32_t disks = UINT32_MAX;

  /// What users are told. Copies in memory count only if some shard has no other.
  Medium medium() const;
  uint32_t told_copies() const { return durable_places == 0 ? copies : std::min(copies, durable_copies); }
  uint32_t places() const { return durable_places == 0 ? machines : std::min(machines, durable_places); }

  /// Of two files, the one with more of this outlives more.
  uint32_t safety(const Redundancy& wanted) const {
    return std::min({machines, durable_places, wanted.copies});
  }
  /// Whether the shards outlive the loss of machines, as a save must. A power cut is not considered.
  bool meets(const Redundancy& wanted) const {
    return (wanted.share_machines ? copies : machines) >= wanted.copies;
  }
};
CopyCount least_of(const CopyCount& one, const CopyCount& other);

/// Counts the copies of one shard.
class CopyCounter {
 public:
  /// `machine` is the checksum of the name of the holder's.
  void add(uint64_t machine, const Replica& holder);
  CopyCount count();

 private:
  struct Copy {
    uint64_t machine;
    Medium medium;
    bool is_no_disk;
    friend auto operator<=>(const Copy&, const Copy&) = default;
  };
  boost::container::small_vector<Copy, 4> copies_;
};

CopyCount count_copies(const std::vector<Shard>& shards, const Replicas& replicas);

/// For disks that can barely take a save, where any choice of one node may leave no room for another's.
/// Gives `wanted.copies` places in `replicas` for each part, or nothing if there are too few machines.
std::vector<uint32_t> place_by_room(const std::vector<uint64_t>& part_bytes, const Replicas& replicas,
                                    const Redundancy& wanted);

/// What one more copy would be safe from, that those on `present` are not.
enum class Gain : uint8_t { none, node, machine, rack };
Gain gain_of(const Replica& replica, const std::vector<const Replica*>& present);

/// The shard's replicas that are listed, and not leaving.
std::vector<const Replica*> holders_of(const Shard& shard, const Replicas& replicas);
CopyCount count_of(const std::vector<const Replica*>& holders);
/// The most that a shard could have on those that are not leaving.
CopyCount room_on(const Replicas& replicas);
/// Whether the copies on `present` lack a machine, a disk or a durable place that `replica` would give them.
bool fills_lack(const Replica& replica, const std::vector<const Replica*>& present, const Redundancy& wanted);

/// What speaks against a place, beyond the copies that the file has. Only the coordinator knows any of it.
struct Drawbacks {
  bool is_unfit = false;  ///< it then ranks as a last resort
  size_t weaknesses = 0;  ///< that the file would be left with
};

/// Is offered the places for one more copy of a file, and keeps the best. Saves, imports and repairs
/// all place their copies with this.
class BestPlaces {
 public:
  /// `present` are the holders that stay, and must outlive this.
  BestPlaces(const std::vector<const Replica*>& present, const Redundancy& wanted, uint64_t bytes)
      : present_(present), least_gain_(wanted.share_machines ? Gain::node : Gain::machine), bytes_(bytes) {}

  bool could_take(const Replica& replica) const;
  /// Only one that `could_take` the copy.
  void offer(const Replica& replica, Drawbacks drawbacks = {});
  /// They are equally good, and in the order in which they were offered.
  const std::vector<const Replica*>& places() const { return places_; }
  Gain gain() const { return std::get<Gain>(worth_); }

 private:
  const std::vector<const Replica*>& present_;
  Gain least_gain_;
  uint64_t bytes_;
  std::tuple<bool, bool, bool, bool, size_t, Gain> worth_;
  std::vector<const Replica*> places_;
};

/// The best place for one more copy of `shard`, or null if none fills a lack.
/// Shards with the same replicas and consecutive `turn`s go to different places.
const Replica* place_copy(const Shard& shard, const Replicas& replicas, const Redundancy& wanted,
                          uint32_t turn, const std::vector<std::string>& refused = {});

}  // namespace halo
