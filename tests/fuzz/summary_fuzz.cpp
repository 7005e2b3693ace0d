// Any summary of loads is either refused, or leads to advice that is a sound layout.
#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"
#include "balance/summary.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  Survey survey{.step = 8, .steps = 8, .steps_left = 10'000, .summaries = std::vector<LoadSummary>(3)};
  try {
    const LoadSummary all = LoadSummary::parse(std::as_bytes(std::span(data, size)));
    for (size_t next = 0; const LoadPatch& patch : all.patches)
      survey.summaries[next++ % 3].patches.push_back(patch);
  } catch (const Corrupt&) {
    return 0;
  }
  World world;
  world.size = {100, 100, 100};
  const Domain domain(world);
  Balancer balancer(std::vector<Capacity>(3, {.memory_bytes = 1 << 30}), {});
  Layout layout = equal_boxes(domain, 3);
  for (; survey.step < 100; survey.step += 48) {
    const Advice advice = balancer.advise(layout, survey);
    if (advice.move) layout = Layout::parse(advice.move->layout.serialise());
    std::rotate(survey.summaries.begin(), survey.summaries.begin() + 1, survey.summaries.end());
  }
  return 0;
}
