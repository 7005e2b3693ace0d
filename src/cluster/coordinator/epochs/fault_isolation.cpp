#include "cluster/coordinator/epochs/fault_isolation.hpp"

namespace halo {
namespace {

/// Of the nodes, if there are fewer than three machines.
std::set<std::string> third_of(const Membership& membership, size_t which) {
  std::map<std::string, std::vector<std::string>> machines, nodes;
  for (const auto& [name, member] : membership.members()) {
    if (member.is_retired()) continue;
    machines[member.status().machine()].push_back(name);
    nodes[name] = {name};
  }
  std::set<std::string> third;
  for (size_t index = 0; const auto& [unit, names] : machines.size() < 3 ? nodes : machines) {
    if (index++ % 3 == which) third.insert(names.begin(), names.end());
  }
  return third;
}

}  // namespace

void FaultIsolation::note_fault(const Membership& membership, const Quarantine& quarantine,
                                const std::string& likeliest) {
  std::erase_if(convicts_, [&](const std::string& node) { return !quarantine.remembers(node); });
  const uint32_t trial = ++faults_ % trials_in_a_round;
  suspects_.clear();
  if (trial == 1) suspects_ = convicts_;
  if (trial == 2) suspects_ = {likeliest};
  if (trial >= 3) suspects_ = third_of(membership, trial - 3);
}

bool FaultIsolation::try_without(const std::set<std::string>& nodes) {
  if (std::ranges::includes(suspects_, nodes)) return false;
  suspects_ = nodes;
  return true;
}

void FaultIsolation::note_save(Quarantine& quarantine, Duration now) {
  faults_ = 0;
  if (suspects_.empty()) return;
  convicts_ = std::exchange(suspects_, {});
  for (const std::string& node : convicts_) quarantine.convict(node, now);
}

}  // namespace halo
