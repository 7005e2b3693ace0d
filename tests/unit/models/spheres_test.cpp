// What must hold inside the agents of `spheres` and `tumour`. tests/system/test_models.py has the figures.
#include <gmock/gmock.h>

#include <bit>
#include <set>

#include "spheres/sphere_box.hpp"
#include "unit/models/shipped.hpp"

namespace halo {
namespace {

static_assert(sizeof(Id) + 3 * sizeof(uint32_t) + sizeof(Sphere) == 256);

TEST(Spheres, WordsStartRandom) {
  Reference reference(load_shipped("spheres", {{"side", "12"}}), 1);
  reference.generate();
  std::set<uint32_t> distinct;
  double ones = 0;
  for (const auto& [id, sphere] : agents_of<Sphere>(reference)) {
    distinct.insert(sphere.words.begin(), sphere.words.end());
    for (const uint32_t word : sphere.words) ones += std::popcount(word);
  }
  constexpr double words = 2000 * 56;
  EXPECT_NEAR(distinct.size(), words, 10);
  EXPECT_NEAR(ones / words, 16, 0.05);
}

TEST(Spheres, AStepRewritesOneWordFromTheNeighbourCount) {
  const ModelPtr model = load_shipped("spheres", {{"side", "6"}});
  Reference reference(model, 1);
  reference.generate();
  for (int step = 0; step < 58; ++step) reference.step();
  const auto before = agents_of<Sphere>(reference);
  reference.step();
  for (const auto& [id, sphere] : agents_of<Sphere>(reference)) {
    const Placed<Sphere>& old = before.at(id);
    const auto within_radius = std::ranges::count_if(before, [&](const auto& other) {
      return length(model->domain.offset(old.position, other.second.position)) < 1;
    });
    Words expected = old.words;
    expected[2] = expected[2] * 2654435761U + static_cast<uint32_t>(within_radius - 1);
    ASSERT_EQ(sphere.words, expected);
  }
}

TEST(Spheres, TheSideIsAMultipleOfSix) {
  const auto load = [] { load_shipped("spheres", {{"side", "20"}}); };
  EXPECT_THAT(load, testing::ThrowsMessage<BadInput>(testing::HasSubstr("multiple of 6")));
}

TEST(Tumour, StartsAsTheCornerOfTheCube) {
  Reference reference(load_shipped("tumour", {{"side", "12"}}), 1);
  reference.generate();
  for (const auto& [id, sphere] : agents_of<Sphere>(reference)) {
    const bool in_corner = Box{{}, {4, 4, 4}}.contains(sphere.position);
    ASSERT_EQ(sphere.diameter, in_corner ? 0.5 : 1);
  }
}

}  // namespace
}  // namespace halo
