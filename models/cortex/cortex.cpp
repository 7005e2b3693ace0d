// A piece of cerebral cortex grows from a sheet of progenitors into six layers of branching neurons.
#include "segments.hpp"
#include "signals.hpp"
#include "somata.hpp"

namespace cortex {

struct Cortex {
  /// Measured: a sheet of this area has a million agents after 1,000 steps.
  static constexpr double area_per_million = 242'000;
  static constexpr double area_per_progenitor = 256;
  static constexpr double area_per_pioneer = 1024;
  static constexpr double sheet_height = 4;

  double scale = 1;
  Tissue tissue;

  void parameters(halo::Parameters& parameters) {
    parameters.add("scale", scale, {0.002, 40'000}, "about how many million agents there are at step 1,000");
    tissue.add_to(parameters);
  }

  void setup(halo::World& world) {
    if (tissue.layer_height(layers - 1) > tuft_height) {
      throw std::invalid_argument("the last layer would be above 288: lower first_layer or layer_spacing");
    }
    tissue.side = std::round(halo::sqrt(scale * area_per_million));
    world.size = {tissue.side, tissue.side, thickness};
    world.walls = {halo::Wall::periodic, halo::Wall::periodic, halo::Wall::closed};
    world.radius = radius;
    world.longest_move = longest_move;
    world.fixed_point_bits = tissue.side < 0x1p16 ? 16 : 15;  // a position has 32 bits
    world.populated = {{0, 0, sheet_height}, {tissue.side, tissue.side, tissue.layer_height(0) + 10}};
    world.plot_side = std::max(96.0, world.populated.size().z);  // each plot spans the whole height

    tissue.tuft_cue = tissue.undisturbed_cue(tuft_height);
    tissue.cue = world.grid(tissue.cue_settings());
    tissue.contact = add_contacts(world);
    tissue.cones = world.subpopulation<Segment>([](const auto& segment) { return segment.is_cone; });
    world.message<Uptake>();

    tissue.neurons_born = world.count("neurons_born");
    tissue.neurons_settled = world.count("neurons_settled");
    tissue.signals_released = world.count("signals_released");
    tissue.signals_taken_up = world.count("signals_taken_up");
    tissue.signals_decayed = world.count("signals_decayed");
    tissue.signals_alive = world.count("signals_alive");
  }

  /// The sheet of progenitors, and above it the pioneers: the first neurons, already on their way.
  void populate(halo::Plot& plot) const {
    const double area = tissue.side * tissue.side;
    const uint64_t progenitors = plot.share(std::llround(area / area_per_progenitor));
    for (uint64_t i = 0; i < progenitors; ++i) {
      Vec3 position = plot.random_position();
      position.z = sheet_height;
      plot.add(new_progenitor(plot, position, tissue), position);
    }
    for (auto n = plot.share(std::llround(area / area_per_pioneer)); n > 0; --n) {
      Vec3 position = plot.random_position();
      position.z = tissue.layer_height(0) + plot.uniform(-20, 5);
      plot.add(new_neuron(plot, {1}, tissue), position);
    }
  }

  void step(Self<Soma> self) const { step_soma(self, tissue); }
  void step(Agents<Segment> auto& self) const { step_segment(self, tissue); }
  void step(Agents<Signal> auto& self) const { step_signal(self, tissue); }
};

HALO_MODEL(Cortex, Soma, Segment, Signal)

}  // namespace cortex
