// Real nodes and a real client on simulated machines, for scenarios that read from top to bottom.
// Random schedules of faults are in tests/simulation.
#pragma once

#include <gmock/gmock.h>

#include "cluster/client/client.hpp"
#include "cluster/node/node.hpp"
#include "cluster/timing.hpp"
#include "keeper/fixed_keeper.hpp"
#include "keeper/simulated_etcd.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {

/// 300 gossips, saved every 10 steps. A step takes some tens of milliseconds of simulated time.
RunDefinition gossips(uint64_t steps);

inline void PrintTo(const Rollback& rollback, std::ostream* out) { *out << rollback.ShortDebugString(); }

/// What one watch has been told.
struct Transcript {
  std::vector<SavedStep> saved;
  std::vector<Rollback> rollbacks;
  uint64_t progress = 0;
  std::optional<RunStatus> ending;

  std::vector<uint64_t> saved_steps() const;
};

class SmallCluster {
 public:
  /// With `agreed`, the first three nodes are the keepers of the real protocol, and `keeper` may not be used.
  enum class Keepers : uint8_t { fixed, agreed };

  /// The nodes are named m0:1, m1:1 and so on.
  explicit SmallCluster(size_t nodes, NodeOptions options = {}, Keepers keepers = Keepers::fixed);

  sim::Machine& add_node();
  sim::Machine& machine(size_t index) { return *machines_.at(index); }
  Node& node(const sim::Machine& machine) { return *nodes_.at(machine.address()); }
  FixedKeeper& keeper(const sim::Machine& machine) { return *keepers_.at(machine.address()); }
  sim::Machine& coordinator();
  Client& client() { return *client_; }
  /// The machines that are running and do not coordinate.
  std::vector<sim::Machine*> followers();

  /// Makes a request, and waits for its answer.
  template <class Value>
  Answer<Value> ask(const std::function<void(Client&, Client::Done<Value>)>& request) {
    std::optional<Answer<Value>> answer;
    request(*client_, [&](Answer<Value> given) { answer = std::move(given); });
    await([&] { return answer.has_value(); });
    return *answer;
  }
  Answer<RunStatus> submit(const RunDefinition& definition);
  ClusterStatus status();
  /// The transcript fills as time passes.
  Transcript& watch(uint64_t from_step = 0);

  /// Submits, and watches until `step` has been saved.
  Transcript& run_until_saved(const RunDefinition& definition, uint64_t step);
  /// Waits for the end, and holds every saved step and its ledger against the reference.
  void expect_right_ending(const Transcript& transcript);
  /// Throws if ten simulated minutes pass first.
  void await(const std::function<bool()>& goal);

  sim::SimWorld world{1};
  NodeOptions options;                       ///< of the nodes that start from now on
  KnownCluster known;                        ///< the same, as in their known.toml
  std::vector<std::string> reasons_to_wait;  ///< that the client has been given

 private:
  Keeper& make_keeper(sim::Process& process);

  std::optional<keeping::SimulatedEtcd> etcd_;
  std::vector<sim::Machine*> machines_;
  std::map<Address, Node*> nodes_;
  std::map<Address, FixedKeeper*> keepers_;
  Client* client_ = nullptr;
  std::deque<Transcript> transcripts_;
};

}  // namespace halo
