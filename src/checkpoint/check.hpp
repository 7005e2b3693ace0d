// Looks at every copy of some shards, each on its own, or only for one that is sound.
#pragma once

#include <list>

#include "checkpoint/fetch.hpp"

namespace halo {

class Check : public StoreOperation {
 public:
  /// The order wants the digest of everything.
  Check(Calls& calls, Fetch::Order order, CheckpointStore::Done<CheckResult> done,
        CheckOf copies = CheckOf::every_copy);

 private:
  struct Look {
    const Shard* shard = nullptr;
    size_t next_replica = 0;
    std::optional<Fetch::Result> sound;  ///< what a sound copy gave
    std::unique_ptr<Fetch> fetch;
  };
  using Looks = std::list<Look>;

  void pump();
  void look_at_next_copy(Looks::iterator look);
  void read(Look& look, std::vector<std::string> replicas, CheckpointStore::Done<Fetch::Result> done);
  void note_faults(const Fetch::Result& result);
  void end(Looks::iterator look);

  Fetch::Order order_;
  CheckpointStore::Done<CheckResult> done_;
  CheckOf copies_;
  CheckResult result_;
  size_t next_shard_ = 0;
  Looks looks_;
  std::set<std::string> silent_;  ///< replicas that are not asked again
};

}  // namespace halo
