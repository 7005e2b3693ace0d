// Loads a built plug-in, and gives it its parameters.
#pragma once

#include <filesystem>

#include "agents/model.hpp"
#include "base/bytes.hpp"

namespace halo {

/// Throws BadInput, naming the key, for a setting that is unknown, malformed or out of range, and for
/// a world that cannot work. So it does for a plug-in that can read files or the environment.
/// Each model gets a fresh copy of the plug-in's globals.
/// A table or an image that a setting names must be among `datasets`, or be stored with the plug-in.
ModelPtr load_model(const std::filesystem::path& plugin, const Settings& settings,
                    const Datasets& datasets = {});

/// The same from the plug-in's bytes, as a node receives them.
ModelPtr load_model(ByteView plugin, const Settings& settings, const Datasets& datasets = {});

/// Whether the model has declared outside calls, and so may have streams of its own.
bool may_keep_log(const ModelPtr& model);

}  // namespace halo
