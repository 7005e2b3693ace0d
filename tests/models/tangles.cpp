// Rules on lanes that are drawn afresh in each step: nested bodies that most groups skip, draws and links
// under them, fields that swap, and visible rows of awkward sizes.
#include <halo/lanes.hpp>

namespace lanes = halo::lanes;

template <size_t shown_bytes>
struct Knot {
  std::array<uint8_t, shown_bytes> shown{};
  std::array<uint32_t, 24> words{};  ///< the last four are first touched after the columns were chosen
  std::array<double, 6> reals{};
  halo::Link<Knot> tie;
  HALO_VISIBLE(shown)
  HALO_PRIVATE(words, reals, tie)
};
using Three = Knot<3>;
using Four = Knot<4>;
using Eighteen = Knot<18>;
using Forty = Knot<40>;

/// The same numbers for all agents. Each body has dice of its own, so that skipping it changes no other.
struct Dice {
  uint64_t state;

  size_t operator()(size_t sides) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % sides;
  }
};

template <class Self>
struct Tangle {
  Self& self;
  std::array<lanes::Each<Self, uint32_t>, 24> locals{};

  auto& word(Dice& dice) {
    const size_t index = dice(self.step() < 70 ? 44 : 48);
    return index < locals.size() ? locals[index] : self->words[index - locals.size()];
  }

  void statements(Dice dice, size_t count, int depth) {
    while (count-- != 0) statement(dice, depth);
  }

  void statement(Dice& dice, int depth) {
    auto &a = word(dice), &b = word(dice), &c = word(dice);
    auto &x = self->reals[dice(6)], &y = self->reals[dice(6)];
    const size_t byte = dice(self->shown.size()), inner_count = dice(12);
    const auto mask = static_cast<uint32_t>(1 << dice(6)) - 1;
    const Dice inner{dice(1 << 30)};
    switch (dice(depth < 3 ? 14 : 11)) {
      case 0:
        return std::swap(a, b);
      case 1:
        x = lanes::where(x < y, 0.5 * y + (a & 255), 0.25 * x);
        return;
      case 2:
        a += b / (c | 1) + lanes::convert<uint32_t>(x);
        return;
      case 3:
        self->shown[byte] += a;
        return;
      case 4:
        a ^= self->shown[byte];
        return;
      case 5:
        x = 99 * self.uniform();
        return;
      case 6:
        return self.rarely((a & 1023) == 1, [](auto& one) { ++one->words[0]; });
      case 11:
      case 12:
        return self.when((a >> 9 & mask) == 0, [&] { statements(inner, inner_count, depth + 1); });
      case 13:
        self.follow(self->tie, [&](const auto& other) {
          statements(inner, inner_count / 3, depth + 1);
          a += other->shown[byte];
          y = other.offset()[byte % 3];
        });
        return;
      default:
        a = a * 2654435761U + (b >> 7 ^ c);
    }
  }
};

struct Tangles {
  int marked_bytes = 0;
  bool is_plain = false;

  void parameters(halo::Parameters& parameters) {
    parameters.add("marked_bytes", marked_bytes, {0, 40},
                   "that kind's rule differs on lanes from step 100 on");
    parameters.add("is_plain", is_plain, "computes with plain numbers");
  }

  void setup(halo::World& world) {
    world.size = {5, 5, 5};
    world.walls = {halo::Wall::periodic, halo::Wall::periodic, halo::Wall::closed};
    world.radius = 2;
    world.fixed_point_bits = 20;
  }

  void populate(halo::Plot& plot) const {
    add<Three>(plot), add<Four>(plot), add<Eighteen>(plot), add<Forty>(plot);
  }

  template <class Kind>
  static void add(halo::Plot& plot) {
    for (auto left = plot.share(150); left > 0; --left) {
      Kind knot;
      for (uint32_t& word : knot.words) word = static_cast<uint32_t>(plot.random_bits());
      plot.add(knot, plot.random_position());
    }
  }

  void tangle(auto& self) const {
    Tangle<std::remove_reference_t<decltype(self)>> tangle{self};
    for (size_t i = 0; i < tangle.locals.size(); ++i)
      tangle.locals[i] = self->words[i % 20] * uint32_t(2 * i + 3);
    tangle.statements({self.seed() << 32 | self.step() << 8 | self->shown.size()}, 30, 0);
    for (const auto& local : tangle.locals) self->words[1] = self->words[1] * 31 + local;
    if (self.step() >= 100 && std::ssize(self->shown) == marked_bytes) self->words[2] = sizeof self->words;
    self.rarely(self.step() == 0, [](auto& one) {
      if (const auto other = one.neighbours(0.6).nearest()) one->tie = other->id();
    });
  }

  void tangle_either_way(auto& self) const {
    is_plain ? self.rarely(true, [&](auto& one) { tangle(one); }) : tangle(self);
  }

  void step(lanes::Agents<Three> auto& self) const { tangle_either_way(self); }
  void step(lanes::Agents<Four> auto& self) const { tangle_either_way(self); }
  void step(lanes::Agents<Eighteen> auto& self) const { tangle_either_way(self); }
  void step(lanes::Agents<Forty> auto& self) const { tangle_either_way(self); }
};

HALO_MODEL(Tangles, Three, Four, Eighteen, Forty)
