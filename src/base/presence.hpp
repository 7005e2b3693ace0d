// Looks at files that may not exist. Only the system's word that there is no such file counts as absence. Any
// other error, and a link that leads nowhere, throws BadInput.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace halo {

bool is_there(const std::filesystem::path& path);

/// All of a small file. Anything but a plain file is an error.
std::optional<Bytes> read_if_there(const std::filesystem::path& path);

/// The paths of all that is directly in the folder, sorted. One that is missing is empty.
std::vector<std::filesystem::path> paths_in(const std::filesystem::path& folder);

}  // namespace halo
