// Tells the deletion of a copy that was one too many from any other, by the disks at that very moment.
#pragma once

#include <set>

#include "cluster.hpp"

namespace halo::simulation {

/// It takes copies that have the same bytes to be sound, so it is for schedules that damage no file.
class SurplusAuditor {
 public:
  SurplusAuditor(const Scenario& scenario, Cluster& cluster, Findings& findings);
  SurplusAuditor(const SurplusAuditor&) = delete;
  ~SurplusAuditor();

  /// Whether the machine last deleted this file as a surplus copy, and other machines had all its copies.
  bool was_surplus(const sim::Machine& machine, const std::string& name) const {
    return deleted_.contains({machine.address(), name});
  }

 private:
  using Copy = std::pair<Address, std::string>;

  void note_message(const sim::Machine& from, const Address& to, ByteView message);
  void note_removal(sim::Machine& machine, const std::string& name);
  size_t copies_to_stay(const std::string& name) const;

  const Scenario& scenario_;
  Cluster& cluster_;
  Findings& findings_;
  std::map<const sim::Machine*, CommittedValue> commits_;  ///< the last that each coordinator has made
  std::set<Copy> ordered_, deleted_;
};

}  // namespace halo::simulation
