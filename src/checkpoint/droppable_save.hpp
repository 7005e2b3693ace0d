// A save whose failure does not hold up whoever is adding its chunks.
//
// An ordinary save that fails frees no further chunk, so the steps that wait for that never go on. This one
// then frees every chunk at once, and tells of the failure when it has been finished.
#pragma once

#include <map>

#include "checkpoint/checkpoint_store.hpp"

namespace halo {

class DroppableSave final : public CheckpointStore::Saving {
 public:
  /// As CheckpointStore::begin_save.
  DroppableSave(CheckpointStore& store, SaveOrder order, CheckpointStore::Done<SaveResult> done);

  void add(CompressedChunk chunk, std::function<void()> freed) override;
  void place_as(const SaveOrder& order) override;
  void finish() override;
  void hurry() override;
  bool is_busy() const override { return save_ && save_->is_busy(); }

 private:
  void ended(SaveResult result);
  void tell_if_done();

  CheckpointStore::Done<SaveResult> done_;
  std::map<uint64_t, std::function<void()>> unfreed_;  ///< by the chunk's number
  uint64_t chunks_ = 0;
  bool is_finished_ = false;
  std::optional<SaveResult> result_;
  std::unique_ptr<CheckpointStore::Saving> save_;  ///< until it has ended
};

}  // namespace halo
