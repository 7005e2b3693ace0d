#include "host/folder_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "base/ownership.hpp"
#include "platform/real/file_systems.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

constexpr auto patience = std::chrono::seconds(5);

constexpr const char* lock_file = "halo.lock";

[[noreturn]] void refuse(const std::filesystem::path& folder, const std::string& why) {
  throw BadInput(fmt::format("cannot use the folder {}: {}", folder.string(), why));
}

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

/// Marks the folder itself as in use, where that can be done. On this host the mark stands even if the lock's
/// file is removed, and cleaners such as systemd-tmpfiles pass over a folder that has it.
bool mark_in_use(const Descriptor& folder, int kind) {
  return flock(folder.number(), kind | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

}  // namespace

FolderLock::FolderLock(const std::filesystem::path& folder)
    : path_(std::filesystem::absolute(folder.empty() ? "." : folder)) {
  try {
    refuse_root_foreign_folders_above(folder / lock_file);
    make_folders(folder);
    // Whoever made it may not have synced it.
    if (access((folder / "..").c_str(), R_OK | W_OK) == 0) sync_name(folder);
    for (const std::filesystem::path& name : {folder, folder / "."}) refuse_root_if_foreign(name);
    folder_ = open_folder(folder);
    if (!folder_.is_open()) refuse(folder, std::strerror(errno));
    const auto deadline = std::chrono::steady_clock::now() + patience;
    while (!mark_in_use(folder_, LOCK_EX) || !take_file()) {
      if (std::chrono::steady_clock::now() > deadline)
        throw BadInput(fmt::format("another halo process is using {}; stop that one first", folder.string()));
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  } catch (const NoLocks& error) {
    throw BadInput(fmt::format("cannot lock {}: {}. Choose a folder on another file system", folder.string(),
                               error.what()));
  } catch (const std::system_error& error) {
    refuse(folder, error.code().message());
  }
  expect_in_place();
}

// A disk that is full or read-only takes no file, and may still hold copies that a node must serve. If no
// other host reaches it, the mark is enough.
bool FolderLock::take_file() {
  try {
    file_ = FileLock::take(pinned() / lock_file);
    return file_ != nullptr;
  } catch (const std::system_error&) {
    if (file_system_of(pinned()).medium == Medium::shared || flock(folder_.number(), LOCK_EX | LOCK_NB) != 0)
      throw;
    return true;
  }
}

std::filesystem::path FolderLock::pinned() const { return fmt::format("/proc/self/fd/{}", folder_.number()); }

bool FolderLock::is_displaced() const { return has_lost_name(folder_, path_) || (file_ && file_->is_lost()); }

void FolderLock::expect_in_place() const {
  if (!is_displaced()) return;
  throw std::runtime_error(fmt::format(
      "{} is no longer the folder that this process began with: it or its {} has been removed or moved, or a "
      "disk has been mounted over it",
      path_.string(), lock_file));
}

void FolderLock::remove_folder_if_empty() const {
  if (is_displaced()) return;
  if (file_) file_->remove_file();
  rmdir(path_.c_str());
}

bool FolderLock::is_held(const std::filesystem::path& folder) {
  const Descriptor opened = open_folder(folder);
  return opened.is_open() && (!mark_in_use(opened, LOCK_SH) || FileLock::is_held(folder / lock_file));
}

}  // namespace halo
