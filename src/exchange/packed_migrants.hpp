// The many migrants of a step that moves a cut, compressed as a save would compress them.
//
//   u64 length of the plain chunk, and the compressed one
#pragma once

#include <atomic>

#include "step/rows.hpp"

namespace halo {

/// Serves all of a node's threads. Agents that do not compress are tried less and less often.
class MigrantPacker {
 public:
  explicit MigrantPacker(const Model& model) : model_(model) {}

  /// Moves those of the rows that are worth it into sections of `out`. Returns how many bytes that spares.
  uint64_t pack(uint32_t kind, Bytes& rows, Bytes& out);

 private:
  const Model& model_;
  std::atomic<uint32_t> failures_ = 0, pause_ = 0;
};

/// The rows of migrants in such a section. Throws Corrupt.
Bytes unpack_migrants(const Model& model, uint32_t kind, ByteView section);

}  // namespace halo
