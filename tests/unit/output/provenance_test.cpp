#include "output/tables/provenance.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "output/verify.hpp"
#include "unit/output/archived.hpp"

namespace halo {
namespace {

using testing::HasSubstr;

/// A run that began with an import before there were salts.
class UnsaltedRun : public testing::Test {
 protected:
  UnsaltedRun() {
    run_case(reference, one);
    definition.set_seed(3);
    definition.set_import_hash("some file");
  }

  std::shared_ptr<SavedRun> saved() {
    return std::make_shared<SavedRun>(archived(scratch / "run", one, reference.state(), 5, definition));
  }

  const medley::Case one;
  const ModelPtr model = one.load();
  const ScratchFolder scratch;
  Reference reference{model, 3};
  RunDefinition definition;
};

TEST_F(UnsaltedRun, GoesOnAsItWasAndIsSaltedForAnotherSeed) {
  const auto run = saved();
  EXPECT_EQ(import_state(model, run, run->state(), 3).salt, std::nullopt);
  EXPECT_NE(import_state(model, run, run->state(), 4).salt.value_or(0), 0);
  EXPECT_TRUE(verify_state(*run, run->state(), 1).intact);
}

TEST_F(UnsaltedRun, IsNeitherIntactNorContinuedIfItHasAnIdTwice) {
  const Bytes again = pack(model->world, {.box = model->domain.box(), .kinds = reference.state().kinds});
  reference.load(unpack(model->world, again), one.steps);
  const auto run = saved();
  EXPECT_THAT([&] { import_state(model, run, run->state(), 3); },
              testing::ThrowsMessage<BadInput>(HasSubstr("Run it again from the imported file")));
  EXPECT_THAT(verify_state(*run, run->state(), 1).problems, testing::ElementsAre(HasSubstr("have the id")));
}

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
