// Every struct that this model hands over has rubbish in its padding, as if an earlier call had left it on
// the stack.
#include <cstring>
#include <halo/halo.hpp>

struct Limb {
  uint8_t wear = 0;
  float length = 0;
  HALO_VISIBLE(wear, length)
};

struct Walker {
  uint8_t age = 0;
  std::array<Limb, 2> limbs{};
  HALO_VISIBLE(age, limbs)
};

struct Stone {};

struct Gift {
  uint8_t age = 0;
  Limb limb;
  HALO_FIELDS(age, limb)
};

/// It writes the fields too, whose values are of no interest.
template <class Record>
void soil(Record& record) {
  std::memset(static_cast<void*>(&record), 0x41, sizeof record);
}

template <class Record>
[[gnu::noinline]] Record soiled() {
  Record record;
  soil(record);
  return record;
}

struct Untidy {
  void setup(halo::World& world) {
    world.size = {4, 4, 4};
    world.message<Gift>();
  }

  void populate(halo::Plot& plot) const {
    Stone stone;
    soil(stone);
    for (int count = 0; count < 50; ++count) {
      plot.add(soiled<Walker>(), plot.random_position());
      plot.add(stone, plot.random_position());
    }
  }

  void step(halo::Self<Walker> self) const {
    if (self.step() == 0) self.give_birth(soiled<Walker>());
    if (self.step() == 1) soil(*self);
    for (const auto other : self.neighbours()) self.send(other, soiled<Gift>());
  }
  void step(halo::Self<Stone>) const {}
};

HALO_MODEL(Untidy, Walker, Stone)
