#include "platform/real/files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <memory>

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr size_t page_bytes = 4096;
constexpr size_t least_direct_bytes = 128 << 10;

/// O_DIRECT needs memory aligned to a page, which Bytes is not.
struct alignas(page_bytes) BounceBuffer {
  std::byte bytes[2 << 20];
};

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
  ~File() { ::close(descriptor_); }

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
  void sync() const { checked(::fsync(descriptor_)); }

 private:
  int descriptor_;
};

/// Writes whole pages from the front of `bytes`. Returns how many bytes: none where that is unsupported.
size_t write_direct(const fs::path& path, uint64_t offset, ByteView bytes) {
  thread_local const std::unique_ptr<BounceBuffer> bounce(new BounceBuffer);
  const size_t whole = bytes.size() / page_bytes * page_bytes;
  try {
    const File file(path, O_WRONLY | O_CREAT | O_DIRECT);
    for (size_t done = 0; done < whole; done += sizeof bounce->bytes) {
      const size_t count = std::min(whole - done, sizeof bounce->bytes);
      std::memcpy(bounce->bytes, &bytes[done], count);
      file.write(offset + done, {bounce->bytes, count});
    }
    return whole;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;
    return 0;
  }
}

}  // namespace

void write_at(const fs::path& path, uint64_t offset, ByteView bytes) {
  fs::create_directories(path.parent_path());
  const bool is_direct = offset % page_bytes == 0 && bytes.size() >= least_direct_bytes;
  const size_t done = is_direct ? write_direct(path, offset, bytes) : 0;
  File(path, O_WRONLY | O_CREAT).write(offset + done, bytes.subspan(done));
}

Bytes read_at(const fs::path& path, uint64_t offset, uint64_t count) {
  const File file(path, O_RDONLY);
  if (fs::is_directory(path)) throw std::system_error(make_error_code(std::errc::is_a_directory));
  const uint64_t size = file.size();
  Bytes bytes(std::min(count, size - std::min(size, offset)));
  for (size_t done = 0; done < bytes.size();) {
    const size_t got = file.read_some(offset + done, std::span(bytes).subspan(done));
    if (got == 0) bytes.resize(done);
    done += got;
  }
  return bytes;
}

void sync_path(const fs::path& path) { File(path, O_RDONLY).sync(); }

void replace_file(const fs::path& path, ByteView bytes, mode_t mode) {
  const fs::path folder = fs::absolute(path).parent_path();
  const fs::path draft = fs::path(path).concat(draft_suffix);
  fs::create_directories(folder);
  const File file(draft, O_WRONLY | O_CREAT | O_TRUNC, mode);
  file.write(0, bytes);
  file.sync();
  fs::rename(draft, path);
  sync_path(folder);
}

}  // namespace halo
