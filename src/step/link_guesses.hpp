// Where an agent's links led in its last step. A rule's `find` tries that place first, and checks it.
//
// A block's own agents keep their places, but its ghosts are gathered afresh. So before the rules run, each
// guess at a ghost is renewed by the tag of that ghost's id. No result depends on any of this.
#pragma once

#include <halo/detail/abi.hpp>
#include <span>

#include "base/array.hpp"
#include "step/simd.hpp"

namespace halo {

/// Of one kind in one block.
struct LinkGuesses {
  Array<detail::Guesses> guesses;  ///< for each agent, once the kind has been seen to follow links
  size_t first_ghost = 0;          ///< in the last step's crowd of this kind
  Array<uint16_t> ghost_tags;      ///< from there on

  size_t memory_bytes() const {
    return guesses.capacity() * sizeof(detail::Guesses) + ghost_tags.capacity() * sizeof(uint16_t);
  }
};

/// Each thread has one.
class GhostPlaces {
 public:
  explicit GhostPlaces(const Kernels& kernels) : kernels_(kernels) {}

  /// `ids` are this step's crowd, with ghosts from `own` on. `links` then describes that crowd.
  void learn(std::span<const Id> ids, size_t own, LinkGuesses& links);
  /// Takes the guesses of at most one batch from the last crowd to this one.
  void renew(std::span<detail::Guesses> guesses) const;

 private:
  Kernels kernels_;
  Array<uint16_t> by_tag_;  ///< where two ghosts' tags collide, one of them
  size_t tag_mask_ = 0;
  size_t first_ = 0, old_first_ = 0;
  std::span<const uint16_t> tags_;
  Array<uint16_t> old_tags_;
};

}  // namespace halo
