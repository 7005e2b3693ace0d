// The new replica's side of a repair: fetches a shard from other replicas, and stores it here.
//
// It also deletes a surplus copy. The order for that may be late, or cross another, so it is not believed.
// The node first *withholds* its copy from new readers, then has the copies that are to stay read in full,
// and only then deletes. Of two nodes that rely on each other's copies, at least one therefore keeps its own.
#pragma once

#include <map>

#include "checkpoint/server/local_store.hpp"
#include "checkpoint/transfer/entry_sources.hpp"
#include "checkpoint/upload.hpp"

namespace halo {

class Copier {
 public:
  Copier(Calls& calls, LocalStore& local_store) : calls_(calls), local_store_(local_store) {}

  /// Starts the copy unless it is under way, and answers when it ends or, before the asker tires, BUSY.
  void copy(const std::string& name, const checkpoint_wire::Copy& order, Calls::Answer answer);
  bool withholds(const std::string& name) const;

 private:
  struct Copying {
    bool is_surplus = false;
    CheckpointStore::JobPtr fetch;
    std::unique_ptr<Upload> upload;
    std::map<uint64_t, Calls::Answer> askers;
    std::optional<checkpoint_wire::Reply> outcome;  ///< kept a while, for an asker who is between two calls
    Lifetime lifetime;
  };

  void start(Copying& copying, const std::string& name, const checkpoint_wire::Copy& order);
  void start_deletion(Copying& copying, const std::string& name, const checkpoint_wire::Copy& order);
  void end(const std::string& name, const checkpoint_wire::Reply& outcome);

  Calls& calls_;
  LocalStore& local_store_;
  std::map<std::string, Copying> copyings_;
  uint64_t asks_ = 0;
};

}  // namespace halo
