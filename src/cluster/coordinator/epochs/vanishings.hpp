// Decides whether a rule is taking one node after another, when none of them returns to tell of its death.
//
// An epoch that has lost nodes which stay away is noted, with the last step that its plans allowed. After two
// such epochs the next is allowed one step at a time up to there, so that a further loss lies in a known
// step. The run fails if two more epochs lose nodes in the very same step, which it has never got past.
// Before each of those the run rests, which lets voters be replaced, and the last epoch also saves the
// step before that one, and holds still there. Kills from outside, whether they go by the clock or by what
// the run does, are likely to fall into those times. A node that is lost then, or in any step that some epoch
// has completed, ends the suspicion.
#pragma once

#include <set>

#include "cluster/coordinator/epochs/launch.hpp"

namespace halo {

using Vanishings = google::protobuf::RepeatedPtrField<Vanishing>;

class VanishingWatch {
 public:
  struct Finding {
    Vanishings vanishings;  ///< for the metadata
    std::string waiting, fatal;
    std::optional<SingleSteps> single_steps;
  };

  /// Call it before each launch, once the members have left the metadata's latest epoch.
  Finding consider(const Metadata& metadata, const RunMetadata& run, const Membership& membership,
                   std::optional<uint64_t> furthest_step, Duration now);

 private:
  struct Rest {
    uint64_t epoch = 0;  ///< after which it is taken
    Duration until{};
    std::set<std::string> members;
  };

  std::optional<Rest> rest_;
};

}  // namespace halo
