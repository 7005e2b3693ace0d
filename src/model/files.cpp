#include "model/files.hpp"

#include <fmt/format.h>

#include <fstream>
#include <system_error>

namespace halo {

Bytes read_file(const std::filesystem::path& path) {
  std::error_code error;
  const size_t size = std::filesystem::file_size(path, error);
  if (!error) {
    Bytes bytes;
    std::ifstream in(path, std::ios::binary);
    if (in.read(reinterpret_cast<char*>(bytes.extend(size)), static_cast<std::streamsize>(size)))
      return bytes;
    error.assign(errno, std::generic_category());
  }
  throw BadInput(fmt::format("cannot read {}: {}", path.string(), error.message()));
}

void write_file(const std::filesystem::path& path, ByteView bytes) {
  std::ofstream out(path, std::ios::binary);
  out << text_of(bytes);
  out.close();
  if (!out) throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

std::filesystem::path absolute_without_dots(const std::filesystem::path& path) {
  std::filesystem::path plain;
  for (const std::filesystem::path& part : std::filesystem::absolute(path)) {
    if (part != ".") plain /= part;
  }
  return plain;
}

}  // namespace halo
