// Finds where an id is in a list, starting from a guess that is nearly right.
//
// Few guesses are wrong, and many of those only by a few places. So the list is scanned outwards
// from the guess, as tags of 16 bits, many at a time. A hash table costs ten times as much to make, and is
// built only once the scans have cost as much.
#pragma once

#include <span>

#include "step/id_table.hpp"
#include "step/simd.hpp"

namespace halo {

class IdFinder {
 public:
  static constexpr uint32_t absent = IdTable::absent;

  explicit IdFinder(const Kernels& kernels) : kernels_(kernels) {}

  /// The next call of `find` has another list.
  void reset() {
    tags_.clear();
    scanned_ = 0;
    tabled_ = 0;
  }

  /// Since the last call, ids may have been added at the end of the list.
  uint32_t find(std::span<const Id> ids, Id id, size_t guess);

 private:
  uint32_t scan(std::span<const Id> ids, Id id, size_t first, size_t end);

  Kernels kernels_;
  Array<uint16_t> tags_;
  size_t scanned_ = 0;  ///< tags
  IdTable table_;
  size_t tabled_ = 0;  ///< how many ids the table has
};

}  // namespace halo
