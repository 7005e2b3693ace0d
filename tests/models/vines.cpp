// Rules on lanes that use all that lanes can do: links that are made, changed, left unused and broken by
// deaths and by distance, draws and effects under masks, the clock, terms in contact, and a subpopulation.
#include <halo/lanes.hpp>

namespace lanes = halo::lanes;
using halo::Link, halo::Self, halo::Vec3;

struct Leaf;

struct Post {
  uint8_t height = 1;
  int16_t wear = 0;
  HALO_VISIBLE(height)
  HALO_PRIVATE(wear)
};

struct Tissue {
  float sap = 1;
  bool is_ripe = false;
  double store = 0;
  HALO_VISIBLE(sap, is_ripe)
  HALO_PRIVATE(store)
};

struct Leaf {
  Link<Leaf, Post> stem;
  Tissue tissue;
  float size = 0.5;
  uint8_t height = 0;
  int8_t mood = 0;
  halo::Id friend_of;
  std::array<float, 5> diary{};
  std::array<uint16_t, 3> late{};  ///< first touched on lanes long after the columns were chosen
  HALO_VISIBLE(stem, tissue, size, height)
  HALO_PRIVATE(mood, friend_of, diary, late)
};

enum class Mistake : uint8_t {
  none,
  plain_variable,
  plain_flag,
  late_plain_variable,
  by_type,
  rare_by_type,
  rare_draw_by_type,
  term_by_type,
  throws,
  long_link,
  two_draws,
  two_draws_in_a_helper,
  two_draws_by_index,
  rare_change_in_a_helper,
  loop_until_skipped,
  loop_until_entered
};

struct Vines {
  int leaves = 1500, bits = 16;
  Mistake mistake = Mistake::none;
  halo::PairSum crowding;
  halo::Grid scent;
  halo::Subpopulation<Leaf> ripe;
  halo::Observable broken, followed, stored;
  halo::Reading last_followed;

  void parameters(halo::Parameters& parameters) {
    parameters.add("leaves", leaves, {1, 1e7}, "at first");
    parameters.add("bits", bits, {0, 26}, "of fixed point");
    parameters.add(
        "mistake", mistake,
        {"none", "plain_variable", "plain_flag", "late_plain_variable", "by_type", "rare_by_type",
         "rare_draw_by_type", "term_by_type", "throws", "long_link", "two_draws", "two_draws_in_a_helper",
         "two_draws_by_index", "rare_change_in_a_helper", "loop_until_skipped", "loop_until_entered"},
        "that the rule makes");
  }

