// Walkers whose rule, in the step that makes state `at`, does something that no exception can report.
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <halo/halo.hpp>
#include <stdexcept>
#include <string>
#include <vector>

extern "C" [[gnu::visibility("default")]] void halo_outside_calls_change_no_result() {}

struct Walker {
  bool guilty = false;
  HALO_PRIVATE(guilty)
};

void loop_for_ever() {
  for (volatile bool forever = true; forever;) {
  }
}

void work_for(uint32_t milliseconds) {
  const auto used_ms = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    const auto in_ms = [](timeval time) { return 1000 * time.tv_sec + time.tv_usec / 1000; };
    return in_ms(usage.ru_utime) + in_ms(usage.ru_stime);
  };
  for (const auto end = used_ms() + milliseconds; used_ms() < end;) {
  }
}

/// Stands in for the kernel at 2 GiB, so that a test cannot harm its machine.
void take_all_memory() {
  std::vector<std::vector<char>> hoard;
  while (hoard.size() < 2048) {
    hoard.emplace_back(1 << 20, 'x');
    usleep(1000);
  }
  std::raise(SIGKILL);
}

/// Lets a test give a step a least duration on its nodes. No result depends on it.
void pace() {
  if (const char* milliseconds = std::getenv("STEP_MS")) usleep(1000 * std::stoi(milliseconds));
}

struct Runaway {
  enum Fault { none, loop, all_loop, populating, grid, memory, killed, segfault, long_text, not_text };
  Fault fault = none;
  uint64_t at = 7;
  uint32_t work_ms = 0;

  void parameters(halo::Parameters& parameters) {
    parameters.add("fault", fault,
                   {"none", "loop", "all_loop", "populate", "grid", "memory", "killed", "segfault",
                    "long_text", "not_text"},
                   "what goes wrong");
    parameters.add("at", at, {1, 1e9}, "the step in which it does");
    parameters.add("work_ms", work_ms, {0, 1000}, "the least processor time that each agent takes");
  }

  void setup(halo::World& world) {
    world.size = {12, 12, 12};
    world.walls = halo::Wall::periodic;
    world.longest_move = 0.5;
    world.plot_side = 4;
    if (fault != grid) return;
    world.grid({.name = "scent", .voxels = 8, .initial = [](halo::Vec3) { return loop_for_ever(), 0.0; }});
  }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 10; ++i) plot.add(Walker{}, plot.random_position());
    if (!plot.contains({1, 2, 3})) return;
    if (fault == populating) loop_for_ever();
    plot.add(Walker{true}, {1, 2, 3});
  }

  void step(halo::Self<Walker> self) const {
    if (work_ms != 0) work_for(work_ms);
    const bool due = self.step() + 1 == at;
    if (due && fault == all_loop) loop_for_ever();
    if (!self->guilty) return self.move_by(self.jitter(0.25));
    pace();
    if (!due) return;
    if (fault == loop) loop_for_ever();
    if (fault == memory) take_all_memory();
    if (fault == killed) std::raise(SIGKILL);
    if (fault == segfault) std::raise(SIGSEGV);
    if (fault == not_text) throw std::runtime_error("the walker said \xff\xfe\xc3");
    if (fault != long_text) return;
    std::string text = "the walker said ";
    while (text.size() < 6'000'000) text += std::to_string(self.uniform());  // which does not compress
    throw std::runtime_error(text);
  }
};

HALO_MODEL(Runaway, Walker)
