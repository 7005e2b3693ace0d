#include "platform/real/etcd_client.hpp"

#include <spdlog/spdlog.h>

namespace halo::etcd {
namespace {

using std::chrono::milliseconds;

constexpr Duration call_timeout = milliseconds(4000);
constexpr Duration patience = milliseconds(1000);
constexpr Duration back_off_step = milliseconds(20);
constexpr size_t max_idle_connections = 4;

bool had_no_effect(const std::string& error) {
  return error.ends_with("no leader") || error.ends_with("not supported for learner");
}

}  // namespace

struct Client::Call {
  HttpsConnection::Request request;
  Kind kind;
  Store::Reply<Json> reply;
  size_t first_endpoint;
  std::list<Attempt> attempts;
  bool may_have_effect = false;
  Lifetime lifetime;
  Lifetime next_try;
};

Client::Client(RealLoop& loop, EtcdStore::Options options)
    : loop_(loop),
      options_(std::move(options)),
      tls_(make_tls_context(options_.keys)),
      last_answer_(loop.now()) {}

Client::~Client() = default;

HttpsConnection::Request Client::request_for(const std::string& path, const Json& body, Kind kind) {
  HttpsConnection::Request request{path, body.is_null() ? "{}" : body.dump()};
  // A member that is cut off from the rest then says so at once, instead of waiting.
  if (kind != Kind::raw) request.headers.emplace_back("Grpc-Metadata-hasleader", "true");
  return request;
}

void Client::call(const std::string& path, const Json& request, Kind kind, Store::Reply<Json> reply) {
  Call& call = calls_.emplace_back();
  call.request = request_for(path, request, kind);
  call.kind = kind;
  call.reply = std::move(reply);
  call.first_endpoint = favourite_;
  loop_.after(call_timeout, call.lifetime.guard([this, &call] {
    if (favourite_ == call.first_endpoint) ++favourite_;
    idle_.clear();
    finish(call, std::nullopt);
  }));
  try_next(call);
}

void Client::set_endpoints(std::vector<Address> endpoints) {
  const auto kept = std::ranges::find_if(endpoints, [this](const Address& one) { return is_favourite(one); });
  favourite_ = kept - endpoints.begin();
  options_.endpoints = std::move(endpoints);
}

bool Client::is_favourite(const Address& endpoint) const {
  return has_endpoints() && endpoint == options_.endpoints[favourite_ % options_.endpoints.size()];
}

std::unique_ptr<HttpsConnection> Client::connect(std::function<void(bool)> done) {
  return connect_to(options_.endpoints[favourite_ % options_.endpoints.size()], std::move(done));
}

Client::Attempt Client::connect_to(const Address& endpoint, std::function<void(bool)> done) {
  auto connection = std::make_unique<HttpsConnection>(loop_.context(), tls_, endpoint);
  connection->connect(
      lifetime_.guard([this, &connection = *connection, done = std::move(done)](bool connected) {
        if (!connected) return done(false);
        connection.post(request_for("/v3/maintenance/status", {}, Kind::raw),
                        lifetime_.guard([this, done](const auto& body) {
                          const std::optional<Json> status = understand(body);
                          const uint64_t id = status ? cluster_id_of(*status) : 0;
                          if (id != 0) options_.cluster_id = id;
                          done(id != 0);
                        }));
      }));
  return connection;
}

/// Nothing, unless it is JSON that does not name another cluster. Its id and error can then be read safely.
std::optional<Json> Client::understand(const std::optional<std::string>& body) const {
  if (!body) return std::nullopt;
  try {
    Json reply = parse(*body);
    const uint64_t id = cluster_id_of(reply);
    if (const std::string error = error_of(reply); !error.empty()) spdlog::debug("etcd answered: {}", error);
    if (id == 0 || options_.cluster_id == 0 || id == options_.cluster_id) return reply;
  } catch (const Corrupt& error) {
    spdlog::debug("{}", error.what());
  }
  return std::nullopt;
}

void Client::try_next(Call& call) {
  if (call.may_have_effect) return;
  try_after(call, patience);
  if (!has_endpoints()) return;
  const Address& endpoint =
      options_.endpoints[(call.first_endpoint + call.attempts.size()) % options_.endpoints.size()];
  Attempt& attempt = call.attempts.emplace_back(take_idle(endpoint));
  if (attempt) return send(call, attempt);
  attempt = connect_to(endpoint, [this, &call, &attempt](bool verified) {
    if (verified) return send(call, attempt);
    attempt.reset();
    on_failure(call);
  });
}

void Client::try_after(Call& call, Duration delay) {
  call.next_try.cancel();
  loop_.after(delay, call.next_try.guard([this, &call] { try_next(call); }));
}

void Client::send(Call& call, Attempt& attempt) {
  if (call.may_have_effect) return;
  call.may_have_effect = call.kind != Kind::repeatable;
  attempt->post(call.request,
                [this, &call, &attempt](const auto& body) { on_reply(call, attempt, understand(body)); });
}

void Client::on_reply(Call& call, Attempt& attempt, std::optional<Json> reply) {
  const Address endpoint = attempt->endpoint();
  const std::string error = reply ? error_of(*reply) : "no answer";
  if (reply) idle_.push_front(std::move(attempt));
  attempt.reset();
  if (idle_.size() > max_idle_connections) idle_.pop_back();

  if (error.empty()) {
    favourite_ = std::ranges::find(options_.endpoints, endpoint) - options_.endpoints.begin();
    last_answer_ = loop_.now();
  } else if (call.kind == Kind::repeatable || (call.kind == Kind::once && had_no_effect(error))) {
    call.may_have_effect = false;
    return on_failure(call);
  }
  finish(call, std::move(reply));
}

void Client::on_failure(Call& call) {
  const bool tried_all = call.attempts.size() >= options_.endpoints.size();
  try_after(call, tried_all ? back_off_step * static_cast<int64_t>(call.attempts.size()) : Duration{});
}

void Client::finish(Call& call, std::optional<Json> reply) {
  const Store::Reply<Json> done = std::move(call.reply);
  calls_.remove_if([&call](const Call& other) { return &other == &call; });
  done(std::move(reply));
}

Client::Attempt Client::take_idle(const Address& endpoint) {
  for (auto at = idle_.begin(); at != idle_.end();) {
    if ((*at)->endpoint() != endpoint) {
      ++at;
      continue;
    }
    Attempt connection = std::move(*at);
    at = idle_.erase(at);
    if (connection->is_usable()) return connection;
  }
  return nullptr;
}

}  // namespace halo::etcd
