// Walkers that print, and one that crashes in step 5. The tests find lines by the comments at their ends.
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <halo/halo.hpp>
#include <iostream>
#include <string>

struct Walker {
  bool speaker = false;
  int age = 0;
  HALO_PRIVATE(speaker, age)
};

// The compiler must not know these.
const int* volatile nowhere = nullptr;
volatile int zero = 0;

inline int read_nowhere() {
  return *nowhere;  // reads null
}

int recurse(int depth) {
  volatile int after = depth;
  return depth < 0 ? 0 : recurse(depth + 1) + after;  // recurses
}

/// Overwrites its own return address, and its callers'.
[[gnu::noinline]] void smash() {
  char small[8];
  volatile char* volatile start = small;
  for (int i = 0; i < 512; ++i) start[i] = 'A';
  zero = *nowhere;  // has smashed
}

struct Chatty {
  enum Talk { silent, one, all };
  enum Crash { none, null, divide, library, aborting, recursion, smashing, loop, in_setup };
  Talk talk = silent;
  Crash crash = none;

  void parameters(halo::Parameters& parameters) {
    parameters.add("talk", talk, {"none", "one", "all"}, "who prints");
    parameters.add("crash", crash,
                   {"none", "null", "divide", "library", "abort", "recursion", "smash", "loop", "setup"},
                   "how the speaker crashes");
  }

  void setup(halo::World& world) {
    world.size = {12, 12, 12};
    world.longest_move = 0.5;
    world.plot_side = 4;
    if (talk == one) std::puts("setting up");
    if (crash == in_setup) world.radius = *nowhere;  // crashes in setup
  }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 10; ++i) plot.add(Walker{}, plot.random_position());
    if (!plot.contains({1, 2, 3})) return;
    if (talk == one) std::puts("adding the speaker");
    plot.add(Walker{true}, {1, 2, 3});
  }

  static void speak(halo::Self<Walker> self) {
    std::printf("age %d, ", self->age);
    std::printf("in two parts\nagain\nagain\n");
    std::cout << "by "
              << "cout" << std::endl;
    std::cerr << "by cerr\n";
    std::fprintf(stderr, "%s\n", std::string(20000, 'x').c_str());
    std::printf("%016" PRIx64 "%016" PRIx64 " has no newline", self.id().high, self.id().low);
  }

  void step(halo::Self<Walker> self) const {
    ++self->age;
    if (talk == all) std::printf("age %d\n", self->age);
    if (!self->speaker) return self.move_by(self.jitter(0.25));
    if (talk == one) speak(self);
    if (self->age != 5) return;
    if (crash == null) self->age = read_nowhere();                                        // calls for null
    if (crash == divide) self->age /= zero;                                               // divides
    if (crash == library) self->age = std::atoi(reinterpret_cast<const char*>(nowhere));  // crashes in libc
    if (crash == aborting) std::abort();                                                  // aborts
    if (crash == recursion) self->age = recurse(0);
    if (crash == smashing) smash();
    while (crash == loop && zero == 0) continue;  // loops
  }
};

HALO_MODEL(Chatty, Walker)
