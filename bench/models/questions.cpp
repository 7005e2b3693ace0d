// Still agents that each ask one question about their neighbours, so that a step's time is the question's.
#include <halo/halo.hpp>

struct Dot {
  float weight = 0;
  double answer = 0;
  HALO_VISIBLE(weight)
  HALO_PRIVATE(answer)
};

struct Questions {
  enum Question {
    nothing,
    pair_sum,
    two_exp,
    any,
    none,
    count,
    loop,
    rule_exp,
    nearest,
    min,
    sum,
    integer_sum
  };
  Question question = any;
  double radius = 1, range = 1, side = 25;
  halo::PairSum terms;

  void parameters(halo::Parameters& parameters) {
    parameters.add("question", question,
                   {"nothing", "pair_sum", "two_exp", "any", "none", "count", "loop", "rule_exp", "nearest",
                    "min", "sum", "integer_sum"},
                   "what each agent asks");
    parameters.add("radius", radius, {0.1, 10}, "the world's");
    parameters.add("range", range, {0.1, 10}, "the question's");
    parameters.add("side", side, {5, 500}, "of the cube; at 25, some 50 agents are within a range of 1");
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.radius = radius;
    world.plot_side = 16;
    if (question == pair_sum) {
      terms = world.pair_sum({});
      world.add_term(
          terms, [](const halo::Pair<Dot>& pair) { return pair.offset.x; }, range);
    } else if (question == two_exp) {
      terms = world.pair_sum({.largest_term = 4});
      world.add_term(
          terms, [](const halo::Pair<Dot>& pair) { return morse(pair.distance) * pair.offset; }, range);
    }
  }

  static double morse(double distance) { return halo::exp(-distance) - 2 * halo::exp(-3 * distance); }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(200000); left > 0; --left) {
      const halo::Vec3 position = plot.random_position();
      plot.add(Dot{static_cast<float>(plot.uniform())}, position);
    }
  }

  void step(halo::Self<Dot> self) const {
    if (question == nothing) return;
    self->answer = question == pair_sum || question == two_exp ? self.sum(terms).number : ask(self);
  }

  double ask(halo::Self<Dot> self) const {
    const auto near = self.neighbours(range);
    if (question == any) return near.any([](auto other) { return other.offset().x > 0; });
    if (question == none) return near.any([&](auto other) { return other->weight > 1 + self->weight; });
    if (question == count)
      return static_cast<double>(near.count([&](auto other) { return other->weight > self->weight; }));
    if (question == nearest) return weight_of(near.nearest());
    if (question == min) return weight_of(near.min([](auto other) { return other->weight; }));
    if (question == sum) return near.sum([](auto other) { return other->weight * other.offset().x; });
    if (question == integer_sum)
      return static_cast<double>(near.sum([](auto other) { return static_cast<int>(100 * other->weight); }));
    double total = 0;
    if (question == rule_exp) {
      for (const auto other : near) total += morse(other.distance());
    } else {
      for (const auto other : near) total += other->weight * other.offset().x;
    }
    return total;
  }

  static double weight_of(const halo::Found<Dot>& found) { return found ? (*found)->weight : 0; }
};

HALO_MODEL(Questions, Dot)
