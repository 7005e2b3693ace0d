// Any summary of loads is either refused, or leads to advice that is a sound layout.
#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"
#include "balance/summary.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  Survey survey{.steps = 8, .steps_left = 10'000};
  try {
    survey.loads = LoadSummary::parse(std::as_bytes(std::span(data, size))).patches;
  } catch (const Corrupt&) {
    return 0;
  }
  World world;
  world.size = {100, 100, 100};
  const Domain domain(world);
  Balancer balancer(std::vector<Capacity>(3, {.memory_bytes = 1 << 30}));
  const Advice advice = balancer.advise(equal_boxes(domain, 3), survey, true);
  if (advice.layout) Layout::parse(advice.layout->serialise());
  return 0;
}
