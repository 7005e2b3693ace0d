// Times the stepper on one plug-in in CPU time, so that several builds can share one core and its noise.
//   plugin_timer MODEL.so SIMD STEPS [KEY=VALUE...]      SIMD is 0 for scalar, 1 for AVX2, 2 for AVX-512
// Link it as exchange_test is linked. It cannot run a model that has readings or conditions.
#include <cstdio>
#include <ctime>

#include "agents/digest.hpp"
#include "balance/first_layout.hpp"
#include "base/allocator.hpp"
#include "exchange/stepper.hpp"
#include "model/load.hpp"
#include "platform/sim/world.hpp"

using namespace halo;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

int main(int count, char** arguments) {
  Settings settings;
  for (const std::string pair : std::span(arguments + 4, count - 4)) {
    settings[pair.substr(0, pair.find('='))] = pair.substr(pair.find('=') + 1);
  }
  use_huge_pages();
  const ModelPtr model = load_model(std::filesystem::path(arguments[1]), settings);
  const uint64_t steps = std::stoul(arguments[3]);
  double updates = 0;
  Digest digest;
  const Stepper::Hooks hooks{
      .stepped = [&](const StepReport& report) { updates += report.step != 0 ? report.agents : 0; },
      .captured =
          [&](uint64_t, Bytes parcel, std::function<void()> freed) {
            digest += digest_of(model->world, unpack(model->world, parcel));
            freed();
          },
      .capture_ended = [](uint64_t) {},
      .failed = [](const Stepper::Failure&) { std::puts("failed"); }};

  sim::World world(1);
  sim::Process& process = world.add_machine("0").process();
  Stepper& stepper = process.emplace<Stepper>(
      process.loop(), std::make_shared<Workers>(1), model,
      std::make_shared<Layout>(equal_boxes(model->domain, 1)),
      StepperSettings{.seed = 1, .simd = static_cast<Simd>(std::stoi(arguments[2]))}, hooks);
  stepper.generate();
  world.run_for(std::chrono::hours(1));
  const double began = cpu_seconds();
  stepper.follow({.through_step = steps, .captures = {steps}});
  stepper.start(0);
  world.run_for(std::chrono::hours(100));
  std::printf("%.2f %.8s\n", 1e9 * (cpu_seconds() - began) / updates, digest.hex().c_str());
}
