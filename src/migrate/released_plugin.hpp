// Reads the schema from a plug-in of a release that stored none. Its `setup` is run, and never its rules.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "agents/model.hpp"
#include "base/bytes.hpp"
#include "model/description.pb.h"

namespace halo::migrate {

struct ReleasedSchema {
  stored::Schema schema;
  uint32_t abi_stamp = 0;
  /// Such as "'phase' of Cell". The plug-in does not know where these are, so no digest covers them, and the
  /// schema leaves them out.
  std::vector<std::string> bit_fields;
};

/// Throws BadInput if the plug-in cannot be loaded here, is of no release, or refuses the settings.
ReleasedSchema read_released_schema(ByteView plugin, const Settings& settings);
/// The same for the plug-in whose handle `load` returns.
ReleasedSchema schema_in_library(const std::function<void*()>& load, const Settings& settings);

/// The name of the shipped model of which this is a release's build, or nothing. A model's name
/// alone does not tell, since users edit copies of the shipped ones.
std::string shipped_name_of(ByteView plugin);

}  // namespace halo::migrate
