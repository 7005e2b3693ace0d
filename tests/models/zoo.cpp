// Each part of halo/cell.hpp that needs other agents or a grid, alone, with what it does as observables.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Prey {
  cell::Body body;
  cell::Damage damage;
  HALO_VISIBLE(body)
  HALO_PRIVATE(damage)
};

struct Hunter {
  cell::Body body;
  cell::Attachment attachment;
  cell::Motility motility;
  halo::Vec3 travelled;
  HALO_VISIBLE(body, attachment)
  HALO_PRIVATE(motility, travelled)
};

struct Zoo {
  enum class Part : uint8_t { wander, chemotaxis, attachment, attack, eating, contact };
  static constexpr double minutes = 0.1, pitch = 50;

  Part part = Part::wander;
  bool flat = false;
  double bias = 0.5;
  cell::Mechanics mechanics;
  cell::AttachmentModel holding{.rate = 0.5, .range = 24, .lifetime = 4};
  cell::AttackModel attacks{.damage_rate = 3};
  halo::Grid scent;
  halo::Observable squared, drift, attached, gap, damage, volume, meals, momentum;

  void parameters(halo::Parameters& parameters) {
    parameters.add("part", part, {"wander", "chemotaxis", "attachment", "attack", "eating", "contact"},
                   "to try");
    parameters.add("flat", flat, "two dimensions");
    parameters.add("bias", bias, {0, 1}, "of chemotaxis");
    parameters.add("rate", holding.rate, {0, 10}, "of attaching");
    parameters.add("lifetime", holding.lifetime, {1, 1e30}, "of an attachment");
    parameters.add("repair", attacks.repair_rate, {0, 1}, "of damage");
  }

  void setup(halo::World& world) {
    world.size = {40 * pitch, 25 * pitch, flat ? 0 : pitch};
    world.radius = 24;
    world.longest_move = 1;
    world.plot_side = pitch;
    world.message<cell::Hit>();
    cell::declare_eating(world);
    scent =
        world.grid({.name = "scent", .voxels = {160, 1, 1}, .initial = [](halo::Vec3 at) { return at.x; }});
    if (part == Part::contact) {
      mechanics.add<Hunter, Prey>(world, cell::Contact{});
    } else {
      mechanics.add<Hunter, Prey>(world, cell::Spring{});
    }
    for (const auto& [observable, name] : {std::pair{&squared, "squared"},
                                           {&drift, "drift"},
                                           {&attached, "attached"},
                                           {&gap, "gap"},
                                           {&damage, "damage"},
                                           {&volume, "volume"},
                                           {&meals, "meals"},
                                           {&momentum, "momentum"}}) {
      *observable = world.sum(name);
    }
  }

  /// A thousand prey, each with a hunter on its left, and to be eaten one on its right too.
  void populate(halo::Plot& plot) const {
    const halo::Vec3 centre = plot.box().centre(),
                     aside{part == Part::eating || part == Part::contact ? 17.0 : 20.0, 0, 0};
    plot.add(Prey{}, centre);
    plot.add(Hunter{}, centre - aside);
    if (part == Part::eating) plot.add(Hunter{}, centre + aside);
  }

  void step(halo::Self<Prey> self) const {
    self.observe(volume, self->body.volume());
    if (cell::is_eaten<Hunter>(self, self->body)) return;
    attacks.suffer(self, self->damage, minutes);
    self.observe(damage, self->damage.level);
    pull(self);
  }

  void step(halo::Self<Hunter> self) const {
    const auto any = [](const auto&) { return true; };
    if (part == Part::wander || part == Part::chemotaxis) {
      // The hunter stays where it is, so that no wall is in its way.
      const cell::MotilityModel crawling{.speed = 2, .persistence = 3, .bias = bias};
      self->travelled +=
          minutes * (part == Part::wander ? crawling.wander(self, self->motility, minutes)
                                          : crawling.chemotaxis(self, self->motility, minutes, scent));
      self.observe(squared, dot(self->travelled, self->travelled));
      self.observe(drift, self->travelled.x);
    } else if (part == Part::eating) {
      self.observe(meals, cell::EatingModel{.rate = 5}.eat<Prey>(self, self->body, minutes, any));
    } else if (part != Part::contact) {
      const auto held = holding.advance<Prey>(self, self->attachment, minutes, any);
      if (held) self.observe(attached);
      if (held && part == Part::attack) attacks.attack(self, *held, minutes);
    }
    for (const auto prey : self.neighbours<Prey>()) self.observe(gap, prey.distance());
    self.observe(volume, self->body.volume());
    pull(self);
  }

  void pull(auto& self) const {
    const halo::Vec3 velocity = mechanics.velocity(self);
    self.observe(momentum, velocity.x);
    self.move_by(minutes * velocity);
  }
};

HALO_MODEL(Zoo, Prey, Hunter)
