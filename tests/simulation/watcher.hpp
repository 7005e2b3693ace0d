// A client that watches the run, and holds all that it hears against the reference and the other clients.
#pragma once

#include "cluster.hpp"
#include "cluster/client/client.hpp"

namespace halo::simulation {

class Watcher {
 public:
  /// `history` is the saved steps that any watcher has heard of, in order.
  Watcher(const Address& name, Cluster& cluster, const Truth& truth, std::vector<uint64_t>& history,
          Findings& findings);

  /// Starts, or starts again in a new process from where it was.
  void restart();
  /// The last step of the run, once this has heard that the run is done.
  std::optional<uint64_t> done_at() const { return done_at_; }

 private:
  void watch(Client& client);
  void check_saved(const SavedStep& saved);
  void check_ledger(const SavedStep& saved);
  void check_ending(const RunStatus& status);
  void check_no_save_skipped(const RunDefinition& definition);
  uint64_t last_step() const { return heard_ == 0 ? truth_.first_step : history_[heard_ - 1]; }

  Cluster& cluster_;
  const Truth& truth_;
  std::vector<uint64_t>& history_;
  Findings& findings_;
  sim::Machine& machine_;
  size_t heard_ = 0;
  std::optional<uint64_t> done_at_;
};

/// A client that knows of a few nodes, enough that one of them is there.
Client& make_client(Cluster& cluster, sim::Process& process);

}  // namespace halo::simulation
