// Any summary of loads is either refused, or leads to advice that is a sound layout.
#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"
#include "balance/summary.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  LoadReport load_report{
      .step = 8, .steps = 8, .steps_left = 10'000, .summaries = std::vector<LoadSummary>(3)};
  try {
    const LoadSummary all = LoadSummary::parse(std::as_bytes(std::span(data, size)));
    for (size_t next = 0; const LoadPatch& patch : all.patches)
      load_report.summaries[next++ % 3].patches.push_back(patch);
  } catch (const Corrupt&) {
    return 0;
  }
  World world;
  world.size = {100, 100, 100};
  const Domain domain(world);
  Balancer balancer(std::vector<Capacity>(3, {.memory_bytes = 1 << 30}), {});
  Layout layout = equal_boxes(domain, 3);
  for (; load_report.step < 100; load_report.step += 48) {
    const Advice advice = balancer.advise(layout, load_report);
    if (advice.move) layout = Layout::parse(advice.move->layout.serialise());
    std::rotate(load_report.summaries.begin(), load_report.summaries.begin() + 1,
                load_report.summaries.end());
  }
  return 0;
}
