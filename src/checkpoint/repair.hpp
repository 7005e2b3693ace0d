// Gives shards more copies. The leader only chooses and asks; each new replica fetches for itself,
// with server/copier.hpp.
#pragma once

#include "checkpoint/calls.hpp"

namespace halo {

/// Asks one node to fetch one shard, or to delete it if it `is_surplus`, again and again while it is at work
/// on that.
class CopyOrder : public StoreOperation {
 public:
  /// The reason is empty if the status is DONE.
  using Done = std::function<void(checkpoint_wire::Reply::Status, std::string reason)>;

  CopyOrder(Calls& calls, const Shard& shard, const Replicas& sources, Replica target,
            double bytes_per_second, std::shared_ptr<bool> hurried, Done done, bool is_surplus = false);
  void hurry() override { *hurried_ = true; }

 private:
  void ask();

  Replica target_;
  std::shared_ptr<bool> hurried_;
  Done done_;
  checkpoint_wire::Request request_;
};

class Repair : public StoreOperation {
 public:
  /// Replicas that are `shunned` are asked only when no other is left. Unless hurried, shards go one after
  /// another at `bytes_per_second`, so that no step meets the bursts of several. If that is 0, many go at the
  /// gentle pace.
  Repair(Calls& calls, std::vector<Shard> shards, ReplicasPtr replicas, Redundancy redundancy,
         std::vector<std::string> shunned, double bytes_per_second, CheckpointStore::Done<RepairResult> done);
  void hurry() override;

 private:
  struct Work {
    size_t shard = 0;
    std::vector<std::string> refused;
    bool last_round = false;  ///< those who refused have been given a second chance
    std::string reason;
  };

  void pump();
  bool has_copies(const Work& work) const;
  void advance(Work work);
  void ask(const Work& work, const Replica& target, const Replicas& sources);
  void end(const Work& work, bool met);

  ReplicasPtr replicas_;
  Redundancy redundancy_;
  std::vector<std::string> shunned_;
  double bytes_per_second_;
  CheckpointStore::Done<RepairResult> done_;
  RepairResult result_;
  size_t next_shard_ = 0, under_way_ = 0;
  uint32_t turn_ = 0;
  std::shared_ptr<bool> hurried_ = std::make_shared<bool>();
  std::map<size_t, std::unique_ptr<CopyOrder>> orders_;  ///< by shard
};

}  // namespace halo
