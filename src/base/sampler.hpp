// Samples where the computing threads of this process spend their processor time.
//
// Each thread that has enlisted (base/activity.hpp) gets a timer on its own processor clock, whose signal
// notes its activity and its instruction. The threads that wait for disks and sockets get no signal, which
// could fail their calls. No stack is unwound, since that can take a lock. See journal/profiles.md.
#pragma once

#include <array>
#include <map>
#include <tuple>

#include "base/activity.hpp"

namespace halo {

struct Samples {
  using Place = std::tuple<Part, uint16_t, uintptr_t>;  ///< an activity, and an instruction's address
  using Counts = std::array<uint64_t, static_cast<size_t>(Stepped::ways)>;

  std::map<Place, double> seconds;
  std::map<uint32_t, Counts> updates;  ///< by kind
  double elapsed_seconds = 0;
  double other_threads_seconds = 0;  ///< the processor time of those that have not enlisted
};

/// At most one lives in a process.
class Sampler {
 public:
  /// Begins. Throws std::runtime_error if another lives, or the system gives no timer.
  Sampler();
  Sampler(const Sampler&) = delete;
  ~Sampler();

  /// Makes room for more samples. Call it every second or so.
  void collect();
  /// All since the beginning.
  Samples take();

 private:
  Samples samples_;
  double began_ = 0, process_began_ = 0;
};

}  // namespace halo
