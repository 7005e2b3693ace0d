// Where copies should be. These functions are pure; reconciler.hpp works towards what they say.
// See journal/one-reconciler.md.
#pragma once

#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

/// With fewer, two machines that take the last save with them take the one before it too.
constexpr uint32_t machines_for_other_pairs = 4;

/// Files that are to have copies: those of one state, or a run's model and history.
struct Want {
  enum class Worth : uint8_t {
    irreplaceable,  ///< an import
    kept,
    optional,  ///< a previous save, or one that is only being read; no drain waits for it after a failed try
  };
  SaveId id;                 ///< of the state; for blobs, the run with the largest step
  std::vector<Shard> blobs;  ///< empty for a state
  Worth worth = Worth::kept;
  uint32_t copies = 0;
  uint32_t places = 0;  ///< that could hold a copy, counted up to `copies` + 1
  bool share_machines = false;
  /// The other of the run's last two saves. No two machines should take a shard of both with them.
  std::optional<SaveId> apart_from;
  uint32_t durable_places = 0;  ///< that the members have, counted up to `copies`
  uint32_t disks = 0;           ///< likewise, up to those that a confirmation takes
  bool is_passing = false;      ///< the active run will soon delete it, or has only just stored it

  bool has_durable_places(const CopyCount& count) const {
    return count.durable_places >= durable_places && count.disks >= disks;
  }
  Redundancy redundancy() const { return {copies, share_machines}; }
  uint32_t copies_among(const Holders& holders) const {
    return share_machines ? count_of(holders).copies : count_of(holders).machines;
  }
  friend bool operator==(const Want&, const Want&) = default;
};

/// All that is to have copies. `in_use` are saves that the metadata need not list, and `room` counts the
/// members that are staying.
std::vector<Want> wanted(const Metadata& metadata, const std::set<SaveId>& in_use, const CopyCount& room,
                         const std::function<bool(const SaveId&)>& is_whole);

/// What the place of a copy depends on, beside its file and the members.
struct SiteChoices {
  /// That a disk must have free to take a copy which nothing requires, so that the next saves fit.
  uint64_t ample_bytes = 0;
  std::set<std::string> racks;  ///< up to two that have such a disk
  Shard first_shard;
  Holders of_first_shard;
  /// The machines that alone hold some shard of `apart_from`, sorted, and each pair in both orders.
  std::vector<std::pair<uint64_t, uint64_t>> fatal_pairs;

  void add_fatal_pair(const Holders& holders);
};

/// Why a file should get another copy, the most urgent first. Last of all comes that it has one too many.
enum class Lack : uint8_t { last_irreplaceable_copy, last_copy, copies, spread, surplus, none };

/// `file` has a holder. With `copies` it lacks a machine or a durable place.
/// With `spread` it has the copies that it needs, but:
/// - it is a blob, which is small and dear, and has no copy to spare;
/// - it is a manifest, and a holder of the first shard lacks it;
/// - it was submitted, and too few of its disks take the run's metadata file;
/// - its copies share a rack, and there is another; or
/// - it is of the save before the last, and its two machines would take the last save with them too.
Lack lack_of(const Want& want, const LocatedFile& file, const SiteChoices& around);

/// A holder without whose copy the file would lack nothing and be no less safe, or null.
const Site* surplus_holder(const Want& want, const LocatedFile& file, const SiteChoices& around);

/// Where the file's next copy should be, or null if none would lessen its lack. Sites that have `refused` it
/// are left out, and those that have `lost` it come last.
const Site* place(const Want& want, const LocatedFile& file, const SiteChoices& around,
                  std::span<const Site* const> sites, const std::set<std::string>& refused,
                  const std::set<std::string>& lost);

}  // namespace halo
