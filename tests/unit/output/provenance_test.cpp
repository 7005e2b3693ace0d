#include "output/tables/provenance.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "output/verify.hpp"
#include "unit/output/archived.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

/// Has a condition "alive > threshold" for each threshold.
World world_with(const std::vector<double>& thresholds) {
  World world;
  const Reading alive = world.reading(world.count("alive"), 1);
  for (const double threshold : thresholds) world.when(alive > threshold);
  return world;
}

TEST(Provenance, FindsAConditionThatWasMetByWhatItCompares) {
  const Provenance saved{.step = 9,
                         .conditions = {{"alive >", "100 at lag 1", 4}, {"alive >", "200 at lag 1"}}};
  const auto place_in = [&](const std::vector<double>& thresholds) {
    return saved.globals_in(world_with(thresholds)).at(0).index;
  };
  EXPECT_EQ(place_in({100, 200}), 0);
  EXPECT_EQ(place_in({200, 100}), 1);
  EXPECT_EQ(place_in({50, 200}), 0);
  EXPECT_EQ(place_in({50, 70}), 0);
  EXPECT_EQ(place_in({50, 200, 100}), 2);
  EXPECT_EQ(place_in({100}), 0);
  EXPECT_THROW(place_in({200}), BadInput);
  // Either both thresholds have changed, or one has and so has the order.
  EXPECT_THROW(place_in({300, 100}), BadInput);
  EXPECT_THROW(place_in({200, 50}), BadInput);
}

TEST(Provenance, KeepsEveryBitOfItsNumbers) {
  const Provenance written{.seed = UINT64_MAX,
                           .step = 9,
                           .salt = UINT64_MAX - 1,
                           .digest = "ab",
                           .observed = {{"a", 6, -0.0}, {"a", 7, NAN}, {"a", 8, -INFINITY}, {"b", 8, 0.1}}};
  const Provenance read = Provenance::parse(written.json(), "file");
  EXPECT_EQ(read.json(), written.json());
  EXPECT_EQ(read.salt, written.salt);
  EXPECT_TRUE(std::signbit(read.observed[0].value));
}

TEST(Provenance, RefusesOtherText) {
  for (const std::string& text : {std::string(), std::string("{}"), std::string(100'000, '[')})
    EXPECT_THROW(Provenance::parse(text, "file"), BadInput);
}

}  // namespace
}  // namespace halo
