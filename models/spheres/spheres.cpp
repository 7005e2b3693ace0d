// Soft spheres that push each other apart and jiggle: the stand-in for speed and scale.
#include <halo/halo.hpp>

struct Sphere {
  float diameter = 1;
  std::array<uint32_t, 56> words{};
  HALO_VISIBLE(diameter)
  HALO_PRIVATE(words)
};

struct Spheres {
  enum Precision { compact, binary64 };
  int side = 120;
  double noise = 0.01;
  Precision precision = compact;
  halo::PairSum push;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {6, 4092}, "the side of the cube, a multiple of 6");
    parameters.add("noise", noise, {0, 0.5}, "the largest random move on each axis");
    parameters.add("precision", precision, {"compact", "double"}, "how positions are held");
  }

  template <class Real>
  static constexpr auto repulsion = [](const halo::Pair<Sphere, Sphere, Real>& pair) {
    const Real strength = Real(0.1) * (pair.distance - 1) / pair.distance;
    return (pair.distance > 0 ? strength : 0) * pair.offset;
  };

  void setup(halo::World& world) {
    world.size = {1.0 * side, 1.0 * side, 1.0 * side};
    world.walls = halo::Wall::periodic;
    world.longest_move = 2;
    world.plot_side = 6;
    push = world.pair_sum({.largest_term = 0.125, .antisymmetric = true});
    if (precision == compact) {
      world.fixed_point_bits = 20;
      world.add_term(push, repulsion<float>);
    } else {
      world.add_term(push, repulsion<double>);
    }
  }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 250; ++i) {
      Sphere sphere;
      const uint64_t bits = plot.random_bits();
      for (size_t k = 0; k < sphere.words.size(); ++k) sphere.words[k] = (bits * (2 * k + 1)) >> 32;
      plot.add(sphere, plot.random_position());
    }
  }

  void step(halo::Self<Sphere> self) const {
    const halo::Sum pushed = self.sum(push);
    self.move_by(pushed.vector + self.jitter(noise));
    uint32_t& word = self->words[self.step() % self->words.size()];
    word = word * 2654435761U + pushed.count;
  }
};

HALO_MODEL(Spheres, Sphere)
