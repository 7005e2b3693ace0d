// `spheres` with a corner of small cells that multiply tenfold: uneven growth.
#include "../spheres/sphere_box.hpp"

struct Tumour : SphereBox<Sphere> {
  static constexpr float tumour_diameter = 0.5;

  double tumour_side = 0;
  uint64_t grow_steps = 2000;
  double division = 0;
  double longest_move = 0;

  void parameters(halo::Parameters& parameters) {
    SphereBox::parameters(parameters);
    parameters.add("tumour_side", tumour_side, {0, 4092}, "the side of the tumour's cube; 0 for side / 3");
    parameters.add("grow_steps", grow_steps, {4, 1e9}, "the steps in which the tumour grows tenfold");
  }

  void setup(halo::World& world) {
    SphereBox::setup(world, [](const auto& pair) {
      return push_apart(pair, (pair.self.diameter + pair.other.diameter) / 2);
    });
    if (tumour_side > side) throw std::invalid_argument("tumour_side must be at most side");
    if (tumour_side == 0) tumour_side = side / 3.0;
    division = halo::pow(10, 1.0 / static_cast<double>(grow_steps)) - 1;
    longest_move = world.longest_move;
  }

  void populate(halo::Plot& tile) const {
    const halo::Box tumour{{}, {tumour_side, tumour_side, tumour_side}};
    for (int i = 0; i < agents_per_tile; ++i) {
      const halo::Vec3 position = tile.random_position();
      const float diameter = tumour.contains(position) ? tumour_diameter : 1;
      tile.add(Sphere{diameter, random_words(tile)}, position);
    }
  }

  void step(halo::Self<Sphere> self) const {
    self.move_by(at_most(jostle(self), longest_move));
    if (self->diameter == tumour_diameter && self.step() < grow_steps && self.chance(division)) divide(self);
  }
};

HALO_MODEL(Tumour, Sphere)
