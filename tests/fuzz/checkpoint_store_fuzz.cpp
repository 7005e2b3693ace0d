// No sequence of messages crashes a checkpoint store, or makes it write outside its folder.
#include <spdlog/spdlog.h>

#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/server/intake.hpp"
#include "checkpoint/server/suspect_list.hpp"
#include "checkpoint/wire.hpp"
#include "platform/sim/sim_world.hpp"
#include "support/sample_state.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  spdlog::set_level(spdlog::level::off);
  static const ModelPtr model = sample::model();
  const SaveId id{1, 2, 3};
  sim::SimWorld world(1);
  sim::Machine& replica = world.add_machine("a:1");
  sim::Process& process = replica.process();
  CheckpointStore& checkpoint_store = process.emplace<CheckpointStore>(
      process.loop(), process.network(), &process.disk(), CheckpointSettings{.name = "a"});
  checkpoint_store.set_model(id.run, model);
  const auto replicas = std::make_shared<Replicas>(Replicas{{"a", "a:1", "a"}});
  const CheckpointStore::JobPtr save = checkpoint_store.save(
      {id, 0, model, {sample::chunk(model->world, {{}, {2, 2, 2}}, 1, 1)}, replicas, {.copies = 1}},
      [](auto) {});
  world.run_for(std::chrono::seconds(1));

  Network& sender = world.add_client("fuzzer").process().network();
  try {
    for (Reader in(std::as_bytes(std::span(data, size))); in.left() != 0;) {
      const ByteView text = in.take(in.get<uint8_t>());
      sender.send("a:1", Lane::bulk, Bytes(text));
      checkpoint_wire::Envelope envelope;
      if (!envelope.ParseFromArray(text.data(), static_cast<int>(text.size()))) continue;
      if (envelope.has_request()) envelope.mutable_request()->set_replica("a");
      if (envelope.has_request() && envelope.request().shard().empty())
        envelope.mutable_request()->set_shard(shard_name(id, 0, 0));
      sender.send("a:1", Lane::bulk, encode(envelope, Bytes(in.take(in.get<uint8_t>()))));
    }
  } catch (const Corrupt&) {
  }
  world.run_for(std::chrono::minutes(1));
  for (const auto& [path, bytes] : replica.drive().durable())
    HALO_CHECK(id_in_name(final_path(path)) || path == suspect_list_path);
  return 0;
}
