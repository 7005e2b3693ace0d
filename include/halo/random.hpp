// Random numbers that are a function of the seed, the agent, the step and the draw, and of nothing else.
#pragma once

#include <Random123/philox.h>

#include <array>
#include <cstdint>

#include "halo/detail/errors.hpp"
#include "halo/geometry.hpp"
#include "halo/id.hpp"
#include "halo/math.hpp"

namespace halo {
namespace detail {

using RandomWords = std::array<uint32_t, 4>;

/// Philox4x32-10 of `counter`. The low half of `key` is the generator's first key word.
inline RandomWords philox(Id counter, uint64_t key) {
  const r123::Philox4x32::ctr_type in = {
      {static_cast<uint32_t>(counter.high), static_cast<uint32_t>(counter.high >> 32),
       static_cast<uint32_t>(counter.low), static_cast<uint32_t>(counter.low >> 32)}};
  const auto out = r123::Philox4x32()(in, {{static_cast<uint32_t>(key), static_cast<uint32_t>(key >> 32)}});
  return {out[0], out[1], out[2], out[3]};
}

inline Id id_from(RandomWords words) {
  return {uint64_t{words[1]} << 32 | words[0], uint64_t{words[3]} << 32 | words[2]};
}

/// The key of an agent's first four words in the step that makes state `step`; 0 for the first state.
/// The next four have the key plus one, and ids of children have keys from `first_child_key` on.
/// The engine adds the run's salt to `step`, and only that reaches its top 16 bits.
inline uint64_t step_key(uint64_t seed, uint64_t step) {
  return id_from(philox({seed, 0}, 0)).high + (step << 32) + (step >> 48 << 16);
}
inline constexpr uint64_t first_child_key = uint64_t{1} << 31;
/// Added to a step's key for the draws of Plot::share. No owner's own draws get so far.
inline constexpr uint64_t share_key = uint64_t{1} << 30;

/// The id under which a plot of one of world.add_agents acts as a parent. No box has over 2^40 plots.
inline Id id_of_added_plot(uint64_t seed, uint32_t addition, uint64_t plot) {
  if (addition >= (uint32_t{1} << 24) - 1)
    throw_out_of_range("world.add_agents must be called fewer than 2^24 times, or ids would repeat");
  return {seed, plot + ((uint64_t{addition} + 1) << 40)};
}

/// For a trial of a rule, whose results are thrown away. Half of the words become the least or the greatest,
/// so that what is rare happens often.
inline RandomWords loaded_dice(RandomWords words) {
  for (uint32_t& word : words) word = word % 4 == 0 ? 0 : word % 4 == 1 ? UINT32_MAX : word;
  return words;
}

}  // namespace detail

/// The draws of one agent in one step, or of one plot.
class Random {
 public:
  Random(Id owner, uint64_t key) : sole_owner_(owner), owners_(&sole_owner_), key_(key) {}
  /// For one of many owners, of which nothing is read unless it draws. `firsts` may be null, or has
  /// philox(owner, key) of each.
  Random(const Id* owners, size_t index, uint64_t key, const detail::RandomWords* firsts,
         const bool* is_trial = nullptr)
      : owners_(owners), index_(index), key_(key), firsts_(firsts), is_trial_(is_trial) {}
  Random(const Random&) = delete;  // a copy would repeat the draws

  /// 64 random bits.
  uint64_t random_bits() {
    const uint64_t high = word();
    return high << 32 | word();
  }

  /// Uniform, strictly between 0 and 1, in steps of 2^-32.
  double uniform() { return (word() + 0.5) * 0x1p-32; }
  double uniform(double low, double high) { return low + (high - low) * uniform(); }

  /// Uniform within +-`half_width` on each axis.
  Vec3 jitter(double half_width) {
    return {uniform(-half_width, half_width), uniform(-half_width, half_width),
            uniform(-half_width, half_width)};
  }

