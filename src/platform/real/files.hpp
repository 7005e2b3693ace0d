// Blocking work on files, with care for what is durable. All of it throws std::system_error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/bytes.hpp"

namespace halo {

constexpr mode_t only_owner = 0600;
constexpr mode_t as_umask_allows = 0666;
/// Ends the name of the file that replace_file writes first. A crash may leave one behind.
constexpr std::string_view draft_suffix = ".replacing";

/// A disk takes writes of this size much faster than small ones: journal/save-cost.md.
constexpr size_t best_write_bytes = size_t{2} << 20;

/// Writes the parts side by side, making the file and its folders if need be. A large write at an aligned
/// offset goes past the page cache.
void write_at(const std::filesystem::path& path, uint64_t offset, std::span<const ByteView> parts);

/// Up to `count` bytes; fewer if the file ends.
Bytes read_at(const std::filesystem::path& path, uint64_t offset, uint64_t count);

/// Asks the kernel to forget what it has cached of a synced file.
void drop_cached_pages(const std::filesystem::path& path);

/// Syncs a file, or a folder's list of names.
void sync_path(const std::filesystem::path& path);

/// Makes durable the name that a file or folder has in its folder.
void sync_name(const std::filesystem::path& path);

/// Makes the folder and those above it if need be, and syncs the name of each that is new.
void make_folders(const std::filesystem::path& folder);

/// Replaces a file in one step, and syncs it and its folder. No link in that folder is followed.
void replace_file(const std::filesystem::path& path, ByteView bytes, mode_t mode = as_umask_allows);

/// The same for a file that several processes may replace at once. It gets the owner and mode of the file
/// `like`. They are set through the open file and never by name, so the folder may be another user's.
/// If that would shut out some who share `like`, all may read it: it must hold no secret.
/// `is_unchanged` is asked at the last moment, while the other writers wait. Returns false, and leaves the
/// file, if another has come first.
bool replace_shared_file(const std::filesystem::path& path, ByteView bytes, const std::filesystem::path& like,
                         const std::function<bool()>& is_unchanged);

}  // namespace halo
