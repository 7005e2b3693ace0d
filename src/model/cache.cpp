#include "model/cache.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <system_error>
#include <vector>

#include "base/checksum.hpp"
#include "base/error.hpp"
#include "base/ownership.hpp"
#include "model/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

/// Whoever could write there could have their code run.
bool is_only_ours_to_write(const struct stat& status) {
  return status.st_uid == geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

void refuse_shared_cache(const fs::path& cache) {
  struct stat status {};
  if (stat(cache.c_str(), &status) != 0) throw std::system_error(errno, std::generic_category());
  if (is_only_ours_to_write(status)) return;
  throw BadInput(
      fmt::format("another user could put code in {}: set HALO_CACHE to a folder of your own, in which only "
                  "you can write",
                  cache.string()));
}

/// The empty file that vouches for `entry` if that has the bytes which `file` has now. Two processes that put
/// other bytes in one entry each leave their own, so neither can spoil the other's.
fs::path voucher_for(const fs::path& entry, const fs::path& file) {
  std::ifstream bytes(file, std::ios::binary);
  std::string block(size_t{1} << 20, '\0');
  std::vector<uint64_t> sums{checksum(view_of(entry.extension().string()))};  // Entries may share a stem.
  while (bytes.read(block.data(), std::ssize(block)).gcount() != 0)
    sums.push_back(checksum(view_of(block).first(bytes.gcount())));
  return fs::path(entry).replace_extension(
      fmt::format(".sum-{:016x}", checksum(std::as_bytes(std::span(sums)))));
}

}  // namespace

fs::path cache_folder() {
  if (!environment("HALO_CACHE").empty()) return environment("HALO_CACHE");
  if (!environment("XDG_CACHE_HOME").empty()) return fs::path(environment("XDG_CACHE_HOME")) / "halo";
  if (!environment("HOME").empty()) return fs::path(environment("HOME")) / ".cache/halo";
  throw BadInput("there is nowhere to keep its plug-in: set HALO_CACHE to a folder");
}

ScratchFolder scratch_in_cache() {
  const fs::path cache = cache_folder();
  refuse_root_foreign_folders_above(cache / ".");
  try {
    if (fs::create_directories(cache)) fs::permissions(cache, fs::perms::owner_all);
    refuse_shared_cache(cache);
    return ScratchFolder(fs::absolute(cache));
  } catch (const std::system_error&) {
    throw BadInput(fmt::format("cannot write in {}: set HALO_CACHE to another folder", cache.string()));
  }
}

bool is_own_entry(const fs::path& entry, fs::file_type type) {
  struct stat status {};
  return lstat(entry.c_str(), &status) == 0 && is_only_ours_to_write(status) &&
         (type == fs::file_type::directory ? S_ISDIR(status.st_mode) : S_ISREG(status.st_mode));
}

bool is_sound_entry(const fs::path& entry) {
  std::error_code unknown;
  return is_own_entry(entry) && fs::exists(voucher_for(entry, entry), unknown);
}

void put_in_cache(const fs::path& made, const fs::path& entry) {
  fs::permissions(made, fs::perms::group_write | fs::perms::others_write, fs::perm_options::remove);
  write_file(voucher_for(entry, made), {});
  fs::rename(made, entry);
}

}  // namespace halo
