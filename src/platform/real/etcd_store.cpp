#include "platform/real/etcd_store.hpp"

#include <spdlog/spdlog.h>

#include "platform/real/etcd_client.hpp"

namespace halo {
namespace {

using etcd::Json;
using Kind = etcd::Client::Kind;

constexpr Duration watch_check_period = std::chrono::milliseconds(500);
constexpr Duration longest_silence = std::chrono::seconds(4);

/// A stream from the client's favourite member. It follows the favourite, which other calls choose: a
/// frozen member cannot be told from a quiet prefix by the stream alone.
class EtcdWatch final : public Store::Watch {
 public:
  EtcdWatch(Loop& loop, std::weak_ptr<etcd::Client> client, const std::string& prefix, Loop::Task changed)
      : loop_(loop),
        client_(std::move(client)),
        range_(etcd::range_of(prefix)),
        changed_(std::move(changed)) {
    check();
  }

 private:
  void check() {
    const auto client = client_.lock();
    if (!client) return stream_.reset();
    loop_.after(watch_check_period, lifetime_.guard([this] { check(); }));
    if (!client->has_endpoints()) return;
    if (!stream_ || !client->is_favourite(stream_->endpoint())) open(*client);
    if (client->silence() > longest_silence && !probing_) probe(*client);
  }

  void probe(etcd::Client& client) {
    probing_ = true;
    client.call("/v3/kv/range", {{"key", "AA=="}}, Kind::repeatable,
                lifetime_.guard([this](const auto& /*reply*/) { probing_ = false; }));
  }

  /// etcd's first message, that the watch exists, serves as the hint for whatever was missed before.
  void open(etcd::Client& client) {
    stream_ = client.connect([this](bool verified) {
      if (!verified) return stream_.reset();
      const auto request =
          etcd::Client::request_for("/v3/watch", {{"create_request", range_}}, Kind::repeatable);
      stream_->post_and_stream(request, [this](const std::optional<std::string>& part) {
        if (!part || part->find("\"canceled\"") != std::string::npos) return stream_.reset();
        if (*part != "\n") hint();
      });
    });
  }

  /// A long event comes in many parts, which this merges.
  void hint() {
    if (std::exchange(hint_is_due_, true)) return;
    loop_.after({}, lifetime_.guard([this] {
      hint_is_due_ = false;
      const Loop::Task changed = changed_;  // it may destroy the watch
      if (!client_.expired()) changed();
    }));
  }

  Loop& loop_;
  std::weak_ptr<etcd::Client> client_;
  Json range_;
  Loop::Task changed_;
  std::unique_ptr<HttpsConnection> stream_;
  bool probing_ = false;
  bool hint_is_due_ = false;
  Lifetime lifetime_;
};

template <class T>
Store::Reply<Json> reading(etcd::Client& client, T (*read)(const Json&), Store::Reply<T> reply) {
  return [&client, read, reply = std::move(reply)](const std::optional<Json>& answer) {
    std::optional<T> value;
    try {
      if (answer) value = read(*answer);
    } catch (const Corrupt& error) {
      spdlog::warn("{}", error.what());
      client.change_favourite();  // Its node may damage every such answer.
    }
    reply(std::move(value));
  };
}

}  // namespace

struct EtcdStore::State {
  RealLoop& loop;
  std::shared_ptr<etcd::Client> client;
};

EtcdStore::EtcdStore(RealLoop& loop, Options options)
    : state_(new State{loop, std::make_shared<etcd::Client>(loop, std::move(options))}) {}

EtcdStore::~EtcdStore() = default;

void EtcdStore::list(const std::string& prefix, Reply<Listing> reply) {
  state_->client->call("/v3/kv/range", etcd::range_of(prefix), Kind::repeatable,
                       reading(*state_->client, etcd::read_listing, std::move(reply)));
}

void EtcdStore::commit(Transaction transaction, Reply<Outcome> reply) {
  state_->client->call("/v3/kv/txn", etcd::request_of(transaction), Kind::once,
                       reading(*state_->client, etcd::read_outcome, std::move(reply)));
}

void EtcdStore::grant(Duration time_to_live, Reply<LeaseId> reply) {
  // Repeating it can only leave an unused lease, which expires.
  state_->client->call("/v3/lease/grant",
                       {{"TTL", std::chrono::ceil<std::chrono::seconds>(time_to_live).count()}},
                       Kind::repeatable, reading(*state_->client, etcd::read_granted, std::move(reply)));
}

void EtcdStore::renew(LeaseId lease, Reply<bool> reply) {
  state_->client->call("/v3/lease/keepalive", {{"ID", std::to_string(lease)}}, Kind::repeatable,
                       reading(*state_->client, etcd::read_renewed, std::move(reply)));
}

void EtcdStore::revoke(LeaseId lease, Reply<bool> reply) {
  state_->client->call("/v3/lease/revoke", {{"ID", std::to_string(lease)}}, Kind::once,
                       reading(*state_->client, etcd::read_revoked, std::move(reply)));
}

std::unique_ptr<Store::Watch> EtcdStore::watch(const std::string& prefix, std::function<void()> changed) {
  return std::make_unique<EtcdWatch>(state_->loop, state_->client, prefix, std::move(changed));
}

void EtcdStore::set_endpoints(std::vector<Address> endpoints) {
  state_->client->set_endpoints(std::move(endpoints));
}

uint64_t EtcdStore::cluster_id() const { return state_->client->cluster_id(); }

void EtcdStore::call(const std::string& path, const Json& request, Reply<Json> reply) {
  state_->client->call(path, request, Kind::raw, std::move(reply));
}

}  // namespace halo
