// `spheres` in which a few agents jump far, divide or die, and a crowd follows a moving lure: fast agents.
#include "../spheres/sphere_box.hpp"

struct Jumpers : SphereBox<Sphere> {
  static constexpr double jump_rate = 0.01;
  static constexpr double division_rate = 0.001;
  static constexpr double death_rate = 0.001;
  static constexpr uint64_t steps_per_lap = 500;

  double jump = 40;
  double longest_move = 0;
  halo::Observable jumps, lured_jumps;

  void parameters(halo::Parameters& parameters) {
    SphereBox::parameters(parameters);
    parameters.add("jump", jump, {0, 1e4}, "the longest jump; 0 for anywhere in the cube");
  }

  void setup(halo::World& world) {
    SphereBox::setup(world);
    longest_move = jump == 0 ? std::numeric_limits<double>::infinity() : std::max(jump, world.longest_move);
    world.longest_move = longest_move;
    jumps = world.count("jumps");
    lured_jumps = world.count("lured_jumps");
  }

  void step(halo::Self<Sphere> self) const {
    const halo::Vec3 jostled = at_most(jostle(self), longest_move);
    const double fate = self.uniform();
    if (fate < jump_rate) {
      self.observe(jumps);
      self.move_by(self.chance(0.5) ? lured_jump(self) : blind_jump(self));
      return;
    }
    self.move_by(jostled);
    if (fate < jump_rate + division_rate) {
      divide(self);
    } else if (fate < jump_rate + division_rate + death_rate) {
      self.die();
    }
  }

  halo::Vec3 blind_jump(halo::Self<Sphere> self) const {
    return jump == 0 ? self.jitter(side / 2.0) : jump * in_unit_ball(self);
  }

  halo::Vec3 lured_jump(halo::Self<Sphere> self) const {
    self.observe(lured_jumps);
    const double angle =
        2 * halo::pi * static_cast<double>(self.step_for_pacing() % steps_per_lap) / steps_per_lap;
    const halo::Vec3 lure = side / 4.0 * halo::Vec3{2 + halo::cos(angle), 2 + halo::sin(angle), 2};
    halo::Vec3 way = lure + side / 4.0 * in_unit_ball(self) - self.position();
    for (size_t axis = 0; axis < 3; ++axis) way[axis] -= side * std::round(way[axis] / side);
    return jump == 0 ? way : at_most(way, jump);
  }

  static halo::Vec3 in_unit_ball(halo::Random& random) {
    while (true) {
      const halo::Vec3 point = random.jitter(1);
      if (dot(point, point) < 1) return point;
    }
  }
};

HALO_MODEL(Jumpers, Sphere)
