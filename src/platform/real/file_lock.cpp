#include "platform/real/file_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>
#include <tuple>

#include "platform/real/file_systems.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr int open_safely = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
constexpr off_t size_when_removed = 1;
constexpr struct flock whole_file { .l_type = F_WRLCK, .l_whence = SEEK_SET };

}  // namespace

std::unique_ptr<FileLock> FileLock::take(const fs::path& file) {
  const FileSystem system = file_system_of(file.parent_path());
  if (!system.lock_remedy.empty()) {
    throw NoLocks(fmt::format("locks on this {} mount do not bind other hosts, until you {}", system.name,
                              system.lock_remedy));
  }
  // A holder removes the file before it lets go, so a lock on a file that has lost its name is void.
  while (true) {
    Descriptor opened(open(file.c_str(), O_RDWR | O_CREAT | open_safely, as_umask_allows));
    if (!opened.is_open()) throw std::system_error(errno, std::generic_category());
    if (fcntl(opened.number(), F_OFD_SETLK, &whole_file) == 0) {
      if (has_lost_name(opened, file)) continue;
      // This host may remember a name that has gone, but taking a lock makes it ask for the file's size anew.
      if (system.medium == Medium::shared && lseek(opened.number(), 0, SEEK_END) == size_when_removed)
        return nullptr;
      return std::unique_ptr<FileLock>(new FileLock(file, std::move(opened)));
    }
    if (errno == EAGAIN || errno == EACCES || errno == ESTALE) return nullptr;
    throw NoLocks(fmt::format("its mount has no fcntl locks ({})", std::strerror(errno)));
  }
}

std::unique_ptr<FileLock> FileLock::take_by_name(const fs::path& file) {
  Descriptor made(open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | open_safely, as_umask_allows));
  if (made.is_open()) return std::unique_ptr<FileLock>(new FileLock(file, std::move(made)));
  if (errno == EEXIST) return nullptr;
  throw std::system_error(errno, std::generic_category());
}

bool FileLock::is_held(const fs::path& file) {
  const Descriptor opened(open(file.c_str(), O_RDONLY | open_safely));
  struct flock holder = whole_file;
  return opened.is_open() && fcntl(opened.number(), F_OFD_GETLK, &holder) == 0 && holder.l_type != F_UNLCK;
}

bool FileLock::is_lost() const { return has_lost_name(file_, path_); }

void FileLock::remove_file() const {
  struct stat held {};
  fstat(file_.number(), &held);
  if (!is_lost() && unlink(path_.c_str()) == 0 && held.st_nlink == 1)
    std::ignore = ftruncate(file_.number(), size_when_removed);
}

bool has_lost_name(const Descriptor& opened, const fs::path& path) {
  struct stat named {};
  struct stat held {};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
  if (fstat(opened.number(), &held) != 0) return errno == ESTALE;
  return named.st_dev != held.st_dev || named.st_ino != held.st_ino;
}

}  // namespace halo
