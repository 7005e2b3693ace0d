// No result depends on a guess, so whole runs cannot tell whether guesses are renewed.
#include "step/link_guesses.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace halo {
namespace {

TEST(GhostPlaces, GuessesFollowTheirGhostsAndLeaveTheRest) {
  for (const Simd simd : {Simd::scalar, Simd::avx2, Simd::avx512}) {
    constexpr uint16_t own = 201, ghosts = 100, newborn = 7;
    std::vector<Id> before;
    for (uint64_t i = 0; i < own + ghosts; ++i) before.push_back({0, i});
    std::vector<Id> after = before;
    std::shuffle(after.begin() + own, after.end(), std::mt19937(1));
    after.insert(after.begin() + own, newborn, Id{0, 1000});

    LinkGuesses links;
    for (uint16_t i = 0; i < own; ++i)
      links.guesses.push_back({i, uint16_t(own + i % ghosts), 0, UINT16_MAX});
    GhostPlaces places(kernels_for(simd));
    places.learn(before, own, links);
    places.learn(after, own + newborn, links);
    places.renew(links.guesses);
    for (uint16_t i = 0; i < own; ++i) {
      EXPECT_EQ(links.guesses[i][0], i);
      EXPECT_EQ(after[links.guesses[i][1]], before[own + i % ghosts]);
      EXPECT_EQ(links.guesses[i][3], UINT16_MAX);
    }
  }
}

}  // namespace
}  // namespace halo
