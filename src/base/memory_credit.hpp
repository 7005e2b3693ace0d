// Keeps a node within its memory limit during a step, whose migrants and agent messages can take many times
// the memory of the state. See journal/memory-on-credit.md.
//
// A thread allocates on *credit*. When that is used up, it asks the system how much memory the process holds,
// and gets more only if that and all threads' credit fit the limit. So nothing is estimated: a step that fits
// runs, and one that does not is refused before it takes the memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <new>

namespace halo {

/// The memory that a process is using; by default, this one.
uint64_t resident_bytes(int process = 0);
/// Has the allocator give the system all pages that no array uses, even if that breaks up huge ones.
void return_unused_memory();
/// These bytes of an array are no longer of value, so the system may have the pages that lie within them.
void discard_pages(const void* start, size_t bytes);

struct OverMemoryLimit : std::bad_alloc {};

/// While it lives, this thread's arrays grow on credit, and may throw OverMemoryLimit. They may nest.
class MemoryCredit {
 public:
  /// For the whole process; 0 for none, as at first. Call it while no thread has credit.
  static void set_limit(uint64_t bytes);

  /// Whether less than a quarter of the limit was left, when a thread last looked.
  static bool is_near_limit();

  MemoryCredit();
  MemoryCredit(const MemoryCredit&) = delete;
  ~MemoryCredit();

  /// This thread is about to take so much more memory. Throws OverMemoryLimit if it has a MemoryCredit, and
  /// this or an overdraft does not fit.
  static void claim(size_t bytes);
  /// While it is allowed, claims only add up, since a model's code might catch the exception.
  static void allow_overdraft(bool allowed);
  /// For the engine's code when a model's calls it: false if the overdraft does not fit.
  static bool settle_overdraft();
  /// Likewise, but by what the process holds now, and not by spare room that its arrays may never fill.
  static bool is_within_limit();
};

/// For a thread that may not fail just anywhere, since others wait for it. While this lives, clear_for_sweeps
/// throws OverMemoryLimit unless all large arrays that it has cleared would fit once they are used.
class SweepCredit {
 public:
  SweepCredit();
  SweepCredit(const SweepCredit&) = delete;
  ~SweepCredit();
};

}  // namespace halo
