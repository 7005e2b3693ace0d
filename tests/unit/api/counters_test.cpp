// Every counter in the formula for ids and draws is refused before it wraps.
#include <gtest/gtest.h>

#include <halo/random.hpp>

namespace halo {
namespace {

/// Counting up to 2^32 would take minutes in the sanitizers' builds, so the tests set the private counters.
/// An explicit instantiation may name those.
template <int which>
uint32_t Random::*counter_of_random = nullptr;
template <int which, uint32_t Random::*member>
struct CounterAccess {
  static inline const bool is_set = (counter_of_random<which> = member, true);
};
constexpr int of_draws = 0, of_children = 1;
template struct CounterAccess<of_draws, &Random::drawn_>;
template struct CounterAccess<of_children, &Random::children_>;

struct Parent : Random {
  Parent() : Random({1, 2}, detail::step_key(3, 4)) {}
  using Random::next_child_id;
};

TEST(Counters, KeysComeRoundAfterTheLastStepThatARunMayHave) {
  constexpr uint64_t period = uint64_t{1} << 32;
  EXPECT_EQ(detail::step_key(7, 1), detail::step_key(7, period + 1));
  EXPECT_NE(detail::step_key(7, 1), detail::step_key(7, period / 2 + 1));
}

TEST(Counters, NoCallMakesMoreAgentsThanItHasKeysFor) {
  Parent parent;
  parent.*counter_of_random<of_children> = (uint32_t{1} << 31) - 1;
  EXPECT_EQ(parent.next_child_id(), detail::id_from(detail::philox({1, 2}, detail::step_key(3, 5) - 1)));
  EXPECT_THROW(parent.next_child_id(), std::out_of_range);
}

TEST(Counters, NoCallDrawsItsFirstNumbersAgain) {
  Parent parent;
  parent.*counter_of_random<of_draws> = UINT32_MAX - 7;
  for (int draw = 0; draw < 4; ++draw) parent.uniform();
  EXPECT_THROW(parent.uniform(), std::out_of_range);
}

TEST(Counters, NoAdditionTakesTheIdsOfTheFirstState) {
  constexpr uint32_t last = (1 << 24) - 2;
  EXPECT_EQ(detail::id_of_added_plot(9, last, (uint64_t{1} << 40) - 1), (Id{9, UINT64_MAX}));
  EXPECT_THROW(detail::id_of_added_plot(9, last + 1, 0), std::out_of_range);
}

}  // namespace
}  // namespace halo
