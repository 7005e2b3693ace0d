#include "output/output_file.hpp"

#include <fmt/format.h>

#include <cstring>
#include <random>
#include <utility>

#include "base/error.hpp"
#include "base/ownership.hpp"

namespace halo {

namespace fs = std::filesystem;

PendingPath::PendingPath(fs::path path) : path_(std::move(path)), temporary_(path_) {
  std::error_code error;
  if (fs::is_directory(path_, error) || !path_.has_filename()) {
    throw BadInput(fmt::format("{} is a folder; name a file", path_.string()));
  }
  const fs::file_status status = fs::symlink_status(path_, error);
  if (!fs::exists(status) || fs::is_regular_file(status)) {
    std::random_device random;
    temporary_.replace_filename(
        fmt::format("{}.{:08x}{:08x}.partial", path_.filename().string().substr(0, 200), random(), random()));
  } else {
    refuse_root_if_foreign(path_);
  }
  fs::create_directories(fs::absolute(path_).parent_path(), error);
  if (error)
    throw BadInput(fmt::format("cannot make the folder for {}: {}", path_.string(), error.message()));
}

PendingPath::~PendingPath() {
  std::error_code ignored;
  if (temporary_ != path_) fs::remove(temporary_, ignored);
}

const fs::path& PendingPath::commit() {
  if (temporary_ != path_) fs::rename(temporary_, path_);
  return temporary_ = path_;
}

OutputFile::OutputFile(const fs::path& path)
    : path_(path), file_(std::fopen(path_.temporary().c_str(), path_.is_direct() ? "wbe" : "wbxe")) {
  if (file_ == nullptr)
    throw BadInput(fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
}

OutputFile::~OutputFile() {
  if (file_ != nullptr) std::fclose(file_);
}

void OutputFile::write(std::string_view bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), file_) != bytes.size()) fail();
}

fs::path OutputFile::commit() {
  if (std::fclose(std::exchange(file_, nullptr)) != 0) fail();
  return path_.commit();
}

void OutputFile::fail() const {
  throw std::system_error(errno, std::generic_category(), "cannot write " + path_.temporary().string());
}

fs::path beside(const fs::path& path, std::string_view tag) {
  return path.parent_path() / fmt::format("{}.{}{}", path.stem().string(), tag, path.extension().string());
}

}  // namespace halo
