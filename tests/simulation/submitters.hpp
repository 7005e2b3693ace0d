// The clients that submit the run: several at once, with the same command. They die, pause and try again.
#pragma once

#include "watcher.hpp"

namespace halo::simulation {

class Submitters {
 public:
  /// `accepted` is told the run's id each time that a submission of it succeeds.
  Submitters(const Scenario& scenario, Cluster& cluster, const Truth& truth, Findings& findings,
             std::function<void(uint64_t run)> accepted);

  /// The first of them, not knowing what became of its submission, gives the command again.
  void submit_again() { submit(*machines_.front()); }
  /// A client begins to store the files of another run, and dies.
  void abandon_an_upload();

 private:
  Submission submission();
  void submit(sim::Machine& machine);
  void on_copy(sim::Machine& machine);

  const Scenario& scenario_;
  Cluster& cluster_;
  const Truth& truth_;
  Findings& findings_;
  std::function<void(uint64_t)> accepted_;
  std::vector<sim::Machine*> machines_;
  sim::Machine& quitter_;
  bool predecessor_is_due_;
  size_t mishaps_left_;
  size_t quitters_messages_left_ = 0;
};

}  // namespace halo::simulation
