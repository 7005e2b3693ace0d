// Kinds and a message made of parts, with padding at every level, and rules that run every few steps.
#include <halo/halo.hpp>

struct Flag {
  bool raised = false;
  double since = -1;
  HALO_VISIBLE(raised)
  HALO_PRIVATE(since)
};

struct Limb {
  uint8_t wear = 0;
  halo::Vec3f tip;
  Flag flag;
  HALO_VISIBLE(flag, tip)
  HALO_PRIVATE(wear)
};

struct Diary {
  uint16_t together = 0, staggered = 0;
  halo::Id parent;
  Flag flag;
  HALO_FIELDS(together, staggered, parent, flag)
};

struct Walker {
  Diary diary;
  std::array<Limb, 2> limbs{};
  int16_t diary_together = -7;  // the name that VTKHDF would give to diary.together
  HALO_VISIBLE(limbs)
  HALO_PRIVATE(diary, diary_together)
};

struct Wave {
  Limb with;
  HALO_FIELDS(with)
};

struct Nested {
  int period = 4;
  halo::Observable together, staggered;

  void parameters(halo::Parameters& parameters) { parameters.add("period", period, {0, 100}, "in steps"); }

  void setup(halo::World& world) {
    world.size = {12, 12, 12};
    world.longest_move = 1;
    world.message<Wave>();
    together = world.count("together");
    staggered = world.count("staggered");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(2000); left > 0; --left) plot.add(Walker{}, plot.random_position());
  }

  void step(halo::Self<Walker> self) const {
    for (const auto other : self.neighbours()) {
      if (other->limbs[1].flag.raised) self->limbs[0].tip += 0.5F * other->limbs[1].tip;
      if (other->limbs[0].flag.raised) self.send(other, Wave{self->limbs[1]});
    }
    for (const auto wave : self.messages<Wave>()) {
      self->diary.flag = wave->with.flag;
      self->limbs[1].wear += wave->with.wear + 1;
    }
    Limb& limb = self->limbs[self.pick(2)];
    limb.flag = {!limb.flag.raised, static_cast<double>(self.step())};
    limb.tip += narrow(self.jitter(1));
    if (self.every(period)) {
      ++self->diary.together;
      self.observe(together);
    }
    if (self.every_staggered(period)) {
      ++self->diary.staggered;
      self.observe(staggered);
    }
    self.move_by(self.jitter(0.3));
  }
};

HALO_MODEL(Nested, Walker)
