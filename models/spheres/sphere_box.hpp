// What `spheres` and the models derived from it share: the agent, the periodic cube and the push.
#pragma once

#include <halo/lanes.hpp>
#include <stdexcept>

namespace lanes = halo::lanes;

using Words = std::array<uint32_t, 56>;

/// 256 bytes, with 16 of id and 12 of position.
struct Sphere {
  float diameter = 1;
  Words words{};
  HALO_VISIBLE(diameter)
  HALO_PRIVATE(words)
};

/// Stretches one draw into all the words with SplitMix64, which is far cheaper than a draw for each.
inline Words random_words(halo::Random& random) {
  Words words;
  uint64_t counter = random.random_bits();
  for (size_t i = 0; i < words.size(); i += 2) {
    uint64_t bits = counter += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    bits ^= bits >> 31;
    words[i] = static_cast<uint32_t>(bits);
    words[i + 1] = static_cast<uint32_t>(bits >> 32);
  }
  return words;
}

/// A tenth of the overlap, directly away from the other, for two agents that touch at `contact`.
auto push_apart(const auto& pair, const auto& contact) {
  using Real = lanes::Plain<decltype(pair.distance)>;
  const auto strength = Real(0.1) * lanes::min(pair.distance - contact, 0) / pair.distance;
  return lanes::where(pair.distance > 0, strength, 0) * pair.offset;
}

/// The parts of a model whose agents are `Kind`: a struct with a diameter and words.
template <class Kind>
struct SphereBox {
  enum Precision { compact, binary64 };
  static constexpr int tile_side = 6;
  static constexpr int agents_per_tile = 250;
  /// No agent that starts at this density is pushed farther in a step; README.md says why.
  static constexpr double longest_push = 0.8;
  static constexpr double daughter_offset = 0.05;

  int side = 120;
  double noise = 0.01;
  Precision precision = compact;
  halo::PairSum push;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {6, 4092}, "the side of the cube, a multiple of 6");
    parameters.add("noise", noise, {0, 0.5}, "the largest random move on each axis");
    parameters.add("precision", precision, {"compact", "double"}, "how positions are held");
  }

  /// The cube, with agents that all touch at distance 1.
  void setup(halo::World& world) {
    setup(world, [](const auto& pair) { return push_apart(pair, 1); });
  }

  /// The cube, with another term for the push.
  void setup(halo::World& world, auto push_term) {
    if (side % tile_side != 0) throw std::invalid_argument("side must be a multiple of 6");
    world.size = {1.0 * side, 1.0 * side, 1.0 * side};
    world.walls = halo::Wall::periodic;
    world.longest_move = longest_push + halo::sqrt(3.0) * noise;
    world.fixed_point_bits = precision == compact ? 20 : 0;
    world.plot_side = tile_side;
    push = world.pair_sum({.largest_term = 0.125, .antisymmetric = true});
    add_term(world, push, push_term);
  }

  /// Adds a term that is computed in float for compact positions, and otherwise in double.
  void add_term(halo::World& world, halo::PairSum sum, auto term) const {
    if (precision == compact) {
      world.add_term(sum, lanes::term<Kind, Kind, float>(term));
    } else {
      world.add_term(sum, lanes::term<Kind, Kind, double>(term));
    }
  }

  void populate(halo::Plot& tile) const {
    for (int i = 0; i < agents_per_tile; ++i) {
      const halo::Vec3 position = tile.random_position();
      tile.add(Kind{.words = random_words(tile)}, position);
    }
  }

  /// Rewrites this step's word, and returns the move that the neighbours and the noise ask for.
  auto jostle(lanes::Agents<Kind> auto& self) const {
    const auto pushed = self.sum(push);
    auto& word = self->words[self.step_for_pacing() % self->words.size()];
    word = word * 2654435761U + lanes::convert<uint32_t>(pushed.count);
    return pushed.vector + self.jitter(noise);
  }

  static void divide(halo::Self<Kind> self) {
    const halo::Vec3 offset = self.jitter(daughter_offset);
    self.give_birth(Kind{.diameter = self->diameter, .words = random_words(self)}, offset);
  }
};
