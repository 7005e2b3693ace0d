#include "platform/real/core_rotation.hpp"

#include <gmock/gmock.h>

namespace halo {
namespace {

TEST(CoreRotation, EachThreadGoesToTheNextOfTheCoresThatAreInUse) {
  EXPECT_THAT(rotated({{100, 7}, {200, 2}, {300, 4}}),
              testing::ElementsAre(ThreadOnCore{200, 4}, ThreadOnCore{300, 7}, ThreadOnCore{100, 2}));
  EXPECT_THAT(rotated({{100, 7}}), testing::IsEmpty());
}

TEST(CoreRotation, TurnsGrowWithTheStepsButStayBounded) {
  using namespace std::chrono_literals;
  EXPECT_EQ(turn_for({}), 8ms);
  EXPECT_EQ(turn_for(90ms), 30ms);
  EXPECT_EQ(turn_for(1h), 40ms);
}

}  // namespace
}  // namespace halo
