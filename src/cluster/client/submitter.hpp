// One submission: asks where to put the run's files, stores them, and only then hands in the run.
// coordinator/admission.hpp has the protocol.
#pragma once

#include "cluster/client/caller.hpp"

namespace halo {

class Submitter {
 public:
  /// `done` may destroy the submitter.
  Submitter(Loop& loop, Caller& caller, CheckpointStore& checkpoint_store, Submission submission,
            Client::Done<RunStatus> done);

 private:
  void prepare();
  void ask_for_places(std::function<void()> next);
  void take_places(const wire::Response& response);
  void start_again();
  void show_life();
  void restore_model(const wire::Response& response);
  void replace_model(const wire::Response& response, Shard blob);
  void go_on_after_model_of(uint64_t run);
  void store_model();
  void store_import();
  void copy_saved_state();
  void refuse_for_source(const std::string& failure);
  std::vector<Bytes> next_chunks();
  void try_again(const std::string& failure);
  void store_manifest();
  void hand_in();
  void add_copies(RunFiles found);
  void end(Answer<RunStatus> answer);

  Loop& loop_;
  Caller& caller_;
  CheckpointStore& checkpoint_store_;
  Submission submission_;
  Client::Done<RunStatus> done_;

  RunMetadata run_;
  RunFiles files_;
  ReplicasPtr replicas_;
  Redundancy redundancy_;
  std::vector<Bytes> chunks_;  ///< of the part that is being stored
  bool source_ended_ = false;
  CopiedShards copied_;     ///< of Submission::saved_state
  bool handed_in_ = false;  ///< under the present id
  uint64_t withdrawn_ = 0;  ///< as in Request::Prepare
  uint32_t parts_ = 0;
  uint32_t failures_ = 0;
  std::vector<uint64_t> supplied_;  ///< the runs whose model has been stored again
  CheckpointStore::JobPtr job_;
  std::optional<Ticker> renewing_;
  bool awaits_renewal_ = false;
  Lifetime lifetime_;
};

}  // namespace halo
