// Expressions whose operands change what the others read, in a kind whose lists are not in the order of its
// fields.
#include <halo/lanes.hpp>

namespace lanes = halo::lanes;

struct Purse {
  uint8_t uses = 0;
  double coins = 1;
  HALO_PRIVATE(coins, uses)
};

struct Spender {
  bool is_odd = false;
  alignas(8) float store = 1;
  std::array<Purse, 2> purses{};
  halo::Vec3 heading;
  double total = 0;
  HALO_VISIBLE(heading, store)
  HALO_PRIVATE(total, is_odd, purses)
};

// NOLINTBEGIN(misc-redundant-expression): each call has an effect
struct OperandOrders {
  halo::PairSum push;

  void setup(halo::World& world) {
    world.size = {6, 6, 6};
    push = world.pair_sum({.largest_term = 64});
    world.add_term(push, lanes::term<Spender>([](const auto& pair) {
                     auto reach = pair.distance;
                     const auto next = [&] { return reach += 1; };
                     return next() / next();
                   }));
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(200); left > 0; --left)
      plot.add(Spender{.is_odd = left % 2 != 0}, plot.random_position());
  }

  void step(lanes::Agents<Spender> auto& self) const {
    auto& purse = self->purses[1];
    const auto number = [&] { return self->store = self.uniform(); };
    const auto constant = [&] { return number(), 0.5; };
    const auto vector = [&] { return self->heading = self.jitter(1); };
    const auto keep = [&](const auto& value) { self->total = 0.5 * self->total + value; };

    keep(number() - number()), keep(number() / self->store), keep(self->store * constant());
    keep(-number() + 2 * number()), keep(number() > number()), keep(constant() <= self->store);
    keep(lanes::pow(number(), number())), keep(lanes::min(number(), 2 * number()));
    keep(lanes::where(number() < 0.5, number(), self->store));
    keep(self.uniform(self->store, number())), keep(self.normal(number(), self->store));
    keep((vector() - self->heading).x), keep(cross(vector(), vector()).y), keep((number() * vector()).z);
    keep(self.sum(push).number);

    // The body reaches the fields by both names.
    ++purse.uses;
    self.rarely(self->is_odd, [&](halo::Self<Spender> one) {
      one->purses[1].coins = 3;
      purse.coins *= 2;
      if (one->purses[1].coins != 6 || one->purses[1].uses != one.step() + 1)
        throw std::logic_error("the two names stand for different fields");
    });
  }
};
// NOLINTEND(misc-redundant-expression)

HALO_MODEL(OperandOrders, Spender)
