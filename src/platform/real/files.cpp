#include "platform/real/files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <memory>
#include <random>
#include <thread>
#include <tuple>

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr size_t page_bytes = 4096;
constexpr size_t least_direct_bytes = 128 << 10;

template <class Result>
Result checked(Result result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

class File {
 public:
  File(const fs::path& path, int flags, mode_t mode = as_umask_allows)
      : descriptor_(checked(::open(path.c_str(), flags | O_CLOEXEC, mode))) {}
  File(const File&) = delete;
  ~File() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  /// A network file system may tell only now that a write has failed, and tells no other descriptor.
  void close() { checked(::close(std::exchange(descriptor_, -1))); }

  void write(uint64_t offset, ByteView bytes) const {
    for (size_t done = 0; done < bytes.size();) {
      done += checked(TEMP_FAILURE_RETRY(
          ::pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done))));
    }
  }

  size_t read_some(uint64_t offset, std::span<std::byte> into) const {
    return checked(
        TEMP_FAILURE_RETRY(::pread(descriptor_, into.data(), into.size(), static_cast<off_t>(offset))));
  }

  uint64_t size() const { return checked(::lseek(descriptor_, 0, SEEK_END)); }
  void drop_cached_pages() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }
  /// Only root can give a file away, so for others the owner may stay. Its group they can set.
  void copy_access(const fs::path& like) const {
    struct stat from {};
    checked(::stat(like.c_str(), &from));
    const bool has_owners = ::fchown(descriptor_, from.st_uid, from.st_gid) == 0;
    if (!has_owners) std::ignore = ::fchown(descriptor_, static_cast<uid_t>(-1), from.st_gid);
    const bool has_list = ::getxattr(like.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
    const bool shuts_some_out = (from.st_mode & S_IRGRP) != 0 && (!has_owners || has_list);
    ::fchmod(descriptor_, (from.st_mode & ACCESSPERMS) | (shuts_some_out ? S_IROTH : 0));
  }
  /// Until it is closed. Goes on without the lock where there are none, or if its holder seems to be paused.
  void try_to_lock() const {
    constexpr int longest_wait_ms = 2000;
    for (int waited_ms = 0; waited_ms < longest_wait_ms; ++waited_ms) {
      if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  void sync() const { checked(::fsync(descriptor_)); }
  void sync_file_system() const { checked(::syncfs(descriptor_)); }

 private:
  int descriptor_;
};

/// O_DIRECT needs memory aligned to a page, which Bytes is not. In one huge page, the kernel pins it at once.
struct alignas(best_write_bytes) BounceBuffer {
  BounceBuffer() { ::madvise(bytes, sizeof bytes, MADV_HUGEPAGE); }
  std::byte bytes[best_write_bytes];
};

File open_to_write(const fs::path& path, int flags) {
  try {
    return {path, O_WRONLY | O_CREAT | flags};
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    fs::create_directories(path.parent_path());
    return {path, O_WRONLY | O_CREAT | flags};
  }
}

void write_and_close(const fs::path& path, int flags, uint64_t offset, ByteView bytes) {
  File file = open_to_write(path, flags);
  file.write(offset, bytes);
  file.close();
}

/// Writes whole pages from the front of `bytes`. Returns how many bytes: none where that is unsupported.
size_t write_direct(const fs::path& path, uint64_t offset, ByteView bytes) {
  if (offset % page_bytes != 0 || bytes.size() < least_direct_bytes) return 0;
  const size_t whole = bytes.size() / page_bytes * page_bytes;
  try {
    write_and_close(path, O_DIRECT, offset, bytes.first(whole));
    return whole;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;
    return 0;
  }
}

/// `bytes` must be aligned to a page.
void write_aligned(const fs::path& path, uint64_t offset, ByteView bytes) {
  const size_t done = write_direct(path, offset, bytes);
  if (done == 0 || done < bytes.size()) write_and_close(path, 0, offset + done, bytes.subspan(done));
}

BounceBuffer& bounce_buffer() {
  thread_local const auto buffer = std::make_unique<BounceBuffer>();
  return *buffer;
}

/// Reads past the page cache, whose fresh pages cost a virtual machine more than the reading does. Returns
/// how many bytes it has filled: none where that is unsupported.
size_t read_direct(const fs::path& path, uint64_t offset, std::span<std::byte> into) {
  size_t done = 0;
  try {
    const File file(path, O_RDONLY | O_DIRECT);
    while (done < into.size()) {
      const size_t skipped = (offset + done) % page_bytes;
      const size_t asked = std::min(round_up(skipped + into.size() - done, page_bytes), best_write_bytes);
      const size_t got = file.read_some(offset + done - skipped, {bounce_buffer().bytes, asked});
      if (got <= skipped) break;
      const size_t count = std::min(got - skipped, into.size() - done);
      std::memcpy(&into[done], bounce_buffer().bytes + skipped, count);
      done += count;
    }
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;
  }
  return done;
}

}  // namespace

void write_at(const fs::path& path, uint64_t offset, std::span<const ByteView> parts) {
  BounceBuffer* const bounce = &bounce_buffer();
  size_t filled = 0;
  for (ByteView rest : parts) {
    while (!rest.empty()) {
      if (filled == best_write_bytes) {
        write_aligned(path, offset, bounce->bytes);
        offset += std::exchange(filled, 0);
      }
      const size_t count = std::min(rest.size(), best_write_bytes - filled);
      std::memcpy(bounce->bytes + filled, rest.data(), count);
      filled += count;
      rest = rest.subspan(count);
    }
  }
  write_aligned(path, offset, {bounce->bytes, filled});
}

Bytes read_at(const fs::path& path, uint64_t offset, uint64_t count) {
  const File file(path, O_RDONLY);
  if (fs::is_directory(path)) throw std::system_error(make_error_code(std::errc::is_a_directory));
  const uint64_t size = file.size();
  Bytes bytes(std::min(count, size - std::min(size, offset)));
  size_t done = bytes.size() >= least_direct_bytes ? read_direct(path, offset, bytes) : 0;
  while (done < bytes.size()) {
    const size_t got = file.read_some(offset + done, std::span(bytes).subspan(done));
    if (got == 0) bytes.resize(done);
    done += got;
  }
  return bytes;
}

void drop_cached_pages(const fs::path& path) { File(path, O_RDONLY).drop_cached_pages(); }

void sync_path(const fs::path& path) { File(path, O_RDONLY).sync(); }

void sync_name(const fs::path& path) {
  const fs::path whole = fs::canonical(path);
  try {
    sync_path(whole.parent_path());
  } catch (const std::system_error& error) {
    // A folder may let a user write, and not read. Some file systems sync no folders.
    if (error.code() == std::errc::permission_denied) return File(whole, O_RDONLY).sync_file_system();
    if (error.code() != std::errc::invalid_argument) throw;
  }
}

void make_folders(const fs::path& folder) {
  if (folder.empty() || fs::is_directory(folder)) return;
  make_folders(folder.parent_path());
  fs::create_directory(folder);
  sync_name(folder);
}

void replace_file(const fs::path& path, ByteView bytes, mode_t mode) {
  const fs::path folder = fs::absolute(path).parent_path();
  const fs::path draft = fs::path(path).concat(draft_suffix);
  make_folders(folder);
  ::unlink(draft.c_str());
  File file(draft, O_WRONLY | O_CREAT | O_EXCL, mode);
  file.write(0, bytes);
  file.sync();
  file.close();
  fs::rename(draft, path);
  sync_path(folder);
}

bool replace_shared_file(const fs::path& path, ByteView bytes, const fs::path& like,
                         const std::function<bool()>& is_unchanged) {
  const fs::path folder = fs::absolute(path).parent_path();
  const std::string draft_prefix = '.' + path.filename().string() + '-';
  const fs::path draft = folder / (draft_prefix + std::to_string(std::random_device()()));
  File file(draft, O_WRONLY | O_CREAT | O_EXCL, only_owner);
  try {
    file.write(0, bytes);
    file.copy_access(like);
    file.sync();
    file.close();
    const File lock(folder, O_RDONLY | O_DIRECTORY);
    lock.try_to_lock();
    // The other drafts are about to be out of date, and their writers may have been killed. One that has no
    // part in the lock has either renamed its draft before the second look, or cannot any more.
    const bool may_win = is_unchanged();
    for (const fs::path& other : fs::directory_iterator(folder)) {
      if (may_win && other != draft && other.filename().string().starts_with(draft_prefix))
        ::unlink(other.c_str());
    }
    if (!may_win || !is_unchanged()) {
      ::unlink(draft.c_str());
      return false;
    }
    const int result = ::rename(draft.c_str(), path.c_str());
    if (result < 0 && errno == ENOENT) return false;
    checked(result);
  } catch (...) {
    ::unlink(draft.c_str());
    throw;
  }
  File(folder, O_RDONLY | O_DIRECTORY).sync();
  return true;
}

}  // namespace halo
