#include "exchange/codec_choice.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

int steps_with_deltas(CodecChoice& choice, int steps, uint64_t percent_of_raw) {
  int count = 0;
  for (int step = 0; step < steps; ++step) {
    const bool delta = choice.use_delta();
    count += delta ? 1 : 0;
    choice.end_step(delta ? DeltaTrial{100, percent_of_raw} : DeltaTrial{});
  }
  return count;
}

TEST(CodecChoice, KeepsToDeltasThatSpareBytesAndSeldomTriesOthers) {
  CodecChoice choice(HaloCodec::automatic);
  EXPECT_EQ(steps_with_deltas(choice, 1000, 85), 1000);
  EXPECT_LT(steps_with_deltas(choice, 1000, 99), 10);
  EXPECT_GT(steps_with_deltas(choice, 1000, 20), 740);
}

TEST(CodecChoice, StepsThatWereUnderWayDoNotLengthenAPause) {
  CodecChoice choice(HaloCodec::automatic);
  for (int step = 0; step < 6; ++step) choice.end_step({100, 100});
  EXPECT_EQ(steps_with_deltas(choice, 10, 20), 10);
}

}  // namespace
}  // namespace halo
