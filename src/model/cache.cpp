#include "model/cache.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "base/error.hpp"
#include "base/ownership.hpp"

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

void put_in_cache(const fs::path& made, const fs::path& entry) {
  fs::permissions(made, fs::perms::group_write | fs::perms::others_write, fs::perm_options::remove);
  fs::rename(made, entry);
}

}  // namespace halo
