// The half of a checkpoint store that has the disk, and answers the requests of all stores, its own included.
//
//   Intake      takes shards in, and syncs them          LocalStore       gives them out, and deletes them
//   Copier      fetches a shard from another replica     Scrubber         reads them to find damage
//   HoldList    knows what readers are reading           TransferWorker   copies them to and from archives
#pragma once

#include "checkpoint/server/copier.hpp"
#include "checkpoint/server/hold_list.hpp"
#include "checkpoint/server/intake.hpp"
#include "checkpoint/server/local_store.hpp"
#include "checkpoint/server/scrubber.hpp"
#include "checkpoint/server/transfer_worker.hpp"

namespace halo {

class CheckpointServer {
 public:
  CheckpointServer(Calls& calls, Disk& disk);

  void serve(const Address& from, checkpoint_wire::Request request, Bytes payload, Calls::Answer answer);
  const LocalStore& local_store() const { return local_store_; }
  const Intake& intake() const { return intake_; }
  const HoldList& holds() const { return holds_; }

  /// For these, see CheckpointStore.
  void set_model(uint64_t run, ModelPtr model);
  void inventory(CheckpointStore::Done<std::vector<Shard>> done);
  void keep_only(KeepOrder order, std::function<void()> done);
  void forget(const std::function<bool(uint64_t run)>& unwanted, std::function<void()> done);

 private:
  ModelPtr model_for_reader(const SaveId& id, const checkpoint_wire::Request& request);

  LocalStore local_store_;
  Copier copier_;
  Intake intake_;
  Scrubber scrubber_;
  HoldList holds_;
  std::set<uint64_t> awaiting_readers_;  ///< forgotten runs
  TransferWorker transfers_;
  uint64_t model_run_ = 0;
  ModelPtr model_;
  std::map<SaveId, ModelPtr> readers_models_;  ///< by run, from the schemas that readers have sent
};

}  // namespace halo
