#include "exchange/job_queues.hpp"

#include <gmock/gmock.h>

#include <latch>
#include <thread>

namespace halo {
namespace {

JobQueues::Ticket ticket(uint64_t deadline, uint32_t index) { return {deadline, {TaskType::step, index}}; }

std::vector<uint32_t> take_all(JobQueues& queues, size_t thread) {
  std::vector<uint32_t> taken;
  for (; const auto next = queues.take(thread); queues.end_job(true)) taken.push_back(next->task.index);
  queues.resume();
  return taken;
}

TEST(JobQueues, AThreadTakesTheMostUrgentJobOfAllAndAmongEqualsItsOwn) {
  JobQueues queues(3);
  queues.push(ticket(9, 0), 1);
  queues.push(ticket(5, 1), 0);
  queues.push(ticket(5, 2), 1);
  queues.push(ticket(2, 3), 2);
  EXPECT_THAT(take_all(queues, 1), testing::ElementsAre(3, 2, 1, 0));
}

TEST(JobQueues, AThreadHelpsAnotherHomeOnlyWhenItsOwnHasNoJob) {
  JobQueues queues(4, {0, 0, 1, 1});
  queues.push(ticket(9, 0), 0);
  queues.push(ticket(2, 1), 2);
  queues.push(ticket(1, 2), 3);
  EXPECT_THAT(take_all(queues, 1), testing::ElementsAre(0, 2, 1));
}

TEST(JobQueues, ALimitLeavesTheRestForLater) {
  JobQueues queues(1);
  for (uint32_t index = 0; index < 3; ++index) queues.push(ticket(1, index), 0);
  queues.limit(2);
  EXPECT_THAT(take_all(queues, 0), testing::ElementsAre(0, 1));
  EXPECT_FALSE(queues.empty());
  queues.limit(JobQueues::unlimited);
  EXPECT_THAT(take_all(queues, 0), testing::ElementsAre(2));
}

/// The last jobs end only once each thread has one, although all are given to the first.
TEST(JobQueues, IdleThreadsWaitForWhatARunningJobMakesReady) {
  constexpr uint32_t threads = 4, chain = 2000;
  JobQueues queues(threads);
  std::latch all_busy(threads);
  std::vector<std::atomic<int>> runs(chain + threads);
  queues.push(ticket(1, 0), 0);
  {
    std::vector<std::jthread> workers;
    for (size_t thread = 0; thread < threads; ++thread) {
      workers.emplace_back([&, thread] {
        for (; const auto next = queues.take(thread); queues.end_job(true)) {
          const uint32_t index = next->task.index;
          ++runs[index];
          if (index >= chain) all_busy.arrive_and_wait();
          const uint32_t made = index + 1 < chain ? 1 : index + 1 == chain ? threads : 0;
          for (uint32_t job = 1; job <= made; ++job) queues.push(ticket(1, index + job), 0);
        }
      });
    }
  }
  EXPECT_TRUE(std::ranges::all_of(runs, [](int count) { return count == 1; }));
}

}  // namespace
}  // namespace halo
