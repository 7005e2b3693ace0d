// Times a node's steps on one thread with no cluster round it, in CPU time, so that two builds can share a core.
//   step_timer MODEL.so STEPS [KEY=VALUE...]
// B sets the agents in a block, and S the instructions (0 scalar, 1 AVX2, 2 AVX-512). OUT names a file for
// the last state, and IN one to start from. The first WARM steps are not timed. Link with the libraries of src/.
#include <cstdio>
#include <ctime>
#include <fstream>

#include "balance/first_layout.hpp"
#include "base/allocator.hpp"
#include "exchange/job_runner.hpp"
#include "exchange/schedule.hpp"
#include "model/load.hpp"
#include "step/first_state.hpp"

using namespace halo;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
size_t setting(const char* name, size_t usual) { return getenv(name) ? std::stoul(getenv(name)) : usual; }

uint64_t fill(const World& world, FirstState& first) {
  uint64_t state = 0, agents = 0;
  if (!getenv("IN")) return first.populate(UINT64_MAX), first.generate_grids(), 0;
  std::ifstream in(getenv("IN"));
  in >> state >> agents;
  first.expect(agents);
  for (size_t size = 0; in >> size && in.get() == ' ';) {
    Bytes parcel(size);
    in.read(reinterpret_cast<char*>(parcel.data()), size);
    first.load(unpack(world, parcel));
  }
  return state;
}

int main(int count, char** arguments) {
  Settings settings;
  for (const std::string pair : std::span(arguments + 3, count - 3))
    settings[pair.substr(0, pair.find('='))] = pair.substr(pair.find('=') + 1);
  use_huge_pages();
  const ModelPtr model = load_model(std::filesystem::path(arguments[1]), settings);
  const auto layout = std::make_shared<const Layout>(equal_boxes(model->domain, 1));
  const auto simd = static_cast<Simd>(setting("S", 2));
  Workers workers(1);
  const StepRules rules(model, 42, 0, 1, setting("B", 0));
  const std::atomic<bool> abandoned = false;
  Solver solver(model, *layout, 0, {workers, kernels_for(simd).simd}, {.header_bytes = sizeof(FrameHeader)});
  FirstState first(rules, workers, layout->region(0), abandoned);
  const uint64_t start = fill(model->world, first), warm = start + setting("WARM", 0);
  const uint64_t end = warm + std::stoul(arguments[2]);
  JobRunner runner(rules, solver, {simd, [] { return 0.0; }});
  Schedule schedule(rules, layout, {});
  const auto blocks = std::move(first).finish(start);
  schedule.start(start, std::make_shared<Transition>(rules, blocks, blocks, layout, layout));

  std::ofstream out(getenv("OUT") ? getenv("OUT") : "/dev/null");
  Digest digest;
  double updates = 0;
  uint64_t agents = 0, bytes = 0;
  const auto go = [&](const Plan& plan) {
    schedule.follow(plan);
    for (schedule.begin_burst(); true;) {
      while (std::optional<StepJob> job = schedule.take()) runner.run(*job, 0), schedule.finish(std::move(*job));
      while (std::optional<StepJob> job = schedule.take_exclusive())
        runner.run(*job, 0), schedule.finish(std::move(*job));
      if (!schedule.goes_on()) break;
    }
    for (Schedule::Event& event : schedule.take_events()) {
      if (auto* failure = std::get_if<StepFailure>(&event)) std::puts(failure->text.c_str()), std::exit(1);
      if (auto* reached = std::get_if<Schedule::Reached>(&event))
        updates += agents = reached->report.agents, bytes = reached->report.memory_bytes;
      if (auto* captured = std::get_if<Schedule::Captured>(&event)) {
        const Bytes parcel = decompress_parcel(captured->parcel.bytes, captured->parcel.plain_bytes);
        digest += captured->parcel.digest;
        out << parcel.size() << ' ';
        out.write(reinterpret_cast<const char*>(parcel.data()), parcel.size());
      }
    }
  };
  go({.through_step = warm});
  updates = 0;
  const double began = cpu_seconds();
  go({.through_step = end});
  const double ns = (cpu_seconds() - began) * 1e9 / updates;
  out << end + 1 << ' ' << agents << ' ';
  go({.through_step = end + 1, .captures = {end + 1}});
  std::printf("%.1f ns  %.0f bytes  %lu agents  %s\n", ns, 1.0 * bytes / agents, agents, digest.hex().c_str());
}