  /// True with exactly this probability, however small. Words are the digits of a uniform number, and are
  /// drawn until it is known to be below the probability or not. That takes one word, all but once in 2^32.
  bool chance(double probability) {
    while (true) {
      const double scaled = probability * 0x1p32, digit = word();
      if (digit + 1 <= scaled) return true;
      if (!(digit < scaled)) [[likely]]
        return false;
      probability = scaled - digit;
    }
  }

  /// One of 0, 1, ..., count - 1.
  uint64_t pick(uint64_t count) {
    if (count == 0) detail::throw_out_of_range("pick(0) has nothing to pick from");
    __extension__ using Wide = unsigned __int128;
    return static_cast<uint64_t>(Wide{random_bits()} * count >> 64);
  }

  double normal(double mean = 0, double deviation = 1) {
    const Disc disc = in_disc();
    return mean + deviation * disc.u * sqrt(-2 * halo::log(disc.square) / disc.square);
  }

  double exponential(double mean = 1) { return -mean * halo::log(uniform()); }

  /// A vector of length 1, uniform over the sphere.
  Vec3 random_direction() {
    const Disc disc = in_disc();
    const double scale = 2 * sqrt(1 - disc.square);
    return {scale * disc.u, scale * disc.v, 1 - 2 * disc.square};
  }

  /// For the engine.
  bool has_drawn() const { return drawn_ != 0; }

 protected:
  Id next_child_id() {
    // Further keys are those of the next step's draws, and then the count wraps and gives the first ids
    // again.
    if (children_ == detail::first_child_key) [[unlikely]] {
      detail::throw_out_of_range(
          "one call may make at most 2^31 agents, or ids would repeat; spread them over more steps, or "
          "lower world.plot_side");
    }
    return child_id(children_++);
  }
  bool is_child_id(Id id) const {
    for (uint32_t child = 0; child < children_; ++child) {
      if (child_id(child) == id) return true;
    }
    return false;
  }

 private:
  struct Disc {
    double u, v, square;
  };

  Id child_id(uint32_t child) const {
    return detail::id_from(detail::philox(owners_[index_], key_ + detail::first_child_key + child));
  }

  /// Exactly uniform(-1, 1), in fewer operations.
  double signed_uniform() { return static_cast<double>(2 * int64_t{word()} - UINT32_MAX) * 0x1p-32; }

  Disc in_disc() {
    while (true) {
      const double u = signed_uniform();
      const double v = signed_uniform();
      if (u * u + v * v < 1) return {u, v, u * u + v * v};
    }
  }

  // The words move down a place with each draw, which lets the compiler keep them in registers.
  uint32_t word() {
    if (drawn_ % 4 == 0) {
      if (drawn_ == UINT32_MAX - 3) [[unlikely]] {
        detail::throw_out_of_range(
            "one call must draw fewer than 2^32 random numbers, or they would repeat; spread them over more "
            "steps, or lower world.plot_side");
      }
      // Word by word: after one assignment of the whole array, g++ keeps all of an Agent in memory.
      const auto [a, b, c, d] = drawn_ == 0 && firsts_ != nullptr
                                    ? firsts_[index_]
                                    : more_words(owners_[index_], key_ + drawn_ / 4, is_trial_);
      words_ = {a, b, c, d};
    }
    ++drawn_;
    const uint32_t next = words_[0];
    words_ = {words_[1], words_[2], words_[3], 0};
    return next;
  }

  [[gnu::noinline]] static detail::RandomWords more_words(Id owner, uint64_t key, const bool* is_trial) {
    const detail::RandomWords words = detail::philox(owner, key);
    return is_trial != nullptr && *is_trial ? detail::loaded_dice(words) : words;
  }

  Id sole_owner_;
  const Id* owners_;
  size_t index_ = 0;
  uint64_t key_;
  const detail::RandomWords* firsts_ = nullptr;
  const bool* is_trial_ = nullptr;
  detail::RandomWords words_{};
  uint32_t drawn_ = 0;
  uint32_t children_ = 0;
};

}  // namespace halo
