// A manifest's name has the hash of its content, which may be lost with the nodes that listed it.
#pragma once

#include "checkpoint/manifest.hpp"

namespace halo {

/// A name with no hash, which no file has. An order to copy it asks for whichever manifest of the state lies
/// on shared storage. Not for imports, of which several may have one id.
inline std::string any_manifest_of(const SaveId& state) { return name_prefix(state) + ".manifest"; }
inline bool is_any_manifest(std::string_view name) { return name.ends_with("-.manifest"); }

}  // namespace halo
