// Loads a built plug-in, and gives it its parameters.
#pragma once

#include <filesystem>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// Throws BadInput, naming the key, for a setting that is unknown, malformed or out of range, and for
/// a world that cannot work. So it does for a plug-in that can read files or the environment.
/// Each model gets a fresh copy of the plug-in's globals.
ModelPtr load_model(const std::filesystem::path& plugin, const Settings& settings);

/// The same from the plug-in's bytes, as a node receives them.
ModelPtr load_model(ByteView plugin, const Settings& settings);

}  // namespace halo
