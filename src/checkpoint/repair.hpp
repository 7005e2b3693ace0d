// Gives shards more copies. The leader only chooses and asks; each new replica fetches for itself,
// with server/copier.hpp.
#pragma once

#include "checkpoint/calls.hpp"

namespace halo {

class Repair : public StoreOperation {
 public:
  /// Damaged copies are read, but do not count.
  enum class Sources : uint8_t { sound, damaged };

  /// Replicas that are `shunned` are asked only when no other is left. Unless hurried, shards go one after
  /// another at `bytes_per_second`, so that no step meets the bursts of several. If that is 0, many go at the
  /// gentle pace.
  Repair(Calls& calls, std::vector<Shard> shards, ReplicasPtr replicas, Redundancy redundancy,
         std::vector<std::string> shunned, double bytes_per_second, CheckpointStore::Done<RepairResult> done,
         Sources sources = Sources::sound);
  void hurry() override;

 private:
  struct Work {
    size_t shard = 0;
    std::vector<std::string> damaged;  ///< replicas
    std::vector<std::string> refused;
    bool last_round = false;  ///< those who refused have been given a second chance
    std::string reason;
  };

  void pump();
  void advance(Work work);
  void ask(const Work& work, const Replica& target, bool again);
  void end(const Work& work, bool met);

  ReplicasPtr replicas_;
  Redundancy redundancy_;
  std::vector<std::string> shunned_;
  double bytes_per_second_;
  Sources sources_;
  CheckpointStore::Done<RepairResult> done_;
  RepairResult result_;
  size_t next_shard_ = 0, under_way_ = 0;
  uint32_t turn_ = 0;
  bool hurried_ = false;
};

}  // namespace halo
