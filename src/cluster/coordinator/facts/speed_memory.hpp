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
    const MachineSpeeds::Measurements measurements = speeds.measurements();
    if (measurements.seconds == 0) return;
    for (size_t node = 0; node < names.size(); ++node) machines_[names[node]] = measurements.machines[node];
    last_ = measurements;
  }

  MachineSpeeds recall(std::span<const std::string> names) const {
    MachineSpeeds::Measurements measurements = last_;
    measurements.machines.clear();
    for (const std::string& name : names) {
      const auto known = machines_.find(name);
      measurements.machines.push_back(known != machines_.end() ? known->second : MachineSpeeds::Machine());
    }
    return MachineSpeeds(std::move(measurements));
  }

 private:
  std::map<std::string, MachineSpeeds::Machine> machines_;
  MachineSpeeds::Measurements last_;
};

}  // namespace halo
