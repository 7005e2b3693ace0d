// A keeper's state on disk, and the messages between keepers.
//
// One real keeper runs. The input is a script for the other two: each entry is a byte that says who speaks
// and whether a tick passes, a length, and a message.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "keeper/protocol/agreed_keeper.hpp"
#include "keeper/protocol/context.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo::keeping {
namespace {

constexpr size_t most_entries = 8;

/// Takes any order, and does nothing.
class IdleEtcd final : public Etcd {
 public:
  explicit IdleEtcd(Store& store) : store_(store) {}

  Urls offer() override { return {}; }
  void start(const Member&, uint64_t, std::function<void(const std::string&)>) override {}
  void stop() override {}
  void probe(Store::Reply<Health>) override {}
  void change(const std::string&, const Change&, std::function<void(bool)>) override {}
  std::unique_ptr<Client> connect(const View&) override { return std::make_unique<IdleClient>(store_); }

 private:
  struct IdleClient final : Client {
    explicit IdleClient(Store& store) : store_(store) {}
    Store& store() override { return store_; }
    void set_endpoints(std::vector<std::string>) override {}
    Store& store_;
  };

  Store& store_;
};

/// Stands for the network and the other keepers.
class Others final : public Network {
 public:
  explicit Others(Loop& loop) : loop_(loop) {}

  /// Fills in what a reply must echo, which could not be guessed.
  void say(const Address& from, const std::string& message) {
    Envelope envelope;
    if (!envelope.ParseFromString(message)) return listener_.received(from, bytes_of(message));
    if (envelope.has_vote() && envelope.vote().id() == 0) {
      envelope.mutable_vote()->set_id(vote_request_.id());
      *envelope.mutable_vote()->mutable_promised() = vote_request_.ballot();
    }
    if (envelope.has_status() && envelope.status().call() == 0) {
      Status& status = *envelope.mutable_status();
      status.set_call(write_.call());
      *status.mutable_promised() = write_.ballot();
      *status.mutable_accepted() = *status.mutable_synced() = write_.register_state().version();
    }
    listener_.received(from, bytes_of(envelope.SerializeAsString()));
  }

  void send(const Address& to, Lane, Bytes message) override {
    if (to != address_) return;
    Envelope envelope;
    HALO_CHECK(envelope.ParseFromArray(message.data(), static_cast<int>(message.size())));
    if (envelope.has_vote_request()) vote_request_ = envelope.vote_request();
    if (envelope.has_write()) write_.MergeFrom(envelope.write());
    loop_.after({}, [this, message = std::move(message)] { listener_.received(address_, message); });
  }
  void listen(Lane, Listener listener) override { listener_ = std::move(listener); }
  const Address& address() const override { return address_; }
  void disconnect(const Address&, Lane) override {}
  size_t queued_bytes(const Address&, Lane) const override { return 0; }
  uint64_t sent_bytes(Lane) const override { return 0; }

 private:
  Loop& loop_;
  Address address_ = "a:1";
  Listener listener_;
  VoteRequest vote_request_;
  Write write_;
};

/// With a register state on its disk, a keeper stands for leader at once.
std::shared_ptr<const Bytes> earlier_state(const ClusterFile& file) {
  Saved saved;
  saved.set_cluster(file.identity);
  saved.mutable_register_state()->mutable_version()->set_serial(1);
  for (const auto& keeper : file.keepers)
    *saved.mutable_register_state()->add_voters() = make_voter_id(keeper.address, 1);
  return std::make_shared<const Bytes>(encode_saved(saved));
}

void play(FuzzedDataProvider script) {
  static const ClusterFile file{.identity = "fuzz", .keepers = {{"a:1"}, {"b:1"}, {"c:1"}}};
  static const std::shared_ptr<const Bytes> state = earlier_state(file);
  constexpr Duration time_to_sync = 20ms;
  sim::SimWorld world(1);
  sim::Process& process = world.add_machine("a:1").process();
  process.machine().drive().write(saved_path, 0, state);
  Others& others = process.emplace<Others>(process.loop());
  IdleEtcd& etcd = process.emplace<IdleEtcd>(process.store());
  process
      .emplace<std::unique_ptr<Keeper>>(
          make_agreed_keeper(process.loop(), others, process.disk(), etcd, file, 1))
      ->start({[](uint64_t, Store&, const CommittedValue&) {}, [](const std::string&) {}});
  world.run_for(time_to_sync);

  for (size_t entry = 0; entry < most_entries && script.remaining_bytes() >= 2; ++entry) {
    const std::vector<uint8_t> head = script.ConsumeBytes<uint8_t>(2);
    const std::string message = script.ConsumeBytesAsString(head[1]);
    if ((head[0] & 1) == 0) others.say("b:1", message);
    if ((head[0] & 2) == 0) others.say("c:1", message);
    world.run_for((head[0] & 4) == 0 ? time_to_sync : tick_interval);
  }
}

}  // namespace
}  // namespace halo::keeping

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    halo::keeping::decode_saved(std::as_bytes(std::span(data, size)));
  } catch (const halo::Corrupt&) {
  }
  spdlog::set_level(spdlog::level::off);
  halo::keeping::play({data, size});
  return 0;
}
