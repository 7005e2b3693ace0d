// Notices that members have entries which the record lacks, fetches those, and commits the merged record.
//
// Nobody can tell that a record is stale until such a member answers, which may be at once or days later.
// Until the repair is committed the coordinator answers no client, begins no epoch and deletes nothing.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/facts/custodian.hpp"
#include "cluster/coordinator/facts/entry_replicator.hpp"

namespace halo {

class RecordRepairer {
 public:
  RecordRepairer(const Services& services, Registry& registry, const Roster& roster, Custodian& custodian,
                 const EntryReplicator& replicator);

  /// The member is new, or its list of entries is. Returns whether it has any that the record lacks.
  bool note(const Member& member);
  void receive(Entry entry);

  /// Whether the record has all that the members know, and the nodes have had time to become members.
  bool is_record_current() const { return gathered_ && informed_.empty() && !committing_; }

  /// Call it after every change, and at every tick. `before_commit` must end all work on the old record.
  void advance(const std::function<void()>& before_commit);

 private:
  struct Offer {
    const Member* member = nullptr;
    const EntryHead* head = nullptr;
  };

  bool is_wanted(const EntryHead& head) const;
  bool has_gathered();
  std::map<uint64_t, Offer> best_offers();
  bool fetch(const std::map<uint64_t, Offer>& offers);
  void commit(std::vector<Entry> entries);
  void refuse(const Entry& entry, std::string_view why);

  const Services& services_;
  Registry& registry_;
  const Roster& roster_;
  Custodian& custodian_;
  const EntryReplicator& replicator_;

  std::optional<Duration> first_look_;
  bool gathered_ = false;
  bool committing_ = false;
  std::set<std::string> informed_;     ///< the members that have entries which the record lacks
  std::map<uint64_t, Entry> fetched_;  ///< by run, as is the next
  std::map<uint64_t, Duration> asked_at_;
  std::multimap<uint64_t, EntryHead> refused_;  ///< until a run is forgotten
  int runs_at_refusal_ = 0;
};

}  // namespace halo
