// The client's side of a transfer (order.hpp): gives each shard to a node, and asks until it is copied.
//
// A shard goes to one of its replicas if it is copied to a file, and otherwise to one of its new replicas.
// If that node fails, falls silent or makes no progress, the next of them is asked, and last the client
// itself. The transfer fails only when the client does.
#pragma once

#include <deque>

#include "checkpoint/transfer/shard_copy.hpp"

namespace halo {

class TransferLeader : public StoreOperation {
 public:
  TransferLeader(Calls& calls, TransferOrder order, CheckpointStore::Done<TransferResult> done);

 private:
  /// A node, or the client.
  struct Worker {
    const Replica* node = nullptr;
    std::deque<size_t> waiting;  ///< shards, by index
    size_t busy = 0;
    size_t failures = 0;
  };
  struct Task {
    std::vector<const Replica*> targets;
    std::map<const Worker*, int> tries_left;  ///< of the nodes that have been given this shard
    std::unique_ptr<ShardCopy> own_copy;
  };

  std::vector<const Replica*> replicas_of(size_t shard) const;
  std::vector<const Replica*> choose_targets(size_t shard) const;
  std::string new_name(size_t shard) const;
  void assign(size_t shard);
  void pump(Worker& worker);
  checkpoint_wire::Transfer order_for(size_t shard, const Worker& worker) const;
  void begin(size_t shard, Worker& worker);
  void ask(size_t shard, Worker& worker, checkpoint_wire::Request request, uint64_t copied_bytes,
           int idle_answers);
  void take(size_t shard, Worker& worker, const checkpoint_wire::Reply& reply);
  void end_if_complete();
  void end(std::string failure, bool is_source_at_fault);

  TransferOrder order_;
  CheckpointStore::Done<TransferResult> done_;
  const std::string schema_;
  std::map<std::string, Worker> nodes_;  ///< by name
  Worker client_;
  std::vector<Task> tasks_;
  size_t uncopied_ = 0;
  std::vector<CopyFault> faults_;
  std::string last_failure_;  ///< of a node
  bool has_warned_ = false;
};

}  // namespace halo
