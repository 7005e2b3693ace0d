// A substance that starts at 1 in the tissue, and one probe. With `bone`, nothing enters the half beyond x =
// side / 2. Without it, the walls across x are held at 0.
#include <halo/halo.hpp>

struct Probe {};

struct ProbeAtWall {
  double side = 200, x = 0;
  int voxels = 10;
  bool bone = false;
  halo::Substance drug;
  halo::Observable level, slope;

  void parameters(halo::Parameters& p) {
    p.add("side", side, {1, 1e4}, "of the world");
    p.add("voxels", voxels, {1, 1000}, "along x");
    p.add("x", x, {0, 1e5}, "where the probe goes in its first step");
    p.add("bone", bone, "an impermeable half");
  }
  void setup(halo::World& world) {
    world.size = {side, 1, 1};
    world.plot_side = side;
    halo::SubstanceSettings settings{.name = "drug", .voxels = {voxels, 1, 1}, .diffusion = 100};
    settings.initial = [this](halo::Vec3 at) { return bone && at.x > side / 2 ? 0.0 : 1.0; };
    if (bone) settings.relative_diffusion = settings.initial;
    if (!bone) settings.walls = {halo::GridWall::fixed, halo::GridWall::no_flux, halo::GridWall::no_flux};
    drug = world.substance(settings);
    level = world.sum("level");
    slope = world.sum("slope");
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Probe> self) const {
    self.move_to({x, 0.5, 0.5});
    self.observe(level, self.concentration(drug));
    self.observe(slope, self.gradient(drug).x);
  }
};

HALO_MODEL(ProbeAtWall, Probe)
