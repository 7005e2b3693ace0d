// A tumour grows on oxygen and dies at its core, until immune cells come. In micrometres, minutes and mmHg.
#include <halo/cell.hpp>
using namespace halo::cell;

struct Tumour {
  Body body;
  Death death;
  Cycle cycle;
  Damage damage;
  HALO_VISIBLE(body, death) HALO_PRIVATE(cycle, damage)
};

struct Immune {
  float radius = 8.4F;
  Attachment attachment;
  Motility motility;
  HALO_VISIBLE(radius, attachment) HALO_PRIVATE(motility)
};

struct Spheroid {
  double side = 1200, first_radius = 250, therapy_radius = 400, dt = 0.1;
  int immune_cells = 7500, slow = 0;
  CellLine line;
  Mechanics mechanics;
  MotilityModel crawling{.speed = 2, .persistence = 10};
  Oxygen oxygen;
  halo::Substance scent;
  halo::Observable living, necrotic, radius;
  halo::Trigger therapy;
  halo::Vec3 centre() const { return {side / 2, side / 2, side / 2}; }

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {100, 1e5}, "of the cube, whose walls supply the oxygen");
    parameters.add("first_radius", first_radius, {1, 1e5}, "of the tumour");
    parameters.add("therapy_radius", therapy_radius, {0, 1e5}, "at which immune cells are added");
    parameters.add("immune_cells", immune_cells, {0, 1e9}, "spread over the cube, but for the tumour");
    parameters.add("diffusion", oxygen.diffusion, {1, 1e7}, "of oxygen");
    parameters.add("minutes", dt, {0.001, 0.5}, "the length of a step");
  }

  void setup(halo::World& world) {
    world.units = {.length = "µm", .time = "min", .time_step = dt, .of = {{"oxygen", "mmHg"}}};
    world.size = {side, side, side};
    world.radius = 24;
    world.longest_move = 8;
    world.message<Hit>();
    slow = static_cast<int>(std::round(6 / dt));  // cells grow, and substances settle, every 6 minutes
    mechanics.add<Tumour>(world, Contact{});
    mechanics.add<Immune>(world, Contact{.repulsion = 50, .adhesion = 0});
    mechanics.add<Immune, Tumour>(world, Contact{.repulsion = 22, .adhesion = 0}, Spring{});
    oxygen.setup(world, dt, slow);
    scent = world.substance({.name = "scent",
                             .voxels = static_cast<int>(side / 40),
                             .diffusion = 1000,
                             .decay = 0.016,
                             .time_step = dt,
                             .every = slow,
                             .steady = true});
    living = world.count("living");
    necrotic = world.count("necrotic");
    radius = world.max("radius");
    therapy = world.when(world.reading(radius, slow) >= therapy_radius);
    world.add_agents(therapy, {{}, world.size}, [this](halo::Plot& plot) {
      for (auto left = plot.share(immune_cells); left > 0; --left) {
        const halo::Vec3 at = plot.random_position();
        if (length(at - centre()) > std::max(therapy_radius, first_radius) + 20) plot.add(Immune{}, at);
      }
    });
  }

  void populate(halo::Plot& plot) const {
    fill_ball(plot, centre(), first_radius, 16, [&](halo::Vec3 position) { plot.add(Tumour{}, position); });
  }

  void step(halo::Self<Tumour> self) const {
    const bool alive = is_alive(self->death);
    self.move_by(at_most(dt * mechanics.velocity(self), 5));
    oxygen.breathe(self);
    if (alive) self.produce_towards(scent, 10 * self->body.volume(), 1);
    if (alive || is_necrotic(self->death)) self.observe(alive ? living : necrotic);
    self.observe(radius, length(self.position() - centre()));
    AttackModel{}.suffer(self, self->damage, dt);
    if (!self.every_staggered(slow)) return;
    Cues cues = oxygen.cues(self);
    cues.apoptosis = hill(self->damage.level, 15, 4) / 6;
    if (line.advance(self, slow * dt, cues)) divide(self);
  }

  void step(halo::Self<Immune> self) const {
    if (self.steps_since(therapy) == 1 && !self.neighbours<Tumour>(14).empty()) return self.die();  // inside
    const auto lives = [](auto other) { return is_alive(other->death); };
    const auto prey = AttachmentModel{}.advance<Tumour>(self, self->attachment, dt, lives);
    if (prey) AttackModel{}.attack(self, *prey, dt);
    const halo::Vec3 crawl = prey ? halo::Vec3{} : crawling.chemotaxis(self, self->motility, dt, scent);
    self.move_by(at_most(dt * (crawl + mechanics.velocity(self)), 5));
  }
};

HALO_MODEL(Spheroid, Tumour, Immune)
