#include "base/ownership.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/error.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr int most_links_above = 40;

[[noreturn]] void refuse_for_owner(const fs::path& path, uid_t owner) {
  throw BadInput(fmt::format(
      "{} belongs to another user (uid {}), so root does not write there: run halo as that user, or choose "
      "another path",
      path.string(), owner));
}

/// The root of an ordinary user's container has no rights to lend, and sees the system's folders as foreign.
bool is_root_of_the_machine() {
  uid_t inside = 0;
  uid_t outside = 0;
  std::ifstream("/proc/self/uid_map") >> inside >> outside;
  return inside == outside;
}

/// Goes from `folder`, which has no links, along `way` as the kernel would. What is missing will be root's.
fs::path walk_as_root(fs::path folder, const fs::path& way, int& links) {
  for (const fs::path& name : way) {
    if (name.empty() || name == ".") continue;
    if (name.is_absolute() || name == "..") {
      folder = name.is_absolute() ? name : folder.parent_path();
      continue;
    }
    const fs::path next = folder / name;
    struct stat outer {};
    struct stat inner {};
    lstat(folder.c_str(), &outer);
    lstat(next.c_str(), &inner);
    if (outer.st_uid != 0 && is_root_of_the_machine()) refuse_for_owner(folder, outer.st_uid);
    const bool may_be_renamed = (outer.st_mode & (S_IWGRP | S_IWOTH)) != 0;
    if (inner.st_uid != 0 && (S_ISLNK(inner.st_mode) || (may_be_renamed && is_root_of_the_machine())))
      refuse_for_owner(next, inner.st_uid);
    std::error_code no_link;
    const fs::path target = fs::read_symlink(next, no_link);
    folder = no_link || ++links > most_links_above ? next : walk_as_root(folder, target, links);
  }
  return folder;
}

}  // namespace

void refuse_root_foreign_folders_above(const fs::path& path) {
  std::error_code no_working_folder;
  int links = 0;
  if (geteuid() == 0) walk_as_root({}, fs::absolute(path, no_working_folder).parent_path(), links);
}

void refuse_root_if_foreign(const std::filesystem::path& path) {
  if (geteuid() != 0) return;
  refuse_root_foreign_folders_above(path);
  // After a final slash, lstat too would follow a link.
  const std::filesystem::path name = path.has_filename() ? path : path.parent_path();
  struct stat status {};
  if (lstat(name.c_str(), &status) != 0 || status.st_uid == 0) return;
  if (S_ISCHR(status.st_mode)) return;  // A terminal belongs to its user, but only root can make one.
  refuse_for_owner(path, status.st_uid);
}

}  // namespace halo
