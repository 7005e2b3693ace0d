#include "platform/sim/sim_world.hpp"

#include <algorithm>

namespace halo::sim {

SimWorld::SimWorld(uint64_t seed, Conditions conditions) : random_(seed), conditions_(conditions) {
  add_store();
}

SimWorld::~SimWorld() {
  on_send = nullptr;
  for (Machine& machine : machines_) machine.crash();
  // What a task holds may schedule more as it is destroyed.
  free_slots_.clear();
  while (!work_.empty()) std::exchange(work_, {}).clear();
}

Machine& SimWorld::add_machine(const Address& address) { return add(address, true); }
Machine& SimWorld::add_client(const Address& name) { return add(name, false); }

Machine& SimWorld::add(const Address& address, bool listens) {
  HALO_CHECK(!by_address_.contains(address));
  Machine& machine = machines_.emplace_back(*this, address, machines_.size(), listens);
  by_address_[address] = &machine;
  return machine;
}

Machine* SimWorld::find(const Address& address) {
  const auto found = by_address_.find(address.substr(0, address.find('#')));
  return found == by_address_.end() ? nullptr : found->second;
}

void SimWorld::schedule(Duration time, Process* process, Loop::Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(work_.size());
    work_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  work_[slot].process = process;
  work_[slot].task.swap(task);
  events_.push_back({std::max(time, now_).count(), serials_++, slot});
  std::push_heap(events_.begin(), events_.end(), std::greater());
}

void SimWorld::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimWorld::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration end = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().time > end.count()) {
      now_ = end;
      return false;
    }
    run_next();
  }
  return true;
}

void SimWorld::run_next() {
  std::pop_heap(events_.begin(), events_.end(), std::greater());
  const Event event = events_.back();
  events_.pop_back();
  Process* const process = work_[event.slot].process;
  Loop::Task task = std::exchange(work_[event.slot].task, nullptr);
  free_slots_.push_back(event.slot);
  now_ = Duration(event.time);
  ++events_run_;
  trace_ = (std::rotl(trace_, 7) ^ now_.count() ^ (event.serial << 32)) * 0x9e3779b97f4a7c15;
  if (process == nullptr) return task();
  current_ = process;
  process->run(std::move(task));
  current_ = nullptr;
}

void SimWorld::partition(const std::vector<Machine*>& side) {
  std::vector<bool> inside(machines_.size());
  for (const Machine* machine : side) inside[machine->index()] = true;
  for (const Machine* machine : side) {
    for (const Machine& other : machines_) {
      if (inside[other.index()]) continue;
      cut(*machine, other);
      cut(other, *machine);
    }
  }
}

void SimWorld::heal() {
  cuts_.clear();
  for (Machine& machine : machines_) {
    machine.faults.mute = machine.faults.deaf = machine.faults.cut_from_store = false;
  }
}

bool SimWorld::reaches(const Machine& from, const Machine& to, size_t bytes) const {
  if (&from == &to) return true;
  if (bytes > std::min(from.faults.longest_out, to.faults.longest_in)) return false;
  return !from.faults.mute && !to.faults.deaf && !cuts_.contains({from.index(), to.index()});
}

}  // namespace halo::sim
