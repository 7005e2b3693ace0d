// Many machines in one thread, on simulated time. The same seed and the same calls replay exactly.
//
//   sim::SimWorld world(seed);
//   sim::Machine& machine = world.add_machine("a:1");
//   machine.install([](sim::Process& p) { p.emplace<Thing>(p.loop(), p.network(), p.disk(), p.store()); });
//   world.after(2s, [&] { machine.cut_power(); });
//   world.after(5s, [&] { machine.start(); });
//   bool finished = world.run_until([&] { return ...; }, 60s);
#pragma once

#include <deque>
#include <map>
#include <set>

#include "platform/sim/machine.hpp"
#include "platform/sim/random.hpp"
#include "platform/sim/store_service.hpp"

namespace halo::sim {

/// How long things take when nothing is wrong. May be changed at any time.
struct Conditions {
  Range latency{std::chrono::microseconds(100), std::chrono::milliseconds(1)};
  Range compute{std::chrono::microseconds(100), std::chrono::milliseconds(5)};
  Range disk{std::chrono::microseconds(100), std::chrono::milliseconds(5)};
  Duration per_byte = std::chrono::nanoseconds(5);  ///< on the network and on disk
  /// A write of fewer bytes takes only its share of the time in `disk`, as if a cache gathered such writes.
  uint64_t gathered_write_bytes = 0;
  Medium medium = Medium::disk;   ///< if shared, any machine can copy from any drive
  double neighbour_slowdown = 1;  ///< such a copy takes as long as so many other operations
  Duration link_timeout = std::chrono::seconds(15);
  Duration store_timeout = std::chrono::seconds(3);
};

class SimWorld {
 public:
  explicit SimWorld(uint64_t seed, Conditions conditions = {});
  ~SimWorld();

  /// Its first process is running, with nothing in it.
  Machine& add_machine(const Address& address);
  /// A machine that can make connections but takes none.
  Machine& add_client(const Address& name);
  /// nullptr if there is none.
  Machine* find(const Address& address);
  std::deque<Machine>& machines() { return machines_; }

  /// What Process::store() speaks to.
  StoreService& store() { return stores_.front(); }
  /// Another store, empty; see StoreService::connect.
  StoreService& add_store() { return stores_.emplace_back(*this); }
  StoreService& newest_store() { return stores_.back(); }

  Duration now() const { return now_; }
  Random& random() { return random_; }
  Conditions& conditions() { return conditions_; }

  /// Runs `task` outside every process, so that no fault stops it.
  void after(Duration delay, Loop::Task task) { schedule(now_ + delay, nullptr, std::move(task)); }
  /// Runs `task` inside `process`: late if that is paused, and never if it has ended.
  void schedule(Duration time, Process* process, Loop::Task task);

  void run_for(Duration duration);
  /// Asks `done` after each event. Returns false if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  /// Stops what `from` sends to `to`. As with TCP, connections stall, and break if it lasts.
  void cut(const Machine& from, const Machine& to) { cuts_.emplace(from.index(), to.index()); }
  void mend(const Machine& from, const Machine& to) { cuts_.erase({from.index(), to.index()}); }
  /// Cuts both ways between `side` and all other machines.
  void partition(const std::vector<Machine*>& side);
  /// Ends all cuts, also those of Machine::Faults.
  void heal();
  bool reaches(const Machine& from, const Machine& to, size_t bytes = 0) const;

  /// Sees every message as it is sent, and may cause faults.
  std::function<void(Machine& from, const Address& to, Lane lane, ByteView message)> on_send;

  /// The process whose callback is running, or nullptr.
  Process* current() const { return current_; }
  uint64_t events() const { return events_run_; }
  /// A hash of when and where every event ran: equal in two runs if one replays the other.
  uint64_t trace() const { return trace_; }

 private:
  struct Work {
    Process* process;
    Loop::Task task;
  };
  /// Plain data, since the heap moves each event many times.
  struct Event {
    Duration::rep time;
    uint64_t serial;
    size_t slot;  ///< in `work_`
    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : serial > other.serial;
    }
  };

  Machine& add(const Address& address, bool listens);
  void run_next();

  Random random_;
  Conditions conditions_;
  Duration now_{};
  uint64_t serials_ = 0;
  uint64_t events_run_ = 0;
  uint64_t trace_ = 0;
  Process* current_ = nullptr;
  std::vector<Event> events_;  ///< a heap, earliest first
  std::vector<Work> work_;
  std::vector<size_t> free_slots_;
  std::deque<StoreService> stores_;
  std::deque<Machine> machines_;
  std::map<Address, Machine*> by_address_;
  std::set<std::pair<size_t, size_t>> cuts_;
};

}  // namespace halo::sim
