// etcd for the simulator: a store for each generation, which works while most of its members do.
//
// It stops the process if the protocol ever starts one member twice, which would let it vote twice.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "keeper/cluster_file.hpp"
#include "keeper/etcd.hpp"
#include "keeper/keeper.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo::keeping {

/// One for the whole world, which it must outlive the running of.
class SimulatedEtcd {
 public:
  explicit SimulatedEtcd(sim::SimWorld& world) : world_(world) {}

  /// The real protocol on this etcd. It lives as long as `process`.
  Keeper& make_keeper(sim::Process& process, const ClusterFile& file, const std::string& machine = {},
                      const std::string& rack = {});

  /// A fault: ends the machine's member, if it has one, and nothing else there.
  void kill_member(const sim::Machine& machine);

  /// The machines whose members vote in the generation bootstrapped last.
  std::vector<sim::Machine*> voting_members();
  size_t bootstraps() const { return clusters_.size(); }
  size_t promotions() const { return promotions_; }

  /// What members report in their Health. A real member always reports true.
  bool has_stream_timeout = true;

 private:
  class Host;
  struct Peer {
    Listed listed;
    sim::Process* process = nullptr;  ///< null unless it has been started and not stopped
    std::function<void(const std::string&)> ended;
    bool runs() const { return process != nullptr && process->alive(); }
  };
  struct Cluster {
    sim::StoreService* store = nullptr;
    std::vector<Peer> peers;
  };

  Cluster& cluster_for(const Member& member, uint64_t token);
  bool linked(const sim::Machine& a, const sim::Machine& b) const;
  bool commits(const Cluster& cluster, const Peer& peer) const;
  bool apply(Cluster& cluster, const Etcd::Change& change);

  sim::SimWorld& world_;
  std::map<uint64_t, Cluster> clusters_;  ///< by token, which is also the store's id
  std::set<uint64_t> started_tickets_;
  uint64_t latest_token_ = 0;
  uint64_t last_id_ = 0;
  size_t promotions_ = 0;
};

}  // namespace halo::keeping
