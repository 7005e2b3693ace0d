// The user's cache, which holds plug-ins, and what makes later ones cheaper to build. Each entry is named
// after all that decides it, and appears at once, so processes and versions of halo can share the folder.
#pragma once

#include <filesystem>

#include "base/scratch_folder.hpp"

namespace halo {

/// $HALO_CACHE, or else halo/ in the user's cache folder.
std::filesystem::path cache_folder();
/// Makes the cache if need be. Throws BadInput if it cannot be written, or if another user could write there.
ScratchFolder scratch_in_cache();

/// Whether it is a plain file, or a folder, that only this user can write. Another may have left it before
/// the cache was private.
bool is_own_entry(const std::filesystem::path& entry,
                  std::filesystem::file_type type = std::filesystem::file_type::regular);

/// Whether it is such a file, and has the bytes that put_in_cache gave it. No entry is synced, so a power cut
/// may have damaged it, as may a disk.
bool is_sound_entry(const std::filesystem::path& entry);

/// Moves a file from such a scratch folder to its place, and notes its checksum beside it.
void put_in_cache(const std::filesystem::path& made, const std::filesystem::path& entry);

}  // namespace halo
