// A prodrug spreads from one end of a channel, and decays. At the other end an enzyme turns what little
// arrives into a drug, which stays there.
#include <halo/halo.hpp>

struct Probe {};

struct DistantEnzyme {
  int sub_steps = 0;
  double rate = 20;
  halo::Substance prodrug, enzyme, drug;
  halo::Observable made;

  void parameters(halo::Parameters& p) {
    p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen");
    p.add("rate", rate, {0, 1e6}, "of the enzyme");
  }
  void setup(halo::World& world) {
    world.size = {24, 1, 1};
    prodrug = world.substance({.name = "prodrug",
                               .voxels = {24, 1, 1},
                               .diffusion = 0.1,
                               .decay = 0.1,
                               .sub_steps = sub_steps,
                               .faces = {{halo::Face::x_low, halo::GridWall::fixed, 1e6}}});
    enzyme = world.substance({.name = "enzyme", .voxels = {24, 1, 1}, .initial = [](halo::Vec3 at) {
                                return at.x > 18 ? 1.0 : 0.0;
                              }});
    drug = world.substance({.name = "drug", .voxels = {24, 1, 1}});
    world.reaction(
        {.name = "activation", .reactants = {prodrug, enzyme}, .products = {drug, enzyme}, .rate = rate});
    made = world.sum("made");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 1, .origin = {0.5, 0.5, 0.5}}))
      plot.add(Probe{}, site.position);
  }
  void step(halo::Self<Probe> self) const { self.observe(made, self.concentration(drug)); }
};

HALO_MODEL(DistantEnzyme, Probe)
