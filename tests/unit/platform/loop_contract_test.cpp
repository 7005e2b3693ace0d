// One contract for the simulated loop and the real one.
#include <csignal>
#include <latch>
#include <thread>

#include "rigs.hpp"

namespace halo {
namespace {

template <class Base>
struct LoopContract : testing::Test, Base {};
using Loops = testing::Types<SimRig, RealRig>;
TYPED_TEST_SUITE(LoopContract, Loops, );

TYPED_TEST(LoopContract, RunsTasksInOrderAndNeverEarly) {
  Loop& loop = this->loop();
  std::string order;
  const Duration start = loop.now();
  loop.after(20ms, [&] { order += loop.now() - start >= 20ms ? "t" : "early"; });
  for (const char name : {'a', 'b', 'c'}) loop.after({}, [&, name] { order += name; });
  this->run_until([&] { return order.size() >= 4; });
  EXPECT_EQ(std::erase(order, 't'), 1U);
  EXPECT_EQ(order, "abc");
}

TYPED_TEST(LoopContract, FinishesWorkInOrder) {
  std::string worked;
  std::string done;
  for (const char name : {'a', 'b', 'c'}) {
    this->loop().compute([&, name] { worked += name; }, [&, name] { done += name; });
  }
  this->run_until([&] { return done.size() == 3; });
  EXPECT_EQ(worked + done, "abcabc");
}

TEST(RealLoop, RunsWhatATaskPostsBeforeWhatAnotherThreadPostsLater) {
  RealLoop loop;
  std::string order;
  const auto add = [&](char name) {
    loop.post([&, name] {
      if ((order += name).size() == 2) loop.stop();
    });
  };
  loop.post([&] {
    add('a');
    std::thread(add, 'b').join();
  });
  loop.run();
  EXPECT_EQ(order, "ab");
}

TEST(RealLoop, RunReturnsOnlyOnceWorkHasStopped) {
  RealLoop loop;
  bool finished = false;
  loop.background(
      [&] {
        loop.stop();
        std::this_thread::sleep_for(50ms);
        finished = true;
      },
      [] {});
  loop.run();
  EXPECT_TRUE(finished);
}

TEST(RealLoop, AWidenedBackgroundWorksSideBySide) {
  constexpr int threads = 3;
  std::latch all_are_running(threads);
  RealLoop loop;
  loop.widen_background(threads);
  int done = 0;
  for (int task = 0; task < threads; ++task)
    loop.background([&] { all_are_running.arrive_and_wait(); },
                    [&] { ++done == threads ? loop.stop() : void(); });
  loop.run();
  EXPECT_EQ(done, threads);
}

TEST(RealLoop, HandlesEachSignalOnTheLoop) {
  RealRig rig;
  int handled = 0;
  rig.loop().on_signal(SIGUSR1, [&] { ++handled; });
  for (int raised = 1; raised <= 2; ++raised) {
    std::raise(SIGUSR1);
    EXPECT_TRUE(rig.run_until([&] { return handled == raised; }));
  }
}

}  // namespace
}  // namespace halo
