// Fisher's front along a channel. The growth is by reactions, or by one cell in each voxel that relays the
// signal.
#include <halo/halo.hpp>

struct Cell {};

struct Relay {
  bool by_cells = true, varying = false, vessel = false, wall = false;
  double diffusion = 1, rate = 0.2, uptake = 0;
  int length = 2000, width = 1;
  halo::Substance a;
  halo::Observable lit, far;

  void parameters(halo::Parameters& p) {
    p.add("by_cells", by_cells, "or by reactions");
    p.add("varying", varying, "a relative_diffusion of 1");
    p.add("vessel", vessel, "the first voxel is held at 1");
    p.add("wall", wall, "the near wall is held at 1");
    p.add("diffusion", diffusion, {0, 1e6}, "");
    p.add("rate", rate, {0, 10}, "");
    p.add("uptake", uptake, {0, 1e9}, "of one cell in 50");
    p.add("length", length, {1, 1e5}, "");
    p.add("width", width, {1, 100}, "");
  }
  void setup(halo::World& world) {
    world.size = {double(length), double(width), 0};
    halo::SubstanceSettings settings{
        .name = "a", .voxels = {length, width, 1}, .diffusion = diffusion, .sub_steps = 1};
    settings.initial = [](halo::Vec3 at) { return at.x < 5 ? 1.0 : 0.0; };
    if (varying) settings.relative_diffusion = [](halo::Vec3) { return 1.0; };
    if (vessel) settings.fixed = [](halo::Vec3 at) { return at.x < 1 ? std::optional(1.0) : std::nullopt; };
    if (wall) settings.faces = {{halo::Face::x_low, halo::GridWall::fixed, 1}};
    a = world.substance(settings);
    if (!by_cells) {
      world.reaction({.name = "birth", .reactants = {a}, .products = {a, a}, .rate = rate});
      world.reaction({.name = "crowding", .reactants = {a, a}, .products = {a}, .rate = rate});
    }
    lit = world.count("lit");
    far = world.max("far");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = {1, 1, 1}, .origin = {0.5, 0.5, 0}}))
      plot.add(Cell{}, site.position);
  }
  void step(halo::Self<Cell> self) const {
    const double c = self.concentration(a);
    if (by_cells) self.produce(a, std::max(0.0, rate * c * (1 - c)));
    if (uptake > 0 && int(self.position().x) % 50 == 25) self.consume(a, uptake);
    if (c > 0.5 && self.position().y < 1) self.observe(lit);
    if (self.position().x > length - 1) self.observe(far, c);
  }
};

HALO_MODEL(Relay, Cell)
