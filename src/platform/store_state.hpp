// What etcd does with keys, revisions and leases, with no I/O and no clock of its own.
#pragma once

#include <map>
#include <set>

#include "platform/store.hpp"

namespace halo {

class StoreState {
 public:
  Store::Listing list(const std::string& prefix) const;

  /// Stops the process on a transaction that etcd would reject as too large or as changing a key twice.
  Store::Outcome commit(const Store::Transaction& transaction);

  Store::LeaseId grant(Duration time_to_live, Duration now);
  bool renew(Store::LeaseId lease, Duration now);
  bool revoke(Store::LeaseId lease);

  /// Revokes the leases that have run out.
  void expire(Duration now);
  /// Gives every lease its whole time to live again, as a new etcd leader does.
  void renew_all(Duration now);
  std::vector<Store::LeaseId> leases() const;

  /// `changed` is called from inside the call that makes the change, for as long as the caller keeps it.
  void watch(const std::string& prefix, std::weak_ptr<Loop::Task> changed);

 private:
  struct Lease {
    Duration time_to_live;
    Duration deadline;
    std::set<std::string> keys;
  };

  Store::Revision revision_of(const std::string& key) const;
  bool erase(const std::string& key);
  void announce(const std::vector<std::string>& changed_keys);

  Store::Revision revision_ = 1;
  Store::LeaseId last_lease_ = 0;
  std::map<std::string, Store::Entry> entries_;
  std::map<Store::LeaseId, Lease> leases_;
  std::map<std::string, std::vector<std::weak_ptr<Loop::Task>>> watchers_;  ///< by prefix
};

}  // namespace halo
