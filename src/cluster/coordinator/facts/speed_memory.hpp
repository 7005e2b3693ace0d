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
    // Those that are absent stay as much slower or faster than these as they were.
    std::vector<Machine> known_now;
    for (size_t node = 0; node < names.size(); ++node) {
      if (machines_.contains(names[node])) known_now.push_back(measurements.machines[node]);
    }
    const double unit = usual_among(names).mean / MachineSpeeds::usual_of(known_now).mean;
    for (auto& [name, machine] : machines_) machine.rescale(unit);
    for (size_t node = 0; node < names.size(); ++node) machines_[names[node]] = measurements.machines[node];
    last_ = measurements;
  }

  /// The median machine has a slowness of 1, and one that is not known is taken to be like it.
  MachineSpeeds recall(std::span<const std::string> names) const {
    const Machine usual = usual_among(names);
    MachineSpeeds::Measurements measurements = last_;
    measurements.machines.clear();
    for (const std::string& name : names) {
      const auto known = machines_.find(name);
      measurements.machines.emplace_back(known != machines_.end() ? known->second : usual)
          .rescale(usual.mean);
    }
    return MachineSpeeds(std::move(measurements));
  }

 private:
  using Machine = MachineSpeeds::Machine;

  Machine usual_among(std::span<const std::string> names) const {
    std::vector<Machine> known;
    for (const std::string& name : names) {
      if (machines_.contains(name)) known.push_back(machines_.at(name));
    }
    return MachineSpeeds::usual_of(known);
  }

  std::map<std::string, Machine> machines_;
  MachineSpeeds::Measurements last_;
};

}  // namespace halo
