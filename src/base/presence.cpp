#include "base/presence.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse(const fs::path& path, const std::string& why) {
  throw BadInput(fmt::format("cannot read {}: {}", path.string(), why));
}

/// `error` is that of an attempt to reach the path, which followed links.
void expect_absence(const fs::path& path, int error) {
  if (error != ENOENT && error != ENOTDIR) refuse(path, std::strerror(error));
  struct stat status {};
  fs::path nearest = path;
  for (; lstat(nearest.c_str(), &status) != 0; nearest = nearest.parent_path()) {
    if (!nearest.has_relative_path()) return;
  }
  if (S_ISLNK(status.st_mode) && stat(nearest.c_str(), &status) != 0)
    refuse(nearest, "it is a link that leads nowhere; is a disk not mounted?");
}

/// Returns why it could not, or "".
std::string read_all(int descriptor, Bytes& into) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return std::strerror(errno);
  if (!S_ISREG(status.st_mode)) return "it is not a plain file";
  for (std::array<std::byte, 1 << 14> buffer{};;) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()));
    if (count <= 0) return count < 0 ? std::strerror(errno) : "";
    into.append(ByteView(buffer).first(count));
  }
}

}  // namespace

bool is_there(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0) return true;
  expect_absence(path, errno);
  return false;
}

std::optional<Bytes> read_if_there(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) {
    expect_absence(path, errno);
    return std::nullopt;
  }
  Bytes bytes;
  const std::string failure = read_all(descriptor, bytes);
  close(descriptor);
  if (!failure.empty()) refuse(path, failure);
  return bytes;
}

std::vector<fs::path> paths_in(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator at(folder, error); !error && at != fs::directory_iterator();
       at.increment(error))
    paths.push_back(at->path());
  if (error) expect_absence(folder, error.value());
  std::ranges::sort(paths);
  return paths;
}

}  // namespace halo
