// The fault that no quorum survives: every voter restarts with older metadata, or with none.
//
// Other nodes go on running, restart too, or stay away while the cluster goes on without them. An operator
// gives `halo cluster recover` whenever the keepers wait. Lesser faults come between, aimed at the commits.
#pragma once

#include "cluster.hpp"

namespace halo::simulation {

class MetadataLoss {
 public:
  /// `suffices` tells whether the disks of these machines alone hold all that clients were promised.
  using Suffices = std::function<bool(const std::vector<sim::Machine*>&)>;
  /// If the scenario `splits`, some strikes instead cut the cluster in two, and both sides are made to go on.
  MetadataLoss(Cluster& cluster, Findings& findings, Suffices suffices, const Scenario& scenario);

  /// Loses the metadata soon, at a commit if one comes.
  void strike_soon();
  /// Whether the last strike is over, and all machines are back.
  bool is_over() const { return !aim_ && away_.empty() && side_.empty(); }
  /// Ends the lesser faults.
  void relent();

  /// Whether any file but the metadata has been taken from a disk.
  bool has_lost_files() const { return has_lost_files_; }
  bool has_split() const { return has_split_; }

  using Snapshot = std::map<sim::Machine*, sim::Drive::Image>;
  /// What the disks held just after the last strike, or at the end of a split.
  const Snapshot& survivals() const { return survivals_; }

 private:
  using Machine = sim::Machine;

  void on_moment(Moment moment, Machine& actor);
  void take_snapshot();
  void cause_lesser_fault(Machine& victim);
  void strike();
  std::set<uint64_t> known_orders_on_disks() const;
  void split();
  void recover_one_side(const Machine& waiting);
  void roll_back(const std::vector<Machine*>& losers, bool whole_disks);
  void keep_away(Machine& machine, Duration longest);
  void call_operator();
  void recover(const std::vector<Address>& contacts, const std::vector<std::string>& gone);

  Cluster& cluster_;
  sim::SimWorld& world_;
  sim::Random& random_;
  Findings& findings_;
  Suffices suffices_;
  const bool may_split_;
  const bool has_early_replicas_;
  std::vector<Machine*> side_;  ///< one of the two, while the cluster is split
  std::vector<Snapshot> snapshots_;
  Snapshot survivals_;
  std::optional<Moment> aim_;
  Lifetime aiming_;
  double lesser_fault_rate_;
  std::multiset<const Machine*> away_;
  std::set<const Machine*> emptied_;  ///< of their metadata, by the last strike
  std::set<uint64_t> lost_orders_;    ///< that clients were told of, and that a strike took from every disk
  Machine& terminal_;
  size_t operators_attempts_ = 0;
  bool has_lost_files_ = false;
  bool has_split_ = false;
};

}  // namespace halo::simulation
