// The parts of halo/cell.hpp that concern one cell. tests/system/test_cell_library.py has the others.
#include <gtest/gtest.h>

#include <halo/cell.hpp>

namespace halo::cell {
namespace {

TEST(CellVolume, TheDefaultBodyIsTheGrownOne) {
  EXPECT_FLOAT_EQ(VolumeModel{}.grown().fluid, Body{}.fluid);
  EXPECT_NEAR(VolumeModel{}.grown().radius, Body{}.radius, 1e-4);
  EXPECT_DOUBLE_EQ(Body{}.volume(), 2494);
}

TEST(CellVolume, StepsOfSixMinutesFollowTheEquations) {
  const VolumeModel model;
  Body body = Body{}.scaled(0.5);
  double fluid = body.fluid, nuclear = body.nuclear_solid, cytoplasmic = body.cytoplasmic_solid;
  for (int step = 0; step < 200; ++step) {
    model.advance(body, 6, 2);
    for (int small = 0; small < 600; ++small) {
      fluid += 0.01 * 0.05 * (0.75 * (fluid + nuclear + cytoplasmic) - fluid);
      nuclear += 0.01 * 0.0055 * (270 - nuclear);
      cytoplasmic += 0.01 * 0.0045 * (977 - cytoplasmic);
    }
    ASSERT_NEAR(body.volume() / (fluid + nuclear + cytoplasmic), 1, 0.001) << step;
  }
  EXPECT_NEAR(body.radius, Body{}.scaled(2).radius, 0.05);
}

TEST(CellVolume, AVeryLongStepDoesNotOvershoot) {
  Body body = Body{}.scaled(0.5);
  VolumeModel{}.advance(body, 1e5);
  VolumeModel{}.advance(body, 1e5);
  EXPECT_NEAR(body.volume(), 2494, 0.01);
}

/// The growth rate of the living cells, in an hour, once they have lost their synchrony.
double growth_rate(const CycleModel& model) {
  Random random({1, 2}, 3);
  std::vector<Cycle> cells(3000);
  size_t halfway = 0;
  constexpr int hours = 60, steps = 10 * hours;
  for (int step = 0; step < 2 * steps; ++step) {
    if (step == steps) halfway = cells.size();
    std::erase_if(cells, [&](const Cycle&) { return random.chance(6 * CellLine{}.apoptosis); });
    for (size_t i = 0, count = cells.size(); i < count; ++i) {
      if (model.advance(cells[i], random, 6)) cells.push_back(cells[i]);
    }
    if (step == steps - 1) cells.resize(3000);
  }
  return halo::log(static_cast<double>(cells.size()) / static_cast<double>(halfway)) / hours;
}

TEST(CellCycle, PopulationsGrowAtThePublishedRate) {
  EXPECT_NEAR(growth_rate(CycleModel::live()), 0.04, 0.002);
  EXPECT_NEAR(growth_rate(CycleModel::flow_cytometry()), 0.04, 0.002);
  // These were fitted with phases of random length. With fixed ones the Euler-Lotka equation gives less.
  EXPECT_NEAR(growth_rate(CycleModel::ki67_basic()), 0.0318, 0.002);
  EXPECT_NEAR(growth_rate(CycleModel::ki67_advanced()), 0.0335, 0.002);
}

TEST(CellCycle, AFixedPhaseKeepsItsLengthWhateverTheStep) {
  const CycleModel model{{{.minutes = 100, .fixed = true, .divides = true}}};
  Random random({1, 2}, 3);
  for (const double entry : {1.0, 0.5, 0.0}) {
    Cycle cycle;
    int divisions = 0;
    for (int step = 0; step < 10'000; ++step) divisions += model.advance(cycle, random, 7, entry) ? 1 : 0;
    EXPECT_EQ(divisions, 700 * entry);
  }
}

TEST(CellDeath, AnApoptoticCellShrinksAndIsGoneAfterItsTime) {
  Body body;
  Death death;
  EXPECT_FALSE(DeathModel{}.advance(death, body, 1e6));
  start_apoptosis(death, body);
  start_necrosis(death, body);
  int minutes = 6;
  for (double last = body.volume(); !DeathModel{.smallest_volume = 0}.advance(death, body, 6); minutes += 6) {
    ASSERT_LT(body.volume(), last);
    last = body.volume();
  }
  EXPECT_EQ(minutes, 516);
  EXPECT_TRUE(is_apoptotic(death));
}

TEST(CellDeath, ANecroticCellSwellsToTwiceItsVolumeAndThenDries) {
  Body body;
  Death death;
  start_necrosis(death, body);
  int minutes = 0;
  for (; death.fate == Fate::swelling && minutes < 1000; minutes += 6)
    ASSERT_FALSE(DeathModel{}.advance(death, body, 6));
  EXPECT_NEAR(minutes, 405, 12);  // from the closed form
  EXPECT_NEAR(body.volume(), 2 * 2494, 50);
  for (int step = 0; step < 2400; ++step) ASSERT_FALSE(DeathModel{}.advance(death, body, 6));
  EXPECT_LT(body.volume(), 300);
  EXPECT_TRUE(is_necrotic(death));
}

/// Each step here adds only a few units of a float's last place, or less than one.
TEST(CellClocks, DoNotDriftWithVeryShortSteps) {
  Random random({1, 2}, 3);
  const CycleModel model{{{.minutes = 930, .fixed = true, .divides = true}}};
  for (const double minutes : {2e-5, 1e-4, 4e-4}) {
    Cycle cycle{.elapsed = 900};
    int steps = 0;
    while (steps * minutes < 60 && !model.advance(cycle, random, minutes)) ++steps;
    EXPECT_NEAR(steps * minutes, 30, 0.15);
  }
  for (const double minutes : {0.01, 0.02, 0.1}) {
    Body body;
    Death death{.fate = Fate::burst, .elapsed = 86'400 - 3000};
    int steps = 0;
    while (!DeathModel{.smallest_volume = 0}.advance(death, body, minutes)) ++steps;
    EXPECT_NEAR(steps * minutes, 3000, 15);
  }
}

TEST(Oxygen, ComesFromNoPeriodicWall) {
  World slab{.size = {100, 100, 100}, .walls = {Wall::periodic, Wall::periodic, Wall::closed}};
  Oxygen{}.setup(slab, 1, 1);
  EXPECT_EQ(slab.substances[0].settings.walls,
            (std::array{GridWall::periodic, GridWall::periodic, GridWall::fixed}));
  World sheet{.size = {100, 100, 0}, .walls = slab.walls};
  EXPECT_THROW(Oxygen{}.setup(sheet, 1, 1), std::invalid_argument);
}

/// Calls check(dice, power) with each of 50 seeds. power(low, high) draws 10 to a power between those.
void for_drawn_settings(auto check) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(seed);
    Random dice({seed, 0}, 0);
    check(dice, [&](double low, double high) { return std::pow(10, dice.uniform(low, high)); });
  }
}

TEST(CellCycle, AnyPhaseHasItsMeanLength) {
  for_drawn_settings([](Random& dice, auto power) {
    const double length = power(-1, 5), minutes = length * power(-2, 0), entry = power(-0.5, 0);
    const CycleModel model{{{.minutes = length, .fixed = dice.chance(0.5), .divides = true}}};
    Cycle cycle;
    int steps = 0;
    for (int divisions = 0; divisions < 2500; ++steps)
      divisions += model.advance(cycle, dice, minutes, entry) ? 1 : 0;
    EXPECT_NEAR(steps * minutes * entry / 2500 / length, 1, model.phases[0].fixed ? 1e-3 : 0.08);
  });
}

TEST(CellVolume, AnyRatesGiveTheClosedForm) {
  for_drawn_settings([](Random& dice, auto power) {
    const VolumeModel model{dice.uniform(0, 0.99), power(1, 4),  power(1, 4),
                            power(-4, 1),          power(-4, 0), power(-4, 0)};
    const double time = power(0, 2), dry = 1 - model.fluid_fraction, pace = model.fluid_rate * dry;
    Body body;
    for (int step = 0; step < 1000; ++step) model.advance(body, time / 1000);
    double fluid = Body{}.fluid * std::exp(-pace * time);
    const auto solid = [&](double first, double target, double rate) {
      fluid += model.fluid_fraction / dry *
               (-target * std::expm1(-pace * time) +
                (first - target) * pace / (pace - rate) * (std::exp(-rate * time) - std::exp(-pace * time)));
      return target + (first - target) * std::exp(-rate * time);
    };
    EXPECT_NEAR(body.nuclear_solid / solid(135, model.nuclear_solid, model.nuclear_rate), 1, 1e-3);
    EXPECT_NEAR(body.cytoplasmic_solid / solid(488.5, model.cytoplasmic_solid, model.cytoplasmic_rate), 1,
                1e-3);
    EXPECT_NEAR(body.fluid / fluid, 1, 1e-3);
  });
}

TEST(CellResponses, RiseFromNoneToFull) {
  EXPECT_EQ(ramp(1, 5, 2.5), 1);
  EXPECT_EQ(ramp(4, 5, 2.5), 0.4);
  EXPECT_EQ(ramp(4, 5, 38), 0);
  EXPECT_EQ(hill(0, 15, 4), 0);
  EXPECT_DOUBLE_EQ(hill(30, 15, 4), 16.0 / 17);
}

TEST(Oxygen, ThresholdsMayBeEqualButNotInTheWrongOrder) {
  World world{.size = {100, 100, 100}};
  EXPECT_THROW(Oxygen{.necrosis_starts = 2}.setup(world, 1, 1), std::invalid_argument);
  EXPECT_THROW(Oxygen{.cycle_stops = 40}.setup(world, 1, 1), std::invalid_argument);
  EXPECT_NO_THROW(Oxygen{.necrosis_saturates = 5}.setup(world, 1, 1));
  EXPECT_EQ((std::array{ramp(4, 5, 5), ramp(5, 5, 5), ramp(6, 5, 5)}), (std::array{0.0, 0.0, 1.0}));
}

}  // namespace
}  // namespace halo::cell
