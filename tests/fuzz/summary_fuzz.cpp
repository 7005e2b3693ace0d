// Any summary of loads is either refused, or leads to advice that is a sound layout.
#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  Survey survey{.step = 10, .steps_left = 10'000, .loads{3}};
  try {
    survey.loads[1] = LoadSummary::parse(std::as_bytes(std::span(data, size)));
  } catch (const Corrupt&) {
    return 0;
  }
  World world;
  world.size = {100, 100, 100};
  const Domain domain(world);
  Balancer balancer(domain, std::vector<Capacity>(3, {.memory_bytes = 1 << 30}));
  const Advice advice = balancer.advise(equal_boxes(domain, 3), survey);
  if (advice.layout) Layout::parse(advice.layout->serialise());
  return 0;
}
