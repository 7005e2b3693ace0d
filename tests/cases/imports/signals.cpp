// Cells count the orders to grow and to die that they send each other.
#include <halo/halo.hpp>

enum class Order : uint8_t { grow, die };

struct Cell {
  int grown = 0, doomed = 0;
  HALO_PRIVATE(grown, doomed)
};

struct Signal {
  Order order = Order::grow;
  HALO_FIELDS(order)
};

struct Signals {
  void setup(halo::World& world) {
    world.size = {40, 40, 0};
    world.radius = 15;
    world.message<Signal>();
  }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    for (const auto signal : self.messages<Signal>())
      ++(signal->order == Order::grow ? self->grown : self->doomed);
    for (const auto other : self.neighbours<Cell>()) self.send(other, Signal{Order::grow});
  }
};

HALO_MODEL(Signals, Cell)
