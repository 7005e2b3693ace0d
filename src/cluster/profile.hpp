// Puts samples in a model's own words, and adds up the profiles of nodes.
#pragma once

#include "agents/model.hpp"
#include "base/sampler.hpp"
#include "cluster/profile.pb.h"

namespace halo {

/// What a profile needs of a model. It does not keep the model loaded.
class ProfileNames {
 public:
  explicit ProfileNames(const Model& model);

  /// Reads the plug-in's debug information, which may take a second.
  Profile describe(const Samples& samples, size_t threads) const;

 private:
  std::string subject_of(Part part, uint16_t index) const;

  std::vector<std::string> kinds_, grids_, pair_sums_;
  std::map<uint32_t, std::string> off_lanes_;
};

void add_profile(Profile& sum, const Profile& more);

}  // namespace halo
