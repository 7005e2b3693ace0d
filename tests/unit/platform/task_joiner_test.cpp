#include "platform/task_joiner.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

class TaskJoining : public testing::Test {
 protected:
  /// The task notes its name when it runs, and the capital when it is answered.
  void add(char name, size_t bytes) {
    joiner.add(
        bytes, [=, this] { story += name; }, [=, this] { story += static_cast<char>(std::toupper(name)); });
  }

  std::string story;
  std::vector<std::pair<Loop::Task, Loop::Task>> handed;
  TaskJoiner joiner{[this](Loop::Task work, Loop::Task done) { handed.emplace_back(work, done); }};
};

TEST_F(TaskJoining, SmallTasksGoTogetherAndLargeOnesAlone) {
  for (const char name : {'a', 'b'}) add(name, 1000);
  add('c', 1 << 20);
  add('d', 1000);
  for (const auto& [work, done] : handed) {
    work();
    done();
  }
  EXPECT_EQ(story, "abABcCdD");
}

TEST_F(TaskJoining, NoTaskJoinsOneThatHasBegunOrWasSkipped) {
  add('a', 1);
  handed.at(0).first();
  add('b', 1);
  handed.at(1).second();
  add('c', 1);
  EXPECT_EQ(handed.size(), 3);
}

}  // namespace
}  // namespace halo
