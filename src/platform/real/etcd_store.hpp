// The Store on etcd 3.4's JSON API, over TLS with the cluster's keys.
//
// An EtcdStore speaks to one etcd cluster only. Each new connection is asked for its cluster id before
// it carries anything else, so a request never reaches another cluster that has taken over an address.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "platform/network.hpp"
#include "platform/real/keys.hpp"
#include "platform/real/real_loop.hpp"
#include "platform/store.hpp"

namespace halo {

class EtcdStore final : public Store {
 public:
  struct Options {
    Keys keys;
    std::vector<Address> endpoints;  ///< "host:port" of members' client ports, tried in this order
    uint64_t cluster_id = 0;         ///< 0: whichever cluster answers first
  };

  EtcdStore(RealLoop& loop, Options options);
  /// Replies still owed are dropped.
  ~EtcdStore() override;

  void list(const std::string& prefix, Reply<Listing> reply) override;
  void commit(Transaction transaction, Reply<Outcome> reply) override;
  void grant(Duration time_to_live, Reply<LeaseId> reply) override;
  void renew(LeaseId lease, Reply<bool> reply) override;
  void revoke(LeaseId lease, Reply<bool> reply) override;
  std::unique_ptr<Watch> watch(const std::string& prefix, std::function<void()> changed) override;

  void set_endpoints(std::vector<Address> endpoints);

  /// 0 until it is known.
  uint64_t cluster_id() const;

  /// Posts any request, such as "/v3/cluster/member/list", at most once. The reply is etcd's JSON, which
  /// has the field "error" if etcd refused, or std::nullopt if there was no answer.
  void call(const std::string& path, const nlohmann::json& request, Reply<nlohmann::json> reply);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace halo
