// A second loop, with a thread of its own or with a model of one.
#include <gmock/gmock.h>

#include <future>

#include "platform/real/real_loop.hpp"
#include "platform/real/thread_loop.hpp"
#include "platform/sim/sim_world.hpp"

namespace halo {
namespace {

using namespace std::chrono_literals;

TEST(SideLoop, ChargedTimeDelaysItsOwnTasksAndNotTheMainLoops) {
  sim::SimWorld world(1);
  Loop& main = world.add_client("machine").process().loop();
  ModelledSideLoop side(main);
  const Duration start = main.now();
  Duration of_main{}, of_side{};
  side.post([&] { side.charge(3s); });
  side.post([&] { of_side = main.now() - start; });
  main.after(1s, [&] { of_main = main.now() - start; });
  world.run_for(10s);
  EXPECT_NEAR(seconds_of(of_main), 1, 0.01);
  EXPECT_NEAR(seconds_of(of_side), 3, 0.01);
}

TEST(SideLoop, TheMainLoopGoesOnWhileItsThreadIsBusyAndGetsItsExceptions) {
  RealLoop main;
  ThreadLoop side(main, "side");
  side.after(1ms, [&] {
    const auto has_run = std::make_shared<std::promise<void>>();
    std::future<void> answer = has_run->get_future();
    side.on_main([has_run] { has_run->set_value(); });
    answer.wait();
    throw std::logic_error("from the thread");
  });
  EXPECT_THROW(main.run(), std::logic_error);
}

}  // namespace
}  // namespace halo
