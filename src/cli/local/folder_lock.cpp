#include "cli/local/folder_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "base/ownership.hpp"

namespace halo::cli {
namespace {

constexpr auto patience = std::chrono::seconds(5);

int open_folder(const std::filesystem::path& folder) {
  return open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
}

/// On a file system that has no locks, nobody ever holds one.
bool held_by_another(int descriptor, int kind) {
  return flock(descriptor, kind | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace

FolderLock::FolderLock(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  for (const std::filesystem::path& name : {folder, folder / "."}) refuse_root_if_foreign(name);
  descriptor_ = open_folder(folder);
  if (descriptor_ < 0) {
    throw BadInput(fmt::format("cannot use the folder {}: {}", folder.string(),
                               error ? error.message() : std::strerror(errno)));
  }
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (held_by_another(descriptor_, LOCK_EX)) {
    if (std::chrono::steady_clock::now() > deadline) {
      close(descriptor_);
      throw BadInput(fmt::format("another halo process is using {}; stop that one first", folder.string()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

FolderLock::~FolderLock() { close(descriptor_); }

bool FolderLock::is_held(const std::filesystem::path& folder) {
  const int descriptor = open_folder(folder);
  if (descriptor < 0) return false;
  const bool held = held_by_another(descriptor, LOCK_SH);
  close(descriptor);
  return held;
}

}  // namespace halo::cli
