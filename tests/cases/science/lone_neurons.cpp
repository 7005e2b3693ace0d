// Neurons that lie far apart, and each grow one neurite. Nothing is in its way.
#include "neurons.hpp"

struct LoneNeurons {
  bool flat = false;
  float soma_diameter = 7.5;
  double crawl = 0;
  neurite::Growth growth;
  neurite::Mechanics<Neuron, Neurite> mechanics;
  halo::Observable tips, tip_paths, cones, segments, moved, forks, longest;

  void parameters(halo::Parameters& p) {
    p.add("flat", flat, "a dish");
    p.add("crawl", crawl, {0, 2}, "of the cell bodies along x, from step 200 on");
    p.add("speed", growth.speed, {0, 10}, "of Growth");
    p.add("segment_length", growth.segment_length, {0, 100}, "of Growth");
    p.add("waver", growth.waver, {0, 10}, "of Growth");
    p.add("reach", growth.reach, {0, 1000}, "of Growth");
    p.add("forking", growth.forking, {0, 1}, "of Growth");
    p.add("soma_diameter", soma_diameter, {0, 100}, "also Mechanics' largest_soma");
    p.add("tip_diameter", mechanics.tip_diameter, {0, 100}, "of Mechanics");
    p.add("thickest_segment", mechanics.thickest_segment, {0, 100}, "of Mechanics");
    p.add("link_stiffness", mechanics.link_stiffness, {0, 100}, "of Mechanics");
    p.add("cylinder_length", mechanics.cylinder_length, {0, 100}, "of Mechanics");
  }
  void setup(halo::World& world) {
    world.size = {10000, 10000, flat ? 0.0 : 1000.0};
    world.plot_side = 10000;
    mechanics.largest_soma = soma_diameter;
    mechanics.setup(world);
    tips = world.count("tips");
    tip_paths = world.sum("tip_paths");
    cones = world.count("cones");
    segments = world.count("segments");
    forks = world.count("forks");
    longest = world.max("longest_link");
    moved = world.sum("somata_moved");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 1000, .origin = {500, 500, 500}}))
      plot.add(Neuron{{.diameter = soma_diameter}}, site.position);
  }
  void step(halo::Self<Neuron> self) const {
    mechanics.move(self, {self.step() >= 200 ? crawl : 0, 0, 0});
    if (self.step() == 0) growth.start<Neurite>(self, self.random_heading());
    const halo::Vec3 at = self.position();
    self.observe(moved, length(halo::Vec3{std::fmod(at.x, 1000) - 500, std::fmod(at.y, 1000) - 500,
                                          flat ? 0 : at.z - 500}));
  }
  void step(halo::Self<Neurite> self) const {
    if (self->segment.is_cone) self.observe(cones);
    const bool is_tip = !self->segment.daughters[0];
    mechanics.move(self, [&] { return growth.grow(self); });
    self.observe(segments);
    neurite::visit_parent<Neuron>(self,
                                  [&](const auto& parent) { self.observe(longest, parent.distance()); });
    if (self->segment.daughters[1]) self.observe(forks);
    if (!is_tip) return;
    self.observe(tips);
    self.observe(tip_paths, self->segment.path);
  }
};

HALO_MODEL(LoneNeurons, Neuron, Neurite)
