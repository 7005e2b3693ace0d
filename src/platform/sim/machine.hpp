// A simulated machine: an address, a drive, and one process at a time.
#pragma once

#include <deque>
#include <memory>

#include "platform/sim/drive.hpp"
#include "platform/sim/sim_disk.hpp"
#include "platform/sim/sim_loop.hpp"
#include "platform/sim/sim_network.hpp"
#include "platform/store.hpp"

namespace halo::sim {

class Machine;
class SimWorld;

/// One life of a machine's program. The interfaces stay valid, but do nothing, after it has ended.
class Process {
 public:
  explicit Process(Machine& machine);

  Loop& loop() { return loop_; }
  SimNetwork& network() { return network_; }
  Disk& disk() { return disk_; }
  Store& store() { return *store_; }

  /// Makes an object that lives as long as the process. They are destroyed last first.
  template <class T, class... Arguments>
  T& emplace(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    objects_.push_back(object);
    return *object;
  }

  Machine& machine() const { return machine_; }
  SimWorld& world() const;
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }

 private:
  friend class Machine;
  friend class SimWorld;

  void run(Loop::Task task);
  void resume();
  void end(bool closes_connections);
  void destroy_objects();

  Machine& machine_;
  bool alive_ = true;
  bool paused_ = false;
  std::deque<Loop::Task> overdue_;  ///< what fell due during a pause
  SimLoop loop_;
  SimNetwork network_;
  SimDisk disk_;
  std::unique_ptr<Store> store_;
  std::vector<std::shared_ptr<void>> objects_;
};

/// Every fault may be caused at any time, also from one of the machine's own callbacks, and does nothing
/// if it makes no sense just then.
class Machine {
 public:
  using Program = std::function<void(Process&)>;
  struct Faults {
    bool mute = false;  ///< nothing that it sends gets out, to the store neither
    bool deaf = false;  ///< nothing reaches it, from the store neither
    bool cut_from_store = false;
    /// Longer messages do not get in, or out, and hold up their connections. So does a wrong MTU.
    size_t longest_in = SIZE_MAX, longest_out = SIZE_MAX;
    Duration delay{};                        ///< up to this much is added to each message that it sends
    std::array<Duration, lane_count> lag{};  ///< the same for one lane, so that the others overtake it
    Duration per_byte_in{};                  ///< added for each byte that it receives
    size_t messages_to_garble = 0;  ///< a bit flips in its next ones on the lanes that may be in the clear
    double compute_slowdown = 1;
    double disk_slowdown = 1;
    bool disk_hangs = false;  ///< no operation ends until this is unset
    /// If set, is asked whether each write, sync and replacement fails.
    std::function<bool(const std::string& path)> disk_fails;
    bool removals_fail = false;
    /// If set, gives the error of each read and listing, or an empty code.
    std::function<std::error_code(const std::string& path)> read_fails;
    /// What the medium has of some files. Reads give it only once the file is dropped from the cache.
    std::map<std::string, Bytes> beneath_cache;
    std::optional<Medium> medium;  ///< of its data folder, if not that of the world's conditions
    double clock_rate = 1;         ///< of the processes that start from now on
  };

  Machine(SimWorld& world, Address address, size_t index, bool listens);
  Machine(const Machine&) = delete;

  /// Runs `program` in the present process, and in every later one as it starts.
  void install(Program program);

  /// Starts a new process, and the machine too if it is off.
  void start();
  /// Ends the process. Its connections close; what it wrote stays, synced or not.
  void crash();
  /// Crashes and starts.
  Process& restart();
  /// Ends the process without a word to its peers. What was not synced is kept, torn or lost.
  void cut_power();
  void pause();
  void resume();

  /// The latest process, which may have ended.
  Process& process() { return processes_.back(); }
  bool running() const { return processes_.back().alive(); }
  bool powered() const { return powered_; }
  bool listens() const { return listens_; }
  Drive& drive() { return drive_; }
  SimWorld& world() const { return world_; }
  const Address& address() const { return address_; }
  /// For a process that is starting. As with real clients, each life of a client has a name of its own.
  Address next_address() const;
  size_t index() const { return index_; }

  Faults faults;

 private:
  SimWorld& world_;
  Address address_;
  size_t index_;
  bool listens_;
  bool powered_ = true;
  Drive drive_;
  Program program_;
  std::deque<Process> processes_;
};

}  // namespace halo::sim
