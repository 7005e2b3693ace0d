// How a node sets a stepper up, and gives it its first state.
#include "cluster/memory.hpp"
#include "cluster/metadata.hpp"
#include "cluster/node/participant.hpp"

namespace halo {
namespace {

HaloCodec codec_of(const RunDefinition& definition) {
  if (definition.codec() == RunDefinition::RAW) return HaloCodec::raw;
  return definition.codec() == RunDefinition::DELTA ? HaloCodec::delta : HaloCodec::automatic;
}

Simd simd_of(const RunDefinition& definition) {
  if (definition.instructions() == RunDefinition::SCALAR) return Simd::scalar;
  return definition.instructions() == RunDefinition::AVX2 ? Simd::avx2 : Simd::avx512;
}

}  // namespace

StepperSettings Participant::settings_for(const wire::Begin& begin) const {
  const RunDefinition& definition = begin.definition();
  return {.run = begin.run(),
          .epoch = begin.epoch(),
          .seed = seed_of(definition),
          .self = self_,
          .codec = codec_of(definition),
          .block_agents = definition.block_agents(),
          .simd = simd_of(definition),
          .snapshot_bytes = save_memory_bytes(),
          .modelled_seconds_per_agent = options_.modelled_seconds_per_agent,
          .meter_reach = definition.meter_reach(),
          .memory_budget = memory_budget(options_.memory_limit_bytes),
          .recording = recording_};
}

/// The stepper has one of so many equal shares of a node's region.
void Participant::fill(Stepper& stepper, CheckpointStore::JobPtr& restoring, const wire::Begin& begin,
                       uint32_t sharers) {
  const uint64_t budget = memory_budget(options_.memory_limit_bytes);
  const bool maps = begin.map_grain_bytes() != 0 && !begin.maps_next_state();
  if (maps) stepper.map_only(begin.map_grain_bytes());
  if (begin.source().empty()) {
    stepper.generate(!begin.plan().has_next_topology(), maps ? begin.map_most_bytes() : budget);
    return stepper.start(begin.step());
  }
  Manifest source = Manifest::parse(view_of(begin.source()));
  const bool imported = source.id.epoch == 0;
  stepper.expect(source.agents / topology_->indices() / sharers);
  if (imported) stepper.generate(false);
  const uint64_t most_bytes = whole_bytes(fullness_to_abort * static_cast<double>(budget));
  RestoreOrder order{.shards = std::move(source.shards),
                     .region = stepper.space_to_load(),
                     .replicas = replicas_,
                     .deliver = [&stepper, most_bytes](Bytes chunk, std::function<void()> freed) {
                       stepper.load(std::move(chunk), std::move(freed), most_bytes);
                     }};
  const Duration began = services_.loop.now();
  restoring = services_.checkpoint_store.restore(
      std::move(order),
      [this, &stepper, &restoring, began, step = begin.step()](const RestoreResult& result) {
        for (const CopyFault& fault : result.faults) services_.log("{}", fault.text());
        if (!result.failure.empty()) return restore_failed(result);
        services_.log(
            "restored step {} in {:.1f} s: {:.1f} MiB from its own disk, {:.1f} MiB from other nodes", step,
            seconds_of(services_.loop.now() - began), mebibytes(result.own_bytes),
            mebibytes(result.fetched_bytes));
        stepper.start(step);
        restoring.reset();
      });
}

void Participant::restore_failed(const RestoreResult& result) {
  if (replayed_step_) return fail_replay(result.failure);
  for (const CopyFault& fault : result.faults) {
    const Replica* replica = find_replica(*replicas_, fault.replica);
    if (fault.kind == CopyFault::Kind::silent && replica != nullptr && replica->name != services_.name)
      return give_up(wire::FaultReport::BROKEN_LINK, result.failure, replica->address);
  }
  give_up(wire::FaultReport::NOT_RESTORED, result.failure);
}

}  // namespace halo
