// What the epochs so far have shown of each node's speed, by its name. A new coordinator learns it anew.
#pragma once

#include <map>
#include <string>

#include "balance/machine_speeds.hpp"

namespace halo {

class SpeedMemory {
 public:
  /// There is a name for each of the machines.
  void note(std::span<const std::string> names, const MachineSpeeds& speeds) {
    const MachineSpeeds::Record record = speeds.record();
    if (record.seconds == 0) return;
    for (size_t node = 0; node < names.size(); ++node) machines_[names[node]] = record.machines[node];
    last_ = record;
  }

  MachineSpeeds recall(std::span<const std::string> names) const {
    MachineSpeeds::Record record = last_;
    record.machines.clear();
    for (const std::string& name : names) {
      const auto known = machines_.find(name);
      record.machines.push_back(known != machines_.end() ? known->second : MachineSpeeds::Machine());
    }
    return MachineSpeeds(std::move(record));
  }

 private:
  std::map<std::string, MachineSpeeds::Machine> machines_;
  MachineSpeeds::Record last_;
};

}  // namespace halo
