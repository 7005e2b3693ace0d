// A vessel in a small piece of tissue, and some courses of a drug.
#include <halo/halo.hpp>

struct Probe {};

struct Doses {
  enum class Course : uint8_t { nested, listed, repeated, one_by_one, short_curve } course = Course::nested;
  int every = 1;
  halo::Substance drug;
  halo::Observable level;

  void parameters(halo::Parameters& p) {
    p.add("course", course, {"nested", "listed", "repeated", "one_by_one", "short_curve"}, "see setup");
    p.add("every", every, {1, 1000}, "of the substance");
  }
  void setup(halo::World& world) {
    world.size = {2, 1, 1};
    const bool by_vessel = course != Course::nested && course != Course::listed;
    halo::SubstanceSettings settings{.name = "drug", .voxels = {2, 1, 1}, .diffusion = 1e-6, .every = every};
    if (by_vessel)
      settings.fixed = [](halo::Vec3 at) { return at.x < 1 ? std::optional(0.0) : std::nullopt; };
    drug = world.substance(settings);
    level = world.sum("level");

    // Five doses, 10 steps apart, in each of six cycles of 70 steps.
    const auto dose = [&](halo::Trigger when) {
      world.change_grid(when, drug, {{}, world.size}, [](double value, halo::Vec3) { return value + 1; });
    };
    if (course == Course::nested) dose(halo::at_step(0).every(10, 5).every(70, 6));
    for (uint64_t cycle = 0; cycle < 6 && course == Course::listed; ++cycle)
      dose(halo::at_step(70 * cycle).every(10, 5));

    // Twenty injections, 30 steps apart, which the body clears.
    const auto cleared = [](uint64_t since, halo::Vec3) { return 10 * halo::exp(-0.2 * double(since)); };
    if (course == Course::repeated) world.hold(halo::at_step(5).every(30, 20), drug, cleared);
    for (uint64_t n = 0; n < 20 && course == Course::one_by_one; ++n)
      world.hold(halo::at_step(5 + 30 * n), drug, cleared);
    if (course == Course::short_curve)
      world.hold(halo::at_step(5), drug, [](uint64_t since, halo::Vec3) { return since < 50 ? 10.0 : 0.0; });
  }
  void populate(halo::Plot& plot) const { plot.add(Probe{}, {1.5, 0.5, 0.5}); }
  void step(halo::Self<Probe> self) const { self.observe(level, self.concentration(drug)); }
};

HALO_MODEL(Doses, Probe)
