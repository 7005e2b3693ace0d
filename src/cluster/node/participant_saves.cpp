// How a node saves its part of a state, as the stepper captures its blocks.
#include <cstdio>

#include "cluster/memory.hpp"
#include "cluster/metadata.hpp"
#include "cluster/node/participant.hpp"
#include "model/load.hpp"

namespace halo {

/// An epoch that adopts the stepper sends them again.
void Participant::take_globals(const std::string& globals) {
  if (report_sender_ && agenda_.saved_step()) report_sender_->keep_globals(*agenda_.saved_step(), globals);
  if (!saves_globals_ || std::exchange(has_had_globals_, true)) return;
  globals_ = bytes_of(globals);
  unpack(model_->world, globals_);
  if (snapshot_ended_) finish_save();
}

void Participant::take_order_to_save(const wire::Plan& plan) {
  save_id_.epoch = plan.epoch();
  save_ordered_at_ = services_.loop.now();
  save_seconds_ = plan.save_seconds();
  repeats_segment_ = plan.repeats_segment();
  may_drop_save_ = plan.may_drop_save();
  saves_globals_ = plan.globals_node() == self_;
  has_had_globals_ = false;
  take_replicas(plan);
}

void Participant::take_replicas(const wire::Plan& plan) {
  replicas_ = with_draining_nodes(topology_->replicas(),
                                  {plan.draining_nodes().begin(), plan.draining_nodes().end()});
  redundancy_.copies = topology_->copies();
  redundancy_.used_pairs = wire::decode(plan.used_pairs(), replicas_->size());
  last_resorts_.assign(plan.last_resorts().begin(), plan.last_resorts().end());
  take_places(plan);
}

void Participant::take_places(const wire::Plan& plan) {
  places_.clear();
  if (has_left()) return;
  places_.resize(plan.places().size() / (size_t{topology_->size()} * redundancy_.copies));
  const uint32_t* place =
      plan.places().data() + topology_->place_of(self_) * places_.size() * redundancy_.copies;
  for (std::vector<std::string>& of_shard : places_) {
    for (uint32_t copy = 0; copy < redundancy_.copies; ++copy, ++place) {
      if (*place < replicas_->size()) of_shard.push_back((*replicas_)[*place].name);
    }
  }
}

uint64_t Participant::save_memory_bytes() const {
  return options_.save_memory_bytes != 0 ? options_.save_memory_bytes
                                         : (4 + 4 * uint64_t{workers_->threads()}) << 20;
}

/// Rows are worth a save of their own only if they outweigh the state, and take some round trips to copy.
uint64_t Participant::row_bytes_to_report() const {
  constexpr uint64_t least_slices = 24;
  const uint64_t bytes = recorder_->open_bytes();
  return bytes >= std::max(memory_bytes_, least_slices * options_.checkpoint_store.slice_bytes) ? bytes : 0;
}

/// An heir's list is from before it had work. By that list its rows would pass its own disk by, and go to
/// nodes that may be about to leave.
ReplicasPtr Participant::replicas_for_rows() const {
  if (!is_heir()) return replicas_;
  auto replicas = std::make_shared<Replicas>(*replicas_);
  (*replicas)[topology_->place_of(self_)].leaving = true;
  auto own = std::ranges::find(*replicas, services_.name, &Replica::name);
  if (own == replicas->end()) own = replicas->insert(own, {services_.name, services_.network.address()});
  own->leaving = false;
  return replicas;
}

void Participant::make_recorder(uint64_t first_step, uint64_t of_epoch) {
  records_from_ = first_step;
  recorder_.emplace(
      services_.checkpoint_store, recording_,
      SaveOrder{.id = {run(), first_step, of_epoch},
                .part = id_,
                .replicas = replicas_for_rows(),
                .redundancy = redundancy_,
                .memory_bytes = save_memory_bytes() / 2},
      options_.checkpoint_store.slice_bytes,
      [this](const std::string& failure) {
        give_up(wire::FaultReport::NOT_SAVED, "recorded rows were not saved: " + failure);
      },
      [this] { allow_steps({.through_step = allowed_step_}); });
}

/// Begins the save when its first block comes.
CheckpointStore::Saving& Participant::saving(uint64_t step) {
  if (saving_) return *saving_;
  if (++saves_ == 2) stop_tracing();  // the first has been committed
  save_id_.step = step;
  SaveOrder order{
      .id = save_id_,
      .part = id_,
      .model = model_,
      .replicas = with_last_resorts(replicas_, last_resorts_),
      .redundancy = redundancy_,
      .seconds = save_seconds_,
      .threads = workers_->threads(),
      .most_shards = most_shards_of(definition_, step, topology_->size()),
      .beside = places_,
      .plain_bytes = static_cast<uint64_t>(chunk_bytes_per_state_byte * static_cast<double>(memory_bytes_)),
      .memory_bytes = save_memory_bytes()};
  if (!places_.empty()) {
    // This list is from the start of the epoch, when the save that had failed still took room.
    auto replicas = std::make_shared<Replicas>(*order.replicas);
    for (Replica& replica : *replicas) replica.free_bytes = Replica().free_bytes;
    order.replicas = replicas;
  }
  saving_ = recorder_->begin_save(
      std::move(order), repeats_segment_, may_drop_save_,
      [this, step](const SaveResult& result, const auto& recorded) {
        if (!result.failure.empty() && !may_drop_save_)
          return give_up(wire::FaultReport::NOT_SAVED,
                         fmt::format("step {} was not saved: {}", step, result.failure));
        changed_();  // The coordinator will ask whether the disks have room for the next.
        report_sender_->add_save(step, result, saved_memory_bytes_, recorded);
        saving_.reset();
      });
  if (step <= hurry_step_) saving_->hurry();
  return *saving_;
}

void Participant::snapshot_ended(uint64_t step) {
  saving(step);
  snapshot_ended_ = true;
  saved_memory_bytes_ = memory_bytes_;
  if (!saves_globals_ || model_->world.readings.empty() || !globals_.empty()) finish_save();
}

void Participant::finish_save() {
  snapshot_ended_ = false;
  if (const Bytes globals = std::exchange(globals_, {}); !globals.empty())
    saving_->add(compress_chunk(model_->world, unpack(model_->world, globals)), {});
  if (!may_keep_log(model_)) return saving_->finish();
  // A node can be killed as soon as its last save is announced. What the model has logged up to this step
  // would then be lost from C's buffers, and no node would compute those steps again.
  services_.loop.background([] { std::fflush(nullptr); }, lifetime_.guard([this] {
    if (saving_) saving_->finish();
  }));
}

}  // namespace halo
