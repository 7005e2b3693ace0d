// Carries requests to whichever member of one etcd cluster answers.
//
// A request goes first to the member that answered last. If that fails, or is silent for a second, the
// next is tried as well, and the first answer wins. A request that is not repeatable is written to one
// connection at most, but may still race several to see which is ready first.
#pragma once

#include <list>

#include "platform/real/etcd_codec.hpp"
#include "platform/real/etcd_store.hpp"
#include "platform/real/https_connection.hpp"

namespace halo::etcd {

class Client {
 public:
  enum class Kind {
    repeatable,  ///< tried elsewhere after any error
    once,        ///< tried elsewhere only after an error that proves that it had no effect
    raw,         ///< never repeated, and served even by a member that has no leader
  };

  Client(RealLoop& loop, EtcdStore::Options options);
  ~Client();

  void call(const std::string& path, const Json& request, Kind kind, Store::Reply<Json> reply);

  /// Starts a connection to the favourite member, and says whether that belongs to the right cluster.
  /// Requires endpoints.
  std::unique_ptr<HttpsConnection> connect(std::function<void(bool verified)> done);

  void set_endpoints(std::vector<Address> endpoints);
  /// The next call goes to another member first.
  void change_favourite() { ++favourite_; }
  bool has_endpoints() const { return !options_.endpoints.empty(); }
  bool is_favourite(const Address& endpoint) const;
  uint64_t cluster_id() const { return options_.cluster_id; }
  Duration silence() const { return loop_.now() - last_answer_; }

  static HttpsConnection::Request request_for(const std::string& path, const Json& body, Kind kind);

 private:
  struct Call;
  using Attempt = std::unique_ptr<HttpsConnection>;

  Attempt connect_to(const Address& endpoint, std::function<void(bool)> done);
  std::optional<Json> understand(const std::optional<std::string>& body) const;
  void try_next(Call& call);
  void try_after(Call& call, Duration delay);
  void send(Call& call, Attempt& attempt);
  void on_reply(Call& call, Attempt& attempt, std::optional<Json> reply);
  void on_failure(Call& call);
  void finish(Call& call, std::optional<Json> reply);
  Attempt take_idle(const Address& endpoint);

  RealLoop& loop_;
  EtcdStore::Options options_;
  asio::ssl::context tls_;
  size_t favourite_ = 0;  ///< an index of the endpoints, modulo their number
  Duration last_answer_;
  std::list<Attempt> idle_;
  std::list<Call> calls_;
  Lifetime lifetime_;  ///< for the connections given out by connect()
};

}  // namespace halo::etcd
