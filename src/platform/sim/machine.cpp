#include "platform/sim/machine.hpp"

#include "platform/sim/sim_world.hpp"

namespace halo::sim {

Process::Process(Machine& machine)
    : machine_(machine),
      loop_(*this),
      network_(*this),
      disk_(*this),
      store_(world().store().connect(*this)) {}

SimWorld& Process::world() const { return machine_.world(); }

void Process::run(Loop::Task task) {
  if (!alive_) return;
  if (paused_ || !overdue_.empty()) {
    overdue_.push_back(std::move(task));
  } else {
    task();
    task = nullptr;  // what it holds may refer to the objects
  }
  while (alive_ && !paused_ && !overdue_.empty()) {
    const Loop::Task next = std::move(overdue_.front());
    overdue_.pop_front();
    next();
  }
  if (!alive_) destroy_objects();
}

void Process::resume() {
  paused_ = false;
  world().schedule(world().now(), this, [] {});
}

void Process::end(bool closes_connections) {
  if (!alive_) return;
  alive_ = false;
  network_.shut_down(closes_connections);
  if (world().current() != this) destroy_objects();
}

void Process::destroy_objects() {
  while (!objects_.empty()) objects_.pop_back();
  overdue_.clear();
}

Machine::Machine(SimWorld& world, Address address, size_t index, bool listens)
    : world_(world), address_(std::move(address)), index_(index), listens_(listens) {
  start();
}

void Machine::install(Program program) {
  program_ = std::move(program);
  if (running()) program_(process());
}

void Machine::start() {
  if (!processes_.empty() && running()) return;
  powered_ = true;
  processes_.emplace_back(*this);
  if (program_) program_(process());
}

Address Machine::next_address() const {
  return listens_ || processes_.empty() ? address_ : address_ + '#' + std::to_string(processes_.size());
}

void Machine::crash() { process().end(true); }

Process& Machine::restart() {
  crash();
  start();
  return process();
}

void Machine::cut_power() {
  process().end(false);
  powered_ = false;
  drive_.lose_power(world_.random());
}

void Machine::pause() { process().paused_ = true; }
void Machine::resume() { process().resume(); }

}  // namespace halo::sim
