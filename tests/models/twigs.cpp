// Neurons on a lattice that each grow an axon, and perhaps later a dendrite. Either may retract for a while.
#include <halo/neurite.hpp>

using namespace halo::neurite;

struct Body {
  Soma soma;
  HALO_VISIBLE(soma)
};

struct Twig {
  Segment segment;
  Site site;
  Cone cone;
  Pruning pruning{};
  HALO_VISIBLE(segment, site) HALO_PRIVATE(cone, pruning)
};

struct Twigs {
  double spacing = 400, height = 400, first_radius = 1, first_move = 1;
  bool absorbing = false, dendrites_retract = false;
  float diameter = 7.5, retraction = 0.5;
  uint64_t dendrites_at = 100000, retract_from = 0, retract_until = 0;
  Growth growth;
  Synaptogenesis wiring;
  Mechanics<Body, Twig> mechanics;
  halo::Observable tips, paths, lengths, synapses, taken_axons, waiting, piercing, radius, longest_move;

  void parameters(halo::Parameters& add) {
    add.add("spacing", spacing, {1, 1000}, "of the 6 by 6 cell bodies");
    add.add("height", height, {0, 1000}, "of the world");
    add.add("absorbing", absorbing, "the walls");
    add.add("first_radius", first_radius, {1, 100}, "before the library's setup");
    add.add("first_move", first_move, {1, 100}, "likewise");
    add.add("diameter", diameter, {1, 100}, "of a cell body");
    add.add("dendrites_at", dendrites_at, {0, 1e6}, "a step");
    add.add("dendrites_retract", dendrites_retract, "or else axons do");
    add.add("retraction", retraction, {0, 10}, "its speed");
    add.add("retract_from", retract_from, {0, 1e6}, "a step");
    add.add("retract_until", retract_until, {0, 1e6}, "a step");
    add.add("speed", growth.speed, {-1, 10}, "");
    add.add("segment_length", growth.segment_length, {0, 10}, "");
    add.add("waver", growth.waver, {0, 10}, "");
    add.add("reach", growth.reach, {0, 1000}, "");
    add.add("forking", growth.forking, {0, 1}, "");
    add.add("chance", wiring.chance, {0, 1}, "");
    add.add("largest_soma", mechanics.largest_soma, {1, 100}, "");
    add.add("tip_diameter", mechanics.tip_diameter, {0, 10}, "");
    add.add("thickest_segment", mechanics.thickest_segment, {0, 10}, "");
    add.add("link_stiffness", mechanics.link_stiffness, {-1, 100}, "");
    add.add("contact_stiffness", mechanics.contact_stiffness, {-1, 100}, "");
    add.add("cylinder_length", mechanics.cylinder_length, {0, 10}, "");
  }

  void setup(halo::World& world) {
    world.size = {6 * spacing, 6 * spacing, height};
    if (absorbing) world.walls = halo::Wall::absorbing;
    world.radius = first_radius;
    world.longest_move = first_move;
    world.plot_side = 3 * spacing;
    mechanics.setup(world);
    declare_pruning(world);
    world.message<Offer>();
    tips = world.count("tips"), paths = world.sum("paths"), lengths = world.sum("lengths");
    synapses = world.count("synapses"), taken_axons = world.count("taken_axons");
    waiting = world.count("waiting"), piercing = world.count("piercing");
    radius = world.max("radius"), longest_move = world.max("longest_move");
    first_radius = world.radius, first_move = world.longest_move;
  }

  void populate(halo::Plot& plot) const {
    const halo::Vec3 first{spacing / 2, spacing / 2, height / 2};
    for (const auto site : plot.lattice({.spacing = {spacing, spacing, 2000}, .origin = first}))
      plot.add(Body{{.diameter = diameter}}, site.position);
  }

  void step(halo::Self<Body> self) const {
    tend_neurites(self);
    mechanics.move(self);
    Growth sort = growth;
    if (self.step() == 0) sort.type = Type::axon;
    if (self.step() == 0 || self.step() == dendrites_at) sort.start<Twig>(self, self.random_direction());
    self.observe(radius, first_radius), self.observe(longest_move, first_move);
  }

  void step(halo::lanes::Agents<Twig> auto& self) const {
    tend_segment<Body>(self, [](auto&) {});
    mechanics.move(self, [&](halo::Self<Twig> cone) {
      const bool is_time = cone.step() >= retract_from && cone.step() < retract_until;
      if (is_time && dendrites_retract == (cone->segment.type != Type::axon))
        return retract<Body>(cone, retraction);
      return growth.grow(cone);
    });
    wiring.connect(self, [](halo::Self<Twig> one, Synapse made) { one.give_birth(made); });
    self.rarely(self.each(self.every(20)), [&](halo::Self<Twig> one) { observe(one); });
  }

  void observe(halo::Self<Twig> self) const {
    const Segment& own = self->segment;
    self.observe(lengths, own.length);
    if (!own.daughters[0] || self.has_just_made(own.daughters[0]))
      self.observe(tips), self.observe(paths, own.path);
    for (const auto body : self.neighbours<Body>()) {
      const float apart = length(shortest_offset(-own.shaft, narrow(body.offset()), {}));
      if (body.id() != own.neuron && apart < body->soma.diameter / 2 - 0.5F) self.observe(piercing);
    }
    if (own.type != Type::axon) return;
    if (self->site.used) return self.observe(taken_axons);
    for (const auto other : self.neighbours(wiring.range)) {
      if (other->segment.type != Type::axon && !other->site.used && other->segment.neuron != own.neuron &&
          !own.is_cone && !other->segment.is_cone)
        self.observe(waiting);
    }
  }

  void step(halo::Self<Synapse> self) const {
    if (tend_synapse<Twig>(self, *self)) self.observe(synapses);
  }
};

HALO_MODEL(Twigs, Body, Twig, Synapse)
