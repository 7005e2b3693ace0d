#include "checkpoint/droppable_save.hpp"

namespace halo {

DroppableSave::DroppableSave(CheckpointStore& store, SaveOrder order, CheckpointStore::Done<SaveResult> done)
    : done_(std::move(done)),
      save_(store.begin_save(std::move(order), std::bind_front(&DroppableSave::ended, this))) {}

void DroppableSave::add(CompressedChunk chunk, std::function<void()> freed) {
  if (!freed) freed = [] {};
  if (!save_) return freed();
  const uint64_t number = chunks_++;
  unfreed_[number] = std::move(freed);
  save_->add(std::move(chunk), [this, number] { unfreed_.extract(number).mapped()(); });
}

void DroppableSave::place_as(const SaveOrder& order) {
  if (save_) save_->place_as(order);
}

void DroppableSave::finish() {
  is_finished_ = true;
  save_ ? save_->finish() : tell_if_done();
}

void DroppableSave::hurry() {
  if (save_) save_->hurry();
}

void DroppableSave::ended(SaveResult result) {
  result_ = std::move(result);
  save_.reset();
  for (const auto& [number, freed] : std::exchange(unfreed_, {})) freed();
  tell_if_done();
}

/// `done_` may destroy this.
void DroppableSave::tell_if_done() {
  if (is_finished_) std::exchange(done_, {})(*std::exchange(result_, {}));
}

}  // namespace halo
