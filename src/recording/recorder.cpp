#include "recording/recorder.hpp"

#include "checkpoint/droppable_save.hpp"

namespace halo {

/// The save of a state, together with that of the segment which ends there.
class Recorder::JointSave final : public CheckpointStore::Saving {
 public:
  JointSave(Recorder& recorder, SaveOrder order, bool may_drop, Done done)
      : step(order.id.step),
        epoch(order.id.epoch),
        recorder_(recorder),
        may_drop_(may_drop),
        done_(std::move(done)) {
    recorder_.save_ = this;
    state_ = recorder.begin_state(std::move(order), may_drop, [this](SaveResult result) {
      result_ = std::move(result);
      end_if_done();
    });
  }
  ~JointSave() override {
    if (recorder_.save_ == this) recorder_.save_ = nullptr;
  }

  void take(std::unique_ptr<Part> segment) {
    segment_ = std::move(segment);
    segment_->ended = [this] { end_if_done(); };
    if (is_hurried_) segment_->saving->hurry();
    segment_->saving->finish();
  }

  void add(CompressedChunk chunk, std::function<void()> freed) override {
    state_->add(std::move(chunk), std::move(freed));
  }
  void place_as(const SaveOrder& order) override { state_->place_as(order); }
  void finish() override { state_->finish(); }
  /// Many rows can take minutes longer than the state. If no node were busy meanwhile, the coordinator would
  /// take the wait for a deadlock and roll back, at every try.
  bool is_busy() const override { return result_ || state_->is_busy(); }
  void hurry() override {
    is_hurried_ = true;
    state_->hurry();
    if (segment_) segment_->saving->hurry();
  }

  const uint64_t step, epoch;

 private:
  /// `done_` may destroy this.
  void end_if_done() {
    if (!result_) return;
    if (!result_->failure.empty() && !may_drop_)
      return std::exchange(done_, {})(*std::exchange(result_, {}), std::nullopt);
    if (!segment_ || !segment_->result) return;
    SaveResult result = *std::exchange(result_, {});
    if (const std::string failure = segment_->result->failure; !failure.empty()) {
      // The rows are gone, so an epoch that went on would leave a gap in the recording.
      if (may_drop_) return std::exchange(recorder_.failed_, {})(failure);
      result.failure = failure;
    }
    std::exchange(done_, {})(result, RecordedPart{std::move(segment_->result->part),
                                                  segment_->bytes <= recorder_.most_held_bytes_});
  }

  Recorder& recorder_;
  const bool may_drop_;
  Done done_;
  std::unique_ptr<CheckpointStore::Saving> state_;
  std::optional<SaveResult> result_;
  std::unique_ptr<Part> segment_;
  bool is_hurried_ = false;
};

Recorder::Recorder(CheckpointStore& store, RecordPlanPtr plan, SaveOrder first, size_t most_held_bytes,
                   CheckpointStore::Done<std::string> failed, std::function<void()> caught_up)
    : store_(store),
      plan_(std::move(plan)),
      order_(std::move(first)),
      rows_(plan_.get()),
      most_held_bytes_(most_held_bytes),
      failed_(std::move(failed)),
      caught_up_(std::move(caught_up)) {
  order_.id.is_recording = true;
  order_.model = plan_ ? plan_->model : nullptr;
  order_.most_shards = 1;  // Segments are all kept, and the coordinator indexes every shard.
}

void Recorder::add(uint64_t step, RecordedRows rows) {
  if (!plan_ || step < order_.id.step) return;
  added_step_ = step;
  rows_.merge(std::move(rows));
  const uint64_t earlier_bytes = open_bytes();
  store(rows_.take_chunks(/*with_rest=*/false));
  const uint64_t bytes = open_bytes() - earlier_bytes;
  most_bytes_of_step_ = std::max(most_bytes_of_step_, bytes);
  usual_bytes_of_step_ = std::min(bytes, std::exchange(last_bytes_of_step_, bytes));
  save_ != nullptr && save_->step == step ? end_segment() : look_at_disk();
}

std::unique_ptr<CheckpointStore::Saving> Recorder::begin_save(SaveOrder order, bool repeats, bool may_drop,
                                                              Done done) {
  if (!plan_ || order.id.step < order_.id.step) {
    return begin_state(std::move(order), may_drop,
                       [done = std::move(done)](const SaveResult& result) { done(result, std::nullopt); });
  }
  if (!repeats) held_.clear();
  order_.replicas = order.replicas;
  order_.redundancy = order.redundancy;
  order_.seconds = order.seconds;
  order_.beside = order.beside;
  auto save = std::make_unique<JointSave>(*this, std::move(order), may_drop, std::move(done));
  if (added_step_ == save->step) end_segment();
  return save;
}

std::unique_ptr<CheckpointStore::Saving> Recorder::begin_state(SaveOrder order, bool may_drop,
                                                               CheckpointStore::Done<SaveResult> done) {
  if (may_drop) return std::make_unique<DroppableSave>(store_, std::move(order), std::move(done));
  return store_.begin_save(std::move(order), std::move(done));
}

/// A part that ends before a save has taken it has failed.
Recorder::Part& Recorder::open_part() {
  if (open_) return *open_;
  open_ = std::make_unique<Part>();
  open_->saving = store_.begin_save(order_, [this, part = open_.get()](SaveResult result) {
    part->result = std::move(result);
    part->ended ? std::exchange(part->ended, {})() : std::exchange(failed_, {})(part->result->failure);
  });
  return *open_;
}

void Recorder::store(std::vector<CompressedChunk> chunks) {
  for (CompressedChunk& chunk : chunks) {
    Part& part = open_part();
    const size_t bytes = chunk.bytes.size();
    unwritten_bytes_ += bytes;
    part.bytes += bytes + sizeof(IndexEntry);
    part.bytes <= most_held_bytes_ ? part.chunks.push_back(chunk) : part.chunks.clear();
    part.saving->add(std::move(chunk), [this, bytes] {
      unwritten_bytes_ -= bytes;
      look_at_disk();
    });
  }
}

void Recorder::end_segment() {
  open_part().saving->place_as(order_);
  store(std::exchange(held_, {}));
  store(rows_.take_chunks(/*with_rest=*/true));
  held_ = std::move(open_->chunks);
  order_.id.step = save_->step + 1;
  order_.beside.clear();
  order_.id.epoch = save_->epoch;
  std::exchange(save_, nullptr)->take(std::move(open_));
  look_at_disk();
}

/// Each of two segments may hold its bound. A rare frame is written beside the steps that follow it.
void Recorder::look_at_disk() {
  const uint64_t most_bytes = 2 * order_.memory_bytes + most_bytes_of_step_ - usual_bytes_of_step_;
  const bool was_behind = std::exchange(is_behind_, unwritten_bytes_ > most_bytes);
  if (was_behind && !is_behind_) caught_up_();
}

}  // namespace halo
