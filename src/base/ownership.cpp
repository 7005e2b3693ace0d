#include "base/ownership.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.hpp"

namespace halo {

void refuse_root_foreign_links_above(const std::filesystem::path& path) {
  std::error_code unknown;
  std::filesystem::path above = path.parent_path();
  while (above.has_relative_path() && !std::filesystem::is_symlink(above, unknown))
    above = above.parent_path();
  if (above.has_relative_path()) refuse_root_if_foreign(above);
}

void refuse_root_if_foreign(const std::filesystem::path& path) {
  if (geteuid() != 0) return;
  refuse_root_foreign_links_above(path);
  // After a final slash, lstat too would follow a link.
  const std::filesystem::path name = path.has_filename() ? path : path.parent_path();
  struct stat status {};
  if (lstat(name.c_str(), &status) != 0 || status.st_uid == 0) return;
  if (S_ISCHR(status.st_mode)) return;  // A terminal belongs to its user, but only root can make one.
  throw BadInput(fmt::format(
      "{} belongs to another user (uid {}), so root does not write there: run halo as that user, or choose "
      "another path",
      path.string(), status.st_uid));
}

}  // namespace halo
