// The checksum by which a provenance lists a file, and by which imports are told apart.
#pragma once

#include <string>
#include <string_view>

#include "base/bytes.hpp"

namespace halo {

/// The xxHash of the xxHashes of each MiB. It does not depend on how the bytes are cut into calls.
class FileChecksum {
 public:
  void add(std::string_view bytes);
  std::string hex() const;

 private:
  std::string block_;  ///< less than a MiB
  Bytes sums_;
};

}  // namespace halo
