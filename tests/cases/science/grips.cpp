// 1,000 holders, each beside one target of its own, which it holds for 60 minutes and finds again in 5.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Target {};
struct Debris {};

struct Holder {
  cell::Attachment first, second;
  std::array<cell::Attachment, 4> others{};
  HALO_VISIBLE(first, second, others)
};

struct Grips {
  enum class Use : uint8_t {
    plain,
    keeps_partner,
    sub_steps,
    two_kinds,
    six_arms,
    two_arms
  } use = Use::plain;
  halo::Observable holding;

  void parameters(halo::Parameters& p) {
    p.add("use", use, {"plain", "keeps_partner", "sub_steps", "two_kinds", "six_arms", "two_arms"},
          "of advance");
  }
  void setup(halo::World& world) {
    world.size = {500, 500, 500};
    world.radius = 18;
    world.plot_side = 500;
    holding = world.count("holding");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 50, .origin = {25, 25, 25}})) {
      plot.add(Holder{}, site.position);
      plot.add(Target{}, site.position + halo::Vec3{10, 0, 0});
    }
  }
  void step(halo::Self<Target>) const {}
  void step(halo::Self<Debris>) const {}
  void step(halo::Self<Holder> self) const {
    const cell::AttachmentModel grip;
    const auto any = [](auto) { return true; };
    if (use == Use::plain) {
      grip.advance<Target>(self, self->first, 1, any);
    } else if (use == Use::keeps_partner) {  // a drug prevents new attachments, but breaks none
      grip.advance<Target>(self, self->first, 1, [&](auto other) {
        return self.step() < 199 || other.id() == self->first.partner;
      });
    } else if (use == Use::sub_steps) {
      for (int n = 0; n < 10; ++n) grip.advance<Target>(self, self->first, 0.1, any);
    } else if (use == Use::two_kinds) {
      grip.advance<Target>(self, self->first, 1, any);
      grip.advance<Debris>(self, self->first, 1, any);
    } else if (use == Use::six_arms) {
      auto& [a, b, c, d] = self->others;
      const std::array arms{&a, &b, &c, &d, &self->first, &self->second};
      for (auto* arm : arms) grip.advance<Debris>(self, *arm, 1, any);
      for (auto* arm : arms) grip.advance<Target>(self, *arm, 1, any);
    } else {
      for (auto* arm : {&self->first, &self->second}) grip.advance<Debris>(self, *arm, 1, any);
      for (auto* arm : {&self->first, &self->second}) grip.advance<Target>(self, *arm, 1, any);
    }
    if (self->first.partner) self.observe(holding);
  }
};

HALO_MODEL(Grips, Target, Debris, Holder)
