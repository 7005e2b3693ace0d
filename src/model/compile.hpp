// Builds a model's source into a plug-in, with the flags that keep its results the same everywhere.
#pragma once

#include <filesystem>

namespace halo {

/// Returns the plug-in's place in the cache: $HALO_CACHE, or else halo/ in the user's cache folder.
/// It is built again only if the source, anything that it includes, or the compiler ($CXX) has changed.
/// Many processes may do this at once. Throws BadInput, with the compiler's words, if the model does not
/// compile, and if it is impure (purity.hpp).
std::filesystem::path compile_model(const std::filesystem::path& source);

}  // namespace halo
