// Works out how an epoch would begin: on which nodes, from which state and in which layout.
#pragma once

#include <optional>
#include <string>

#include "balance/capacity.hpp"
#include "cluster/coordinator/epochs/ledger.hpp"
#include "cluster/coordinator/epochs/shortages.hpp"
#include "cluster/coordinator/facts/replica_index.hpp"

namespace halo {

inline constexpr const char* awaiting_import =
    "waiting for the machines that hold the imported state, or for the same `halo submit` to store it again";

/// A state whose every shard is synced with the run's redundancy.
struct StoredState {
  Manifest manifest;
  std::optional<Manifest> recorded;  ///< the segment that ends with it, until that is listed
  uint64_t recorded_from = 0;        ///< the first step in that
  uint64_t agents = 0;               ///< by the ledger
  CopyCount copies;
  Ownership ownership;
  Pages pages;                             ///< of the steps since the last saved step
  bool ends_run = false;                   ///< the model has chosen it as the last
  bool is_unannounced_checkpoint = false;  ///< it is not to be announced, so the next has its pages too
  std::string failure;  ///< of such a checkpoint, if it is dropped. Only its segment is then stored
};

/// The members, and which of them are to step.
struct WorkerSet {
  std::vector<const Member*> nodes;
  ReplicasPtr replicas;  ///< first those nodes, then the others, as leaving
  Redundancy redundancy;
  std::string lack;  ///< why a state could not be saved on them, if that is so
};

/// Leaves out nodes that are leaving, and those that are `set_aside`. Draining nodes step if `with_draining`,
/// and are no place for copies even then.
WorkerSet worker_set_without(const Membership& membership, const RunDefinition& definition,
                             const std::function<bool(const std::string&)>& set_aside,
                             bool with_draining = false);
/// The same, but takes those that are `set_aside` if they are needed.
WorkerSet choose_worker_set(const Membership& membership, const RunDefinition& definition,
                            const std::function<bool(const std::string&)>& set_aside = {});

/// The newest state whose shards can all be had.
struct Source {
  uint64_t step = 0;
  std::optional<Manifest> manifest;  ///< with replicas; nothing if the model makes the state
  bool is_unannounced_checkpoint = false;
  std::vector<Shard> last_saved;  ///< of the newest save in the metadata that can be had
  std::string lack;               ///< why there is none at all, if that is so
  bool is_pending = false;        ///< a manifest is being read, so nothing is chosen yet
  ListingPtr measured;            ///< that of the last save, or else that of the source; may be null

  const Ownership& ownership() const {
    return measured ? measured->ownership : Ownership::default_instance();
  }
};

/// `unannounced_checkpoint` is a state that is not in the metadata, or null. `is_usable` may refuse a state
/// whose shards all have replicas.
Source choose_source(ReplicaIndex& replica_index, const RunMetadata& run,
                     const StoredState* unannounced_checkpoint,
                     const std::function<bool(Manifest&)>& is_usable = {});

/// The nodes that a running epoch is to go on with.
struct Team {
  ReplicasPtr replicas;  ///< first those nodes, then the other members, as leaving
  Redundancy redundancy;
  std::vector<Capacity> capacities;
  MachineSpeeds speeds;
};

/// All `names` must be members. They keep their order.
Team team_of(const std::vector<std::string>& names, const Membership& membership,
             const RunDefinition& definition, const SpeedMemory& speeds);

/// Up to `last_step`, a step is allowed only when all nodes have reached the one before.
struct SingleSteps {
  uint64_t last_step = 0;
  Duration rest{};  ///< before that step; if there is any, the state is saved first
  std::string rest_reason;
};

struct Adoption;

struct Launch {
  ReplicasPtr replicas;
  Redundancy redundancy;
  std::vector<Capacity> capacities;
  std::optional<MachineSpeeds> speeds;
  std::set<std::string> draining;  ///< of its nodes
  bool send_plugin = false;
  std::optional<wire::StoredPlugin> stored_plugin;  ///< to send in its place
  std::optional<Manifest> source;
  std::vector<Shard> last_saved;  ///< see Source
  Ledger::Opening opening;
  uint64_t may_end_after = UINT64_MAX;  ///< the run has gone on from any ending up to this step
  std::optional<SingleSteps> single_steps;
  Layout layout;
  bool only_maps = false, maps_next_state = false;  ///< these and the next two: see shortages.hpp
  std::shared_ptr<const Layout> next_layout;        ///< of the second state, or null
  std::optional<uint64_t> pause_step;
  bool awaits_room = false;                                ///< see SaveTracker::awaits_room
  bool places_by_room = false, stores_checkpoints = true;  ///< see SaveTracker
  uint64_t checkpoint_bytes = 0;  ///< of one copy of the last that was stored, if no step was announced since
  double share_of_forecast = 1;   ///< see SaveSchedule
  std::string lack;               ///< why the state does not fit, if it does not
  std::optional<uint64_t> records_from;      ///< see wire::Begin
  std::shared_ptr<const Adoption> adoption;  ///< null if the nodes are to restore the source
};

/// It lacks a layout.
Launch launch_on(const WorkerSet& worker_set, const RunMetadata& run, const Source& source,
                 const StoredState* unannounced_checkpoint, const SpeedMemory& speeds);
Launch prepare_launch(const Model& model, const RunMetadata& run, const WorkerSet& worker_set,
                      const Source& source, const StoredState* unannounced_checkpoint,
                      const SpeedMemory& speeds, const Shortages& shortages);

/// The sum of memory_budget() over the members that stay, and the leaving ones that `counts`.
double room_bytes_of(const Membership& membership, const std::function<bool(const Member&)>& counts = {});
/// Whether the run's layouts may follow its memory, and are not fixed by its options.
bool is_balanced(const RunDefinition& definition);

/// Words for the operator. Both are sums of memory_budget().
std::string memory_shortfall(double needed_bytes, double budget_bytes);

}  // namespace halo
