#include "platform/real/yielding_executor.hpp"

#include <gtest/gtest.h>

namespace halo {
namespace {

TEST(YieldingExecutor, OtherWorkWaitsForOnlyOneOfItsTasks) {
  asio::io_context context{1};
  std::string order;
  for (const char task : {'1', '2', '3'})
    YieldingExecutor(context).execute([&order, task] { order += task; });
  asio::post(context, [&] { order += 'h'; });
  context.run();
  EXPECT_EQ(order, "1h23");
}

}  // namespace
}  // namespace halo
