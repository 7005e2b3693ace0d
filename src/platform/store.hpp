// The agreed store: the little of etcd that halo needs. Every operation is linearizable.
//
// Every call is answered, within a few seconds. A reply of std::nullopt means that the store could
// not be reached, and then a write may or may not have happened, or may yet happen.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/loop.hpp"

namespace halo {

class Store {
 public:
  using Revision = int64_t;
  using LeaseId = int64_t;
  template <class T>
  using Reply = std::function<void(std::optional<T>)>;

  struct Entry {
    std::string key;
    std::string value;
    Revision revision = 0;  ///< of its last change
    LeaseId lease = 0;
  };
  struct Listing {
    std::vector<Entry> entries;  ///< sorted by key
    Revision revision = 0;       ///< of the whole store
  };
  struct Transaction {
    struct Condition {
      std::string key;
      Revision revision = 0;  ///< the key's last change; 0 if it must not exist
    };
    struct Put {
      std::string key;
      std::string value;  ///< any bytes; a whole transaction is at most 1 MiB and 128 operations
      LeaseId lease = 0;
    };
    std::vector<Condition> conditions;
    std::vector<Put> puts;
    std::vector<std::string> removals;
  };
  struct Outcome {
    bool applied = false;   ///< false if a condition did not hold or a lease has expired
    Revision revision = 0;  ///< of the whole store; 0 if a lease has expired
  };
  /// A watch lasts until this is destroyed.
  struct Watch {
    virtual ~Watch() = default;
  };

  virtual ~Store() = default;

  virtual void list(const std::string& prefix, Reply<Listing> reply) = 0;
  virtual void commit(Transaction transaction, Reply<Outcome> reply) = 0;

  /// Keys put with a lease vanish when it is revoked, or has not been renewed for its time to live.
  virtual void grant(Duration time_to_live, Reply<LeaseId> reply) = 0;
  /// Replies false if the lease has expired.
  virtual void renew(LeaseId lease, Reply<bool> reply) = 0;
  virtual void revoke(LeaseId lease, Reply<bool> reply) = 0;

  /// Calls `changed` soon after any key under `prefix` changes, and whenever a change may have been
  /// missed. It is only a hint to list again: calls may be merged, late or needless.
  virtual std::unique_ptr<Watch> watch(const std::string& prefix, std::function<void()> changed) = 0;
};

}  // namespace halo
