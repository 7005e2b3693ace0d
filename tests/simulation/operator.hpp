// An operator who changes a cluster's machines while the run goes on, and takes each command at its word.
//
// What `halo drain` has released is shut down or wiped at once. No loss is excused for that, and no
// `halo cluster recover` follows. That command is used only after all the keepers have been wiped.
#pragma once

#include "cluster.hpp"
#include "users.hpp"

namespace halo::simulation {

class Operator {
 public:
  Operator(const Scenario& scenario, Cluster& cluster, Users& users, Findings& findings);

  /// Begins the scenario's operation, once the run has been accepted.
  void begin();
  bool is_done() const { return begun_ && tasks_ == 0; }

 private:
  using Machine = sim::Machine;

  void drain_several();
  void replace_next();
  void drain_oldest();
  void resize(size_t rounds);
  void hand_over(size_t rounds);
  void await_newcomer(const Machine& newcomer, Loop::Task then);
  void drain(Machine& machine, Loop::Task then, std::optional<double> seconds_left = {});
  void take_out_of_service(Machine& machine);
  void put_into_service(Machine& machine);
  void remove_old_drain_mark(Machine& machine);

  void wipe_keepers();
  bool others_hold_the_newest_metadata(const std::vector<Machine*>& keepers) const;
  bool wipe_if_data_remains(const std::vector<Machine*>& keepers);
  void recover(const std::vector<Machine*>& keepers);

  void soon(Duration longest, Loop::Task task);

  const Scenario& scenario_;
  Cluster& cluster_;
  Users& users_;
  Findings& findings_;
  sim::Random& random_;
  bool begun_ = false;
  size_t tasks_ = 0;
  size_t replaced_ = 0;
  size_t refusals_ = 0;
  size_t changing_ = 0;  ///< machines, in this round of `resize`
  std::vector<Machine*> out_of_service_ = cluster_.spare_machines;
  std::set<Machine*> unheard_of_;  ///< newcomers of `replace_next` that have not joined yet
  std::set<Machine*> drained_;     ///< or asked to be, and not put into service since
  Client* client_ = nullptr;
};

}  // namespace halo::simulation
