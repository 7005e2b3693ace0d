// Has every member keep the entries of the latest secured record (see entry.hpp).
//
// A commit waits until all members have synced its entries, but not for one whose disk fails or is seconds
// behind: that member catches up by itself, as does one that joins. Since this wait always ends, it does not
// prove that an entry is on any disk. `is_durable` does, and clients are told of a run or a step only then.
//
// It also waits for slow members, with no time limit, while they hold a whole copy of what is to be
// confirmed: if they were the only survivors, that copy would have no entry. It cannot wait for a member that
// is lost or whose disk fails. Such a disk gets no further copies that can go elsewhere
// (Holder::last_resort).
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/custodian.hpp"
#include "cluster/entry.hpp"

namespace halo {

inline constexpr const char* awaiting_entry =
    "waiting until the run's entry is on the disks of two machines, and of those that hold its files";

class EntryReplicator {
 public:
  /// `changed` is called when no member is being waited for any more.
  EntryReplicator(const Services& services, const Roster& roster, Custodian& custodian, uint64_t lineage,
                  std::function<void()> changed);

  /// See Registry::Replicate.
  void replicate(const Record& record, std::function<void()> done);
  /// The member is new, or its list of entries is.
  void note(const Member& member);
  /// Call it after every change, and at every tick.
  void advance();

  /// Whether an entry with `head` has anything that the latest secured record lacks.
  bool is_news(const EntryHead& head) const;

  /// Whether an entry with the run's last saved step has been synced on two machines, and on every member
  /// that must be waited for.
  bool is_durable(const RunRecord& run) const;
  /// The run as clients may see it: without a last saved step that this coordinator has committed, and that
  /// is not durable yet.
  RunRecord without_undurable_step(const RunRecord& run) const;
  /// Whether `without_undurable_step` may be told. If another coordinator has committed the last step,
  /// clients may have heard of it or not. Neither it nor the step before can then be told until it is
  /// durable.
  bool may_tell_of(const RunRecord& run) const;
  /// Whether two machines, or the only one, have synced the very latest entry of a run or `forgotten_list`.
  bool is_synced(uint64_t run, bool counts_leavers = true) const;
  /// A stale record may list the run as an upload and abandon that, and only its entry then keeps a node from
  /// deleting the run's files. So each piece of the model and the import needs a holder with the entry,
  /// before the submission is confirmed and before the run steps. A run that has saved a step has passed that
  /// test.
  bool guards_submitted_files(const RunRecord& run, bool absent_too) const;
  /// Whether every entry is on enough members that are staying, and `leaver` has none that the record lacks.
  bool can_spare(const Member& leaver) const;

 private:
  struct Target {
    Entry entry;
    Redundancy wanted;
    std::optional<uint64_t> durable_progress;
    std::optional<Entry> last_durable;  ///< while `entry` has a later step, of which no client has heard
  };
  struct Lag {
    Duration since{};
    Duration send_at{};
  };

  std::vector<uint64_t> lacking_on(const Member& member, bool counts_unsynced) const;
  void chase_laggards();
  bool has_enough_copies(const Target& target, bool counts_leavers) const;
  bool awaits_holders(const Target& target) const;
  bool is_one_machine() const;

  const Services& services_;
  const Roster& roster_;
  Custodian& custodian_;
  const uint64_t lineage_;
  std::function<void()> changed_;
  AwakeClock clock_;

  std::map<uint64_t, Target> targets_;  ///< by run
  std::map<std::string, Lag> lagging_;  ///< the members that have not synced them all
  std::set<std::string> awaited_;       ///< those of them that a commit waits for
  uint64_t branch_ = 0;                 ///< of the latest secured record
  Duration chase_at_{};
  std::function<void()> done_;
  bool has_waited_ = false;  ///< for the members, in some commit
};

}  // namespace halo