  void setup(halo::World& world) {
    world.size = {40, 12, 3};
    world.walls = {halo::Wall::periodic, halo::Wall::closed, halo::Wall::periodic};
    world.radius = 2;
    world.longest_move = 1.5;
    world.fixed_point_bits = bits;
    world.longest_link<Leaf>(1.75);
    world.extent<Leaf>([](const auto& leaf) { return leaf.size; });
    crowding = world.pair_sum({.largest_term = 64});
    world.add_term(
        crowding, lanes::term<Leaf>([by_type = mistake == Mistake::term_by_type](const auto& pair) {
          const auto weight = lanes::where(pair.self.stem == pair.other_id, 2, pair.other.tissue.sap);
          return (by_type ? 0.01 * sizeof weight : 1) * weight * pair.offset;
        }),
        halo::in_contact_within(1.5));
    world.add_term(crowding,
                   lanes::term<Leaf, Post, float>([](const auto& pair) { return pair.other.height % 5; }));
    scent = world.grid({.name = "scent", .voxels = {10, 3, 1}, .diffusion = 0.5, .decay = 0.1});
    ripe = world.subpopulation<Leaf>([](const auto& leaf) { return leaf.tissue.is_ripe; });
    broken = world.count("broken");
    followed = world.count("followed");
    stored = world.sum("stored");
    last_followed = world.reading(followed, 3);
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(leaves); left > 0; --left) plot.add(Leaf{}, plot.random_position());
    for (auto left = plot.share(leaves / 10); left > 0; --left) plot.add(Post{}, plot.random_position());
  }

  void step(lanes::Agents<Post> auto& self) const {
    self->wear += 3;
    self.when(self.chance(0.3), [&] { ++self->height; });
    self.when(self.chance(0.004), [&] { self.die(); });
  }

  void step(lanes::Agents<Leaf> auto& self) const {
    follow_links(self);
    self->diary[self.step() % 5] += 1e-3 * self.read(last_followed) + self.concentration(scent);
    if (self.step() > 66) self.when(self->mood < 0, [&] { self->late[self.step() % 3] += self->height; });
    self.when(self.chance(0.2), [&] {
      self->tissue.store += self.normal(1, self->size);
      self.secrete(scent, self.exponential());
      self.when(self->tissue.store > 3, [&] { self.observe(stored, self->tissue.store); });
    });
    self->tissue.is_ripe = (self->tissue.store > 2) & (self->mood != 3);
    self.when(self->mood == 5, [&] { self->tissue = {}; });
    self->size = lanes::min(self->size + 0.004F, 0.7F);

    self->diary[1] += self.template neighbours<Post>().size() + 0.25 * self.neighbours(ripe, 1).size();
    self.when(self->mood == 7, [&] { self->height += self.neighbours(0.5).empty(); });

    const auto crowd = self.sum(crowding);
    self->mood += lanes::convert<int>(crowd.count);
    self.move_by(at_most(self.gradient(scent) - 0.02 * crowd.vector, 0.05));
    self.when(self.chance(0.02), [&] { self.move_by(self.random_direction()); });
    self.when(self.chance(0.01), [&] { self.die(); });
    self.rarely(self.chance(0.03), [&](Self<Leaf> one) { change_links(one); });
    make_mistake(self);
  }

  void follow_links(lanes::Agents<Leaf> auto& self) const {
    const auto let_go = [&](Self<Leaf> one) { one->friend_of = {}; };
    const auto feed = [&](const auto& stem) {
      self.observe(followed);
      self->height = stem->height + 1;
      self.move_by(0.01 * stem.offset());
      self.when(self->mood > 0, [&] {
        self.follow(
            lanes::link_to<Leaf>(self->friend_of),
            [&](const auto& other) {
              self->tissue.sap += 0.1F * (other->tissue.sap + 0.01F * stem->height - self->tissue.sap);
              self->mood -= (other->stem == stem.id()) + other->tissue.is_ripe;
            },
            let_go);
      });
    };
    const auto has_stem = self.follow(self->stem, feed, [&](Self<Leaf> one) {
      one.observe(broken);
      if (one.chance(0.5)) one->stem = {};
    });
    self.rarely((!has_stem) & self.chance(0.3), [&](Self<Leaf> one) { change_links(one); });
  }

  void change_links(Self<Leaf> self) const {
    if (const auto post = self.neighbours<Post>(1).nearest()) {
      self->stem = post->id();
    } else if (const auto leaf = self.neighbours().nearest()) {
      self->stem = leaf->id();
    }
    if (const auto other = self.neighbours(ripe, 1.5).nearest()) self->friend_of = other->id();
    if (self.chance(0.2)) self->friend_of = self.give_birth(Leaf{.stem = self.id()}, self.jitter(0.5));
  }

  void make_mistake(lanes::Agents<Leaf> auto& self) const {
    float bonus = mistake == Mistake::late_plain_variable && self.step() == 70 ? 1 : 0;
    if (mistake == Mistake::late_plain_variable) self.when(self->mood > 0, [&] { bonus = 0; });
    if (mistake == Mistake::plain_variable) self.when(self->size > 9, [&] { bonus += 1; });
    if (mistake == Mistake::plain_flag) {
      self.when(self->size > 9, [&] { bonus = 1; });
      self.when(self->size < 0, [&] { bonus = 1; });
    }
    self->tissue.store += bonus;

    constexpr int width = sizeof self->size;
    if (mistake == Mistake::by_type) self->diary[0] = width;
    if (mistake == Mistake::rare_by_type) self.when(self.chance(1e-4), [&] { self.observe(stored, width); });
    if (mistake == Mistake::throws)
      self.when(self->tissue.store > 9, [] { throw std::range_error("overripe"); });
    if (mistake == Mistake::long_link) self.follow(self->stem, [](const auto&) {});

    // Each holds so seldom that the sampled check would miss it.
    if (mistake == Mistake::rare_draw_by_type) self->diary[0] += lanes::where(self.chance(1e-7), width, 0);
    if (mistake == Mistake::two_draws) self->mood += self.uniform() < 1e-4 * self.exponential();
    const auto noise = [&] {
      const auto drawn = self.uniform();
      return 2 * drawn;
    };
    // NOLINTNEXTLINE(misc-redundant-expression): each call draws
    if (mistake == Mistake::two_draws_in_a_helper) self->mood += noise() - noise() > 1.97;
    if (mistake == Mistake::two_draws_by_index) self->mood += self.jitter(1)[2] - self.uniform() > 0.98;
    const auto spend = [&] {
      const auto spent = lanes::where(self.chance(1e-7), 1.0, 0.0);
      self->tissue.store -= spent;
      return spent;
    };
    if (mistake == Mistake::rare_change_in_a_helper) self->diary[0] += 2 * self->tissue.store + spend();

    for (bool again = mistake == Mistake::loop_until_skipped; std::exchange(again, false);)
      self.when(self.chance(0.5), [&] { ++self->mood, again = true; });
    bool done = mistake != Mistake::loop_until_entered;
    const auto finish = [&] { done = true; };
    // NOLINTNEXTLINE(bugprone-infinite-loop): `finish` ends it
    while (!done) self.when(self.chance(0.5), finish), ++self->mood;
  }
};

HALO_MODEL(Vines, Post, Leaf)
