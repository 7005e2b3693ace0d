// What each computing thread is doing, for a profile (base/sampler.hpp). Noting it costs a few instructions.
#pragma once

#include <atomic>
#include <cstdint>

namespace halo {

/// The comments say what a part's subject is.
enum class Part : uint8_t {
  none,
  rule,         ///< a kind
  rule_singly,  ///< a kind whose rule is on lanes
  neighbours,   ///< the kind that asks
  links,        ///< the same
  moving,       ///< a kind
  pair_sum,     ///< its index
  grid_access,  ///< a grid, which rules read or add to
  substance,    ///< its grid
  grids,
  search_index,
  arrivals,
  exchange,
  balancing,
  saving,
  scheduling,
};

/// How an agent was stepped.
enum class Stepped : uint8_t {
  at_all,
  singly_in_rarely,
  singly_for_sum,
  singly_in_this_step,
  singly_as_check,
  ways
};

struct Activity {
  Part part = Part::none;
  uint16_t subject = 0;
};

/// Says, while it lives, what this thread is doing. They nest.
class Doing {
 public:
  explicit Doing(Activity activity) : before_(now()) { set(activity); }
  explicit Doing(Part part, uint32_t subject = 0) : Doing(Activity{part, static_cast<uint16_t>(subject)}) {}
  Doing(const Doing&) = delete;
  ~Doing() { set(before_); }

  /// Safe in a signal handler.
  static Activity now() {
    const uint32_t word = word_.load(std::memory_order_relaxed);
    return {static_cast<Part>(word >> 16), static_cast<uint16_t>(word)};
  }

 private:
  static void set(Activity activity) {
    word_.store(static_cast<uint32_t>(activity.part) << 16 | activity.subject, std::memory_order_relaxed);
  }

  static inline constinit thread_local std::atomic<uint32_t> word_ = 0;
  Activity before_;
};

/// Makes the calling thread one that profiles sample, for the rest of its life. Cheap after the first call.
void enlist_for_profiles();

/// Counts only while a profile is taken.
void count_for_profile(uint32_t kind, Stepped how, uint64_t agents);

}  // namespace halo
