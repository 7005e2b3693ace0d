// Brings a data folder of a version from before entries (cluster/entry.hpp) up to date.
#pragma once

#include <filesystem>

namespace halo::cli {

/// Such a folder lists its runs only in the witness's file, which the keepers may overwrite with an older
/// list after `halo cluster recover`. This writes their entries, and must be done before the node's keeper
/// starts. Throws if they cannot be written.
void write_missing_entries(const std::filesystem::path& data_folder);

}  // namespace halo::cli
