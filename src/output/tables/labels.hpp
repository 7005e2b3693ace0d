// What a run's numbers mean: their units, the time of each step, and the names of enums' values.
// docs/labels.md describes the JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "agents/model.hpp"
#include "model/description.pb.h"

namespace halo {

/// The time of each state of a run. If the model has no unit of time, that is the state's number.
class TimeAxis {
 public:
  TimeAxis() = default;
  explicit TimeAxis(const stored::Description& description);

  bool has_unit() const { return !units_.time().empty(); }
  /// Rounded to 15 digits, so that three steps of 0.1 end at 0.3.
  double at(uint64_t step) const;
  /// Has a branch from `step` keep these times up to there, if it has the same unit.
  void continue_in(stored::Description& branch, uint64_t step) const;

 private:
  stored::Units units_;
  std::vector<stored::TimeSpan> spans_;  ///< the last has no end
};

/// With the names of the enums in `world`'s kinds.
nlohmann::ordered_json labels_of(const World& world);

/// On one line. Bytes that are not UTF-8 are replaced.
std::string json_line(const nlohmann::ordered_json& json);

}  // namespace halo
