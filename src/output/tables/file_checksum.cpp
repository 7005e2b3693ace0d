#include "output/tables/file_checksum.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

namespace halo {

void FileChecksum::add(std::string_view bytes) {
  constexpr size_t block_bytes = size_t{1} << 20;
  while (block_.size() + bytes.size() >= block_bytes) {
    const std::string_view rest = bytes.substr(0, block_bytes - block_.size());
    put(sums_, checksum(block_.empty() ? view_of(rest) : view_of(block_.append(rest))));
    block_.clear();
    bytes.remove_prefix(rest.size());
  }
  block_ += bytes;
}

std::string FileChecksum::hex() const {
  Bytes sums = sums_;
  if (!block_.empty()) put(sums, checksum(view_of(block_)));
  return fmt::format("{:016x}", checksum(sums));
}

}  // namespace halo
