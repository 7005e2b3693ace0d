// How the libraries choose a partner. Neighbours and messages come in order of id, so to take the first would
// favour the same agents for life.
#pragma once

#include <optional>

#include "halo/random.hpp"

namespace halo::detail {

/// Each entry wins with the same chance.
template <class Entry>
class Lottery {
 public:
  void enter(Random& random, const Entry& entry) {
    if (++entries_ == 1 || random.pick(entries_) == 0) winner_ = entry;
  }
  const std::optional<Entry>& winner() const { return winner_; }

 private:
  std::optional<Entry> winner_;
  uint64_t entries_ = 0;
};

}  // namespace halo::detail
