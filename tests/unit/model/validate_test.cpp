#include "model/validate.hpp"

#include <gmock/gmock.h>

#include <functional>
#include <limits>

#include "base/error.hpp"

namespace halo {
namespace {

World sound_world() {
  World world;
  world.size = {10, 10, 0};
  world.populated.high = world.size;
  world.plot_side = 4;
  world.kinds = {{.name = "Cell"}, {.name = "Fibre"}};
  world.pair_sum({});
  world.pair_sums[0].terms = {{.self_kind = 0, .other_kind = 1}, {.self_kind = 1, .other_kind = 0}};
  world.count("cells");
  return world;
}

void expect_refusal(const char* words, const std::function<void(World&)>& spoil) {
  World world = sound_world();
  spoil(world);
  EXPECT_THAT([&] { validate_world(world); }, testing::ThrowsMessage<BadInput>(testing::HasSubstr(words)));
}

TEST(Validate, AcceptsAFlatWorld) { EXPECT_NO_THROW(validate_world(sound_world())); }

TEST(Validate, NamesWhatIsWrongWithSpace) {
  constexpr double nan = std::numeric_limits<double>::quiet_NaN();
  expect_refusal("must set world.size", [](World& world) { world.size = {}; });
  expect_refusal("world.size.y", [](World& world) { world.size.y = -1; });
  expect_refusal("world.size.x", [](World& world) { world.size.x = nan; });
  expect_refusal("2^30 radii", [](World& world) { world.radius = 1e-12; });
  expect_refusal("world.radius", [](World& world) { world.radius = 0; });
  expect_refusal("world.longest_move", [](World& world) { world.longest_move = nan; });
  expect_refusal("world.populated", [](World& world) { world.populated.high.x = 11; });
  expect_refusal("world.plot_side", [](World& world) { world.plot_side = 1e-9; });
}

TEST(Validate, RefusesLengthsWhoseVolumesCannotBeComputed) {
  expect_refusal("world.radius", [](World& world) { world.radius = 1e300; });
  expect_refusal("world.size.y", [](World& world) { world.size.y = 1e-120; });
}

TEST(Validate, FixedPointMustHoldTheFarWallAndThePeriod) {
  expect_refusal("does not fit 32 bits", [](World& world) {
    world.size.x = 16;
    world.fixed_point_bits = 28;
  });
  expect_refusal("multiple of 0.25", [](World& world) {
    world.size.x = 10.1;
    world.walls = Wall::periodic;
    world.fixed_point_bits = 2;
  });
}

TEST(Validate, NamesWhatIsWrongWithPairSums) {
  expect_refusal("largest_term", [](World& world) { world.pair_sum({.largest_term = 0}); });
  expect_refusal("exact only if", [](World& world) {
    world.pair_sum({.largest_term = 0x1p30 + 1});
    world.pair_sums[1].terms = {{.gives_integers = true}};
  });
  expect_refusal("8 pair sums", [](World& world) { world.pair_sums.resize(9, world.pair_sums[0]); });
  expect_refusal("HALO_MODEL",
                 [](World& world) { world.pair_sums[0].terms[0].other_kind = detail::unlisted; });
  expect_refusal("within world.radius", [](World& world) { world.pair_sums[0].terms[0].range = 1.5; });
  expect_refusal("two terms for Cell and Fibre",
                 [](World& world) { world.pair_sums[0].antisymmetric = true; });
}

struct Ball {
  float radius = 0;
  HALO_VISIBLE(radius)
};

TEST(Validate, RefusesATermThatCouldMeanEitherOfTwoLaterExtents) {
  detail::index_of<Ball> = 0;
  expect_refusal("Cell has several extents", [](World& world) {
    world.extents.resize(world.kinds.size());
    world.pair_sums[0].terms = {{.in_contact = true}};
    world.extent<Ball>([](const auto& ball) { return ball.radius; });
    EXPECT_NO_THROW(validate_world(world));
    world.extent<Ball>([](const auto& ball) { return 2 * ball.radius; });
  });
}

TEST(Validate, NamesWhatIsWrongWithObservables) {
  expect_refusal("'cells' is used twice", [](World& world) { world.sum("cells"); });
  expect_refusal("not UTF-8", [](World& world) { world.sum("volume in \xb5m"); });
  for (const char* name : {"\xed\xa0\xbe\xed\xb6\xa0", "\xc0\x80", "\xf4\x90\x80\x80", "cut \xe2\x82"})
    expect_refusal("not UTF-8", [&](World& world) { world.sum(name); });
  expect_refusal("is used twice", [](World& world) { world.sum("🦠"), world.sum("🦠"); });
  expect_refusal("'µm³' is used twice", [](World& world) { world.sum("µm³"), world.sum("µm³"); });
  expect_refusal("needs a name", [](World& world) { world.sum(""); });
  expect_refusal("'ages' must have 1 to", [](World& world) { world.histogram("ages", 0, 1, 0); });
  expect_refusal("'ages' must run from", [](World& world) { world.histogram("ages", 1, 1, 4); });
}

}  // namespace
}  // namespace halo
