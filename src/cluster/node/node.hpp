// One node of a cluster: what `halo node` runs, and what the simulator runs by the thousand.
//
// A node keeps copies in its checkpoint store, steps its region in each epoch that names it, and follows one
// coordinator. If there is none it stands for that role itself. It remembers nothing across a restart but its
// checkpoint store, which the coordinator trusts only as far as the node's inventory goes, and its metadata
// files.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "checkpoint/checkpoint_store.hpp"
#include "cluster/node/folder_id.hpp"
#include "cluster/services.hpp"
#include "keeper/keeper.hpp"
#include "platform/disk.hpp"
#include "platform/loop.hpp"
#include "platform/network.hpp"
#include "platform/side_loop.hpp"

namespace halo {

/// The model that a node is running, or last ran.
struct ModelWork {
  ModelPtr model;
  uint64_t run = 0;
  uint64_t epoch = 0;
  Duration rule_timeout{};
  bool traced = false;        ///< if the process is killed, the next should learn which rules were running
  uint64_t origin_epoch = 0;  ///< in which its stepper, or that of the first nodes, began
};

struct NodeOptions {
  std::string name;     ///< unique in the cluster; by default the address
  std::string machine;  ///< by default the name
  std::string rack;
  size_t threads = 1;
  uint64_t memory_limit_bytes = 0;  ///< for the whole process; 0 if there is none
  /// Blocks wait at a saved step while so many bytes are on their way to the disks; 0 to go by the threads.
  uint64_t save_memory_bytes = 0;
  /// If not 0, the cluster is known to start with this many nodes. Its first run waits for them, for a
  /// minute.
  size_t expected_nodes = 0;
  /// The operator's word that copies in memory are enough to confirm a step. That of any member counts.
  bool allows_memory = false;
  /// It gets no work until the cluster has fewer nodes than it had, or too few.
  bool is_spare = false;
  uint64_t incarnation = 0;  ///< differs each time that the node starts: give a random number

  CheckpointSettings checkpoint_store;    ///< the name is filled in
  ModelLoader load_model;                 ///< by default, load_model
  LoadRunner run_load;                    ///< by default, on the loop: only for quick loads
  double modelled_seconds_per_agent = 0;  ///< see StepperSettings

  /// Is told at each tick the run whose load is only in the way, or 0. May be empty.
  std::function<void(uint64_t)> unwanted_load;

  LoadWatcher watch_load;                            ///< may be empty
  std::function<void(const ModelWork&)> model_work;  ///< is told before the model is called, if given
  std::optional<Death> last_death;                   ///< of the process before this one
  std::function<void()> on_leaving;                  ///< may be empty
  FolderFiles folder = {};
  /// Is called when the node first coordinates. By default it gives a ModelledSideLoop.
  std::function<std::unique_ptr<SideLoop>()> make_coordinator_loop;
};

/// Fills in what is left empty.
NodeOptions with_defaults(NodeOptions options, Loop& loop, const Network& network);

class Node {
 public:
  /// Starts at once, and starts `keeper`. Listens on every lane but the keeper's.
  Node(Loop& loop, Network& network, Disk& disk, Keeper& keeper, NodeOptions options);
  ~Node();

  /// The process is about to end, because of the model. Give the loop two seconds to tell the coordinator,
  /// so that a run fails instead of crashing every node.
  void note_crash(Death death = {});

  /// The process must end within `time`. The node hands over its region, its copies and its seats as in a
  /// drain, but its folder stays in service. Calls `end` on the loop, once: when that is done, or cannot be,
  /// or the time is up. A second notice replaces the first.
  void give_notice(Duration time, std::function<void()> end);

  bool is_coordinator() const;
  /// The run whose model is in memory, or 0.
  uint64_t loaded_run() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace halo
