// A simulated etcd cluster, and the Stores through which processes reach it.
#pragma once

#include "platform/store_state.hpp"

namespace halo::sim {

class Machine;
class Process;
class SimWorld;

class StoreService {
 public:
  explicit StoreService(SimWorld& world);
  StoreService(const StoreService&) = delete;

  /// Replies that are still owed are dropped when the Store is destroyed.
  std::unique_ptr<Store> connect(Process& process);

  /// For a test to look at, or to revoke a lease early.
  StoreState& state() { return state_; }

  /// While false nothing is served and no lease expires, as when etcd has no leader.
  bool available = true;
  /// If set, the same holds while this returns false: say, while most members are down.
  std::function<bool()> has_quorum;
  /// If set, only machines for which this returns true are served.
  std::function<bool(const Machine&)> serves;
  /// The share of calls answered with std::nullopt. Of those, a third each take effect never, at once,
  /// and seconds after the reply.
  double failure_rate = 0;
  /// Sees each transaction just after it was applied, before anyone hears of it, and may cause faults.
  std::function<void(Machine& by, const Store::Transaction&)> on_commit;

 private:
  class Client;

  bool works() const;
  bool hears(const Machine& machine) const;
  bool answers(const Machine& machine) const;
  void expire_leases();

  SimWorld& world_;
  StoreState state_;
};

}  // namespace halo::sim
