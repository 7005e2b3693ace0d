#include "cli/local/folder_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "base/ownership.hpp"
#include "platform/real/files.hpp"

namespace halo::cli {
namespace {

constexpr auto patience = std::chrono::seconds(5);

constexpr const char* lock_file = "halo.lock";

enum class Attempt : uint8_t { taken, busy, unsupported };

[[noreturn]] void refuse(const std::filesystem::path& folder, const std::string& why) {
  throw BadInput(fmt::format("cannot use the folder {}: {}", folder.string(), why));
}

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

/// On these network file systems, a folder's lock binds only the host that takes it.
bool has_local_folder_locks(const Descriptor& folder) {
  struct statfs system {};
  if (fstatfs(folder.number(), &system) != 0) return true;
  const auto type = static_cast<uint32_t>(system.f_type);
  return type == NFS_SUPER_MAGIC || type == CIFS_SUPER_MAGIC || type == SMB2_SUPER_MAGIC;
}

Attempt lock_folder(const Descriptor& folder, int kind) {
  if (flock(folder.number(), kind | LOCK_NB) != 0)
    return errno == EWOULDBLOCK ? Attempt::busy : Attempt::unsupported;
  return has_local_folder_locks(folder) ? Attempt::unsupported : Attempt::taken;
}

Attempt lock_whole_file(const Descriptor& file, short kind) {
  struct flock all {
    .l_type = kind, .l_whence = SEEK_SET
  };
  if (fcntl(file.number(), F_OFD_SETLK, &all) == 0) return Attempt::taken;
  return errno == EAGAIN || errno == EACCES ? Attempt::busy : Attempt::unsupported;
}

}  // namespace

FolderLock::FolderLock(const std::filesystem::path& folder)
    : path_(std::filesystem::absolute(folder.empty() ? "." : folder)) {
  try {
    make_folders(folder);
    // Whoever made it may not have synced it.
    if (access((folder / "..").c_str(), R_OK | W_OK) == 0) sync_name(folder);
  } catch (const std::system_error& error) {
    refuse(folder, error.code().message());
  }
  for (const std::filesystem::path& name : {folder, folder / "."}) refuse_root_if_foreign(name);
  folder_ = open_folder(folder);
  if (!folder_.is_open()) refuse(folder, std::strerror(errno));
  const auto attempt = [this] {
    if (const Attempt first = lock_folder(folder_, LOCK_EX); first != Attempt::unsupported) return first;
    file_ = Descriptor(openat(folder_.number(), lock_file, O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    return file_.is_open() ? lock_whole_file(file_, F_WRLCK) : Attempt::unsupported;
  };
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (Attempt last{}; (last = attempt()) != Attempt::taken;) {
    if (last == Attempt::unsupported) {
      throw BadInput(fmt::format(
          "cannot lock {}, so another halo process may be using it: {}; choose a folder on a local "
          "disk, or mount this one with locks",
          folder.string(), std::strerror(errno)));
    }
    if (std::chrono::steady_clock::now() > deadline)
      throw BadInput(fmt::format("another halo process is using {}; stop that one first", folder.string()));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  expect_in_place();
}

std::filesystem::path FolderLock::pinned() const { return fmt::format("/proc/self/fd/{}", folder_.number()); }

// An error of the disk tells nothing of that.
bool FolderLock::is_displaced() const {
  struct stat named {
  }, locked{};
  if (stat(path_.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
  if (fstat(folder_.number(), &locked) != 0) return errno == ESTALE;
  return named.st_dev != locked.st_dev || named.st_ino != locked.st_ino;
}

void FolderLock::expect_in_place() const {
  if (!is_displaced()) return;
  throw std::runtime_error(fmt::format(
      "{} is no longer the folder that this process began with: it has been removed or moved, or a disk has "
      "been mounted over it",
      path_.string()));
}

bool FolderLock::is_held(const std::filesystem::path& folder) {
  const Descriptor opened = open_folder(folder);
  if (!opened.is_open()) return false;
  if (const Attempt first = lock_folder(opened, LOCK_SH); first != Attempt::unsupported)
    return first == Attempt::busy;
  const Descriptor file(openat(opened.number(), lock_file, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  return file.is_open() && lock_whole_file(file, F_RDLCK) == Attempt::busy;
}

}  // namespace halo::cli
