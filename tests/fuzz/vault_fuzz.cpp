// No sequence of messages crashes a vault, or makes it write outside its folder.
#include <spdlog/spdlog.h>

#include "checkpoint/server/intake.hpp"
#include "checkpoint/server/suspect_list.hpp"
#include "checkpoint/vault.hpp"
#include "checkpoint/wire.hpp"
#include "platform/sim/world.hpp"
#include "support/sample_state.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  spdlog::set_level(spdlog::level::off);
  static const ModelPtr model = sample::model();
  const SaveId id{1, 2, 3};
  sim::World world(1);
  sim::Machine& holder = world.add_machine("a:1");
  sim::Process& process = holder.process();
  Vault& vault =
      process.emplace<Vault>(process.loop(), process.network(), &process.disk(), VaultSettings{.name = "a"});
  vault.set_model(id.run, model);
  const auto holders = std::make_shared<Holders>(Holders{{"a", "a:1", "a"}});
  const Vault::JobPtr save = vault.save(
      {id, 0, model, {sample::parcel(model->world, {{}, {2, 2, 2}}, 1, 1)}, holders, {.copies = 1}},
      [](auto) {});
  world.run_for(std::chrono::seconds(1));

  Network& sender = world.add_client("fuzzer").process().network();
  try {
    for (Reader in(std::as_bytes(std::span(data, size))); in.left() != 0;) {
      const ByteView text = in.take(in.get<uint8_t>());
      sender.send("a:1", Lane::bulk, Bytes(text));
      vault_wire::Envelope envelope;
      if (!envelope.ParseFromArray(text.data(), static_cast<int>(text.size()))) continue;
      if (envelope.has_request()) envelope.mutable_request()->set_holder("a");
      if (envelope.has_request() && envelope.request().piece().empty())
        envelope.mutable_request()->set_piece(piece_name(id, 0, 0));
      sender.send("a:1", Lane::bulk, encode(envelope, Bytes(in.take(in.get<uint8_t>()))));
    }
  } catch (const Corrupt&) {
  }
  world.run_for(std::chrono::minutes(1));
  for (const auto& [path, bytes] : holder.drive().durable())
    HALO_CHECK(id_in_name(final_path(path)) || path == suspect_list_path);
  return 0;
}
