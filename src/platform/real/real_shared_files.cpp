#include "platform/real/real_shared_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/descriptor.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

constexpr size_t most_shared_file_threads = 16;

/// A regular file that stays the same one, whatever becomes of its name. Pinning opens no device or pipe.
class PinnedFile {
 public:
  PinnedFile(const std::string& path, int flags) : file_(open(path.c_str(), O_PATH | O_CLOEXEC | flags)) {
    if (!file_.is_open() || fstat(file_.number(), &status_) != 0)
      throw std::system_error(errno, std::generic_category());
    require(path.starts_with('/') && path.find('\0') == std::string::npos && S_ISREG(status_.st_mode));
  }

  static PinnedFile draft(const std::string& path) {
    require(path.ends_with(SharedFiles::draft_ending));
    PinnedFile file(path, O_NOFOLLOW);
    require(file.status_.st_uid == geteuid() && file.status_.st_nlink == 1);
    return file;
  }

  void require_length(uint64_t bytes) const { require(static_cast<uint64_t>(status_.st_size) == bytes); }
  std::filesystem::path path() const { return fmt::format("/proc/self/fd/{}", file_.number()); }

 private:
  static void require(bool holds) {
    if (!holds) throw std::system_error(make_error_code(std::errc::permission_denied));
  }

  Descriptor file_;
  struct stat status_ {};
};

}  // namespace

RealSharedFiles::RealSharedFiles(RealLoop& loop) : loop_(loop) { threads_.widen(most_shared_file_threads); }

void RealSharedFiles::read(const std::string& path, uint64_t offset, uint64_t count,
                           std::function<void(std::error_code, Bytes)> done) {
  const auto bytes = std::make_shared<Bytes>();
  run([=] { *bytes = read_at(PinnedFile(path, 0).path(), offset, count); },
      [bytes, done = std::move(done)](std::error_code error) { done(error, std::move(*bytes)); });
}

void RealSharedFiles::append(const std::string& draft, uint64_t offset, Bytes bytes, Done done) {
  run(
      [draft, offset, bytes = std::move(bytes)] {
        const PinnedFile file = PinnedFile::draft(draft);
        file.require_length(offset);
        write_at(file.path(), offset, std::array{ByteView(bytes)});
      },
      std::move(done));
}

void RealSharedFiles::work_on(const std::string& draft, std::function<void(const std::string&)> work,
                              std::function<void(std::string)> done) {
  const auto failure = std::make_shared<std::string>();
  run(
      [draft, failure, work = std::move(work)] {
        try {
          work(PinnedFile::draft(draft).path());
        } catch (const std::exception& error) {
          *failure = error.what();
        }
      },
      [failure, done = std::move(done)](std::error_code) { done(*failure); });
}

void RealSharedFiles::sync(const std::string& draft, Done done) {
  run([draft] { sync_path(PinnedFile::draft(draft).path()); }, std::move(done));
}

void RealSharedFiles::run(Loop::Task operation, Done done) {
  threads_.push(
      [&loop = loop_, operation = std::move(operation), done = lifetime_.guard(std::move(done))]() mutable {
        std::error_code error;
        try {
          operation();
        } catch (const std::system_error& failure) {
          error = failure.code();
        }
        loop.post([error, done = std::move(done)]() mutable { done(error); });
      });
}

}  // namespace halo
