// A model that is ready to run: its rules, and the world that it has declared.
#pragma once

#include <halo/detail/abi.hpp>
#include <halo/parameters.hpp>
#include <halo/world.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "space/domain.hpp"

namespace halo {

using detail::AgentMessage;
using detail::Schema;
using detail::Simd;

/// Parameter values by name, as a user writes them.
using Settings = std::map<std::string, std::string>;

/// Tables and images, compressed, by the names that settings give them. See model/dataset.hpp.
using Datasets = std::map<std::string, std::shared_ptr<const std::string>>;

/// Why rules and terms that are written for lanes run singly. Each completes "it cannot run on lanes, since".
struct OffLanes {
  std::map<uint32_t, std::string> kinds;
  std::map<std::pair<uint32_t, uint32_t>, std::string> terms;  ///< by their two kinds
};

struct Model {
  Datasets datasets;  ///< those that its parameters have
  std::map<std::string, std::shared_ptr<detail::ImageData>>
      images;  ///< by parameter; the rules point to them
  std::unique_ptr<detail::Plugin> rules;
  std::vector<detail::Parameter> parameters;  ///< with the values in force
  World world;
  Domain domain;
  std::set<uint32_t> unseen_kinds;  ///< no rule or pair term can look at these, so they need no ghosts
  OffLanes off_lanes = {};
};

using ModelPtr = std::shared_ptr<const Model>;

}  // namespace halo
