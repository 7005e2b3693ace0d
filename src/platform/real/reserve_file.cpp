#include "platform/real/reserve_file.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr size_t reserve_margin_bytes = size_t{16} << 10;

bool overwrites_in_place(const fs::path& path) {
  struct statfs found {};
  constexpr std::array<int64_t, 3> kinds{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, TMPFS_MAGIC};
  return statfs(path.c_str(), &found) == 0 && std::ranges::count(kinds, found.f_type) > 0;
}

/// Returns whether the reserve has at least `bytes`.
bool top_up_reserve(const fs::path& reserve, size_t bytes) {
  std::error_code missing;
  const uintmax_t present = fs::file_size(reserve, missing);
  if (!missing && present >= bytes + reserve_margin_bytes) return true;
  try {
    replace_file(reserve, view_of(std::string(2 * (bytes + reserve_margin_bytes), '\0')));
    return true;
  } catch (const std::system_error&) {
    std::error_code stays;
    fs::remove(fs::path(reserve).concat(draft_suffix), stays);
    return !missing && present >= bytes;
  }
}

}  // namespace

bool replace_reserved_file(const fs::path& path, ByteView bytes) {
  const fs::path reserve = fs::path(path).concat(".reserve");
  try {
    replace_file(path, bytes);
  } catch (const std::system_error& error) {
    const bool is_full = error.code() == std::errc::no_space_on_device || error.code().value() == EDQUOT;
    if (!is_full || !fs::is_regular_file(fs::symlink_status(reserve))) throw;
    write_at(reserve, 0, {&bytes, 1});
    fs::resize_file(reserve, bytes.size());
    sync_path(reserve);
    if (renameat2(AT_FDCWD, reserve.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0) throw;
    sync_path(path.parent_path());
  }
  return overwrites_in_place(path) && top_up_reserve(reserve, bytes.size());
}

}  // namespace halo
