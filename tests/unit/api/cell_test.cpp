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
