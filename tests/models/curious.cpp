// Agents that ask every kind of question about their neighbours, and fold the answers into a hash. Each also
// works the answers out with a plain loop, and throws if they differ. Hopping on a lattice makes many ties.
#include <bit>
#include <halo/halo.hpp>
#include <stdexcept>

struct Asker {
  uint8_t rank = 0;
  double weight = 0;
  uint64_t hash = 0;
  HALO_VISIBLE(rank, weight)
  HALO_PRIVATE(hash)
};

struct Stone {
  int32_t size = 0;
  HALO_VISIBLE(size)
};

using Other = halo::Neighbour<Asker>;

void fold(uint64_t& hash, uint64_t word) { hash = (std::rotl(hash, 23) ^ word) * 0x9e3779b97f4a7c15 + 1; }
void fold(uint64_t& hash, double value) { fold(hash, std::bit_cast<uint64_t>(value)); }

void require(bool holds, const char* question) {
  if (!holds) throw std::logic_error(std::string(question) + " differs from a plain loop");
}

struct Curious {
  double density = 6;
  halo::PairSum waves;

  void parameters(halo::Parameters& parameters) {
    parameters.add("density", density, {0.01, 100}, "of the askers");
  }

  void setup(halo::World& world) {
    world.size = {9, 8, 7};
    world.walls = {halo::Wall::periodic, halo::Wall::closed, halo::Wall::periodic};
    world.radius = 1.25;
    world.longest_move = 0.5;
    world.fixed_point_bits = 2;
    world.plot_side = 3;
    waves = world.pair_sum({.largest_term = 8});
    world.add_term(waves, [](const halo::Pair<Asker>& pair) {
      return halo::Vec3{halo::exp(-pair.distance) * halo::sin(40 * pair.offset.x),
                        halo::atan2(pair.offset.y, 1 + pair.self.rank),
                        halo::pow(1 + pair.distance, pair.other.rank / 2.0) + halo::log1p(pair.distance)};
    });
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(std::llround(density * 9 * 8 * 7)); left > 0; --left) {
      const Asker asker{static_cast<uint8_t>(plot.pick(4)), halo::exp(plot.uniform(-90, 10))};
      plot.add(asker, plot.random_position());
    }
    for (int left = 20; left > 0; --left) {
      const Stone stone{static_cast<int32_t>(plot.random_bits())};
      plot.add(stone, plot.random_position());
    }
  }

  /// These need no order.
  static void ask_plainly(halo::Self<Asker> self, double range) {
    const auto near = self.neighbours(range);
    const auto outranks = [&](Other other) { return other->rank > self->rank; };
    const bool any = near.any(outranks);
    const size_t count = near.count(outranks), size = near.size();
    const auto nearest = near.nearest(), nearest_above = near.nearest(outranks);
    const auto lowest = near.min([](Other other) { return other->rank; });
    const auto rightmost = near.max([](Other other) { return other.offset().x; }, outranks);
    const int64_t sizes = self.neighbours<Stone>().sum([](auto stone) { return stone->size; });
    const halo::Vec3 pull = near.sum([](Other other) { return other->weight * other.offset(); });
    for (const double number : {pull.x, pull.y, pull.z, near.sum([](Other other) { return other->weight; })})
      fold(self->hash, number);
    for (const auto& found : {nearest, nearest_above, lowest, rightmost})
      fold(self->hash, found ? found->id().low : 0);
    if (nearest) fold(self->hash, nearest->distance());
    fold(self->hash, any + 2 * count + 1000 * size + static_cast<uint64_t>(sizes));
    if (self.chance(0.7)) return;

    const auto first_least = [&](auto key, bool only_above) {
      std::optional<Other> best;
      for (const Other other : near) {
        if ((!only_above || outranks(other)) && (!best || key(other) < key(*best))) best = other;
      }
      return best ? best->id() : halo::Id{};
    };
    const auto id_of = [](const halo::Found<Asker>& found) { return found ? found->id() : halo::Id{}; };
    const auto squared = [](Other other) { return dot(other.offset(), other.offset()); };
    size_t above = 0, all = 0;
    for (const Other other : near) above += outranks(other), ++all;
    require(count == above && any == (above != 0) && size == all, "count");
    require(
        id_of(nearest) == first_least(squared, false) && id_of(nearest_above) == first_least(squared, true),
        "nearest");
    require(id_of(lowest) == first_least([](Other other) { return other->rank; }, false), "min");
    require(id_of(rightmost) == first_least([](Other other) { return -other.offset().x; }, true), "max");
  }

  /// In each of these the order shows.
  static void ask_with_side_effects(halo::Self<Asker> self) {
    fold(self->hash,
         uint64_t{self.neighbours().any([&](Other other) { return self.chance(0.01 * other->rank); })});
    halo::Id first;
    self.neighbours().any([&](Other other) { return other->rank == 3 && (first = other.id()); });
    double running = 0;
    self.neighbours(1).count([&](Other other) { return (running = 0.9 * running + other->weight) > 1; });
    const auto drawn = self.neighbours(0.9).max([&](Other) { return self.uniform(); });
    fold(self->hash, self.neighbours(0.8).sum([&](Other other) { return other->weight * self.uniform(); }));
    try {
      fold(self->hash, uint64_t{self.neighbours(0.7).any([](Other other) {
             return other->rank == 0 ? throw other.id() : other->rank == 1;
           })});
    } catch (const halo::Id& id) {
      fold(self->hash, id.low);
    }
    fold(self->hash, first.low + (drawn ? drawn->id().low : 0));
    fold(self->hash, running);
  }

  void step(halo::Self<Asker> self) const {
    ask_plainly(self, self->rank == 0 ? 0.5 : 1.25);
    if (self.step() % 2 == 1) ask_with_side_effects(self);
    const halo::Vec3 wave = self.sum(waves).vector;
    fold(self->hash, wave.x + wave.y + wave.z);
    self->rank = static_cast<uint8_t>(self->hash >> 62);
    self.move_by(self.jitter(0.25));
  }

  void step(halo::Self<Stone> self) const {
    const auto heaviest = self.neighbours<Asker>().max([](Other other) { return other->weight; });
    if (heaviest) self->size ^= static_cast<int32_t>(heaviest->id().low);
  }
};

HALO_MODEL(Curious, Asker, Stone)
