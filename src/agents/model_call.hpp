// Which of a model's code each thread is running, and for which agent.
//
// An exception can say where it came from. A rule that crashes, never returns or gets its process killed
// cannot, so every call into a model first leaves a note here, where a signal handler, a watchdog or the next
// process can read it. That costs a few stores for each batch of agents.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <functional>
#include <span>
#include <string>

#include "agents/float_mode.hpp"
#include "agents/model.hpp"
#include "base/call_stack.hpp"

namespace halo {

/// Holds no pointers, so that it can lie in memory that outlives the process.
struct CallSite {
  enum class Code : uint8_t { none, rule, populate, grid, showing };
  Code code = Code::none;
  uint64_t step = 0;  ///< the state that is being made; 0 too for a grid's function that is the same in all
  uint64_t plot = 0;
  Vec3 voxel_centre;
  detail::Cursor cursor;

  // Filled in only while calls are traced, or by ThreadCalls::complete_site.
  std::array<char, 64> name{};  ///< of the kind or the grid
  std::array<Id, detail::batch_agents> ids;
  std::array<Vec3, detail::batch_agents> points;

  /// Such as "step 7: agent 00...2a (Cell) at (1, 2, 3)". Any bytes are safe. Calls for different agents,
  /// plots, voxels or steps get different words, since a run fails if its nodes keep dying in the same call.
  std::string describe() const;
  /// False for a function such as a grid's source, which the engine may call at any step.
  bool has_step() const { return code != Code::grid || step != 0; }
};

/// One thread's calls. It is never destroyed.
class ThreadCalls {
 public:
  /// Null if the calling thread has never called a model. Safe in a signal handler.
  static ThreadCalls* own();
  static void for_each(const std::function<void(const ThreadCalls&)>& visit);

  /// From now on, as many threads as there are `sites` keep a complete one there. The memory must stay
  /// mapped, also after the next call of this.
  static void trace_into(std::span<CallSite> sites);

  /// What another thread can see of the call. Two equal ones mean that nothing has returned in between.
  struct Progress {
    const void* subject = nullptr;  ///< the model or its grid; null between calls
    uint64_t serial = 0;
    uint32_t agent = 0;

    bool operator==(const Progress&) const = default;
    bool is_in(const Model& model) const;
  };
  Progress progress() const;
  pid_t thread_id() const { return thread_id_; }
  clockid_t cpu_clock() const { return cpu_clock_; }

  /// Only on the thread itself, and safe in a signal handler.
  void complete_site();
  bool is_complete() const { return complete_.load(std::memory_order_acquire); }
  /// From another thread, only once it is complete, and the thread has stopped.
  const CallSite& site() const { return *site_; }
  /// Where the thread was when its site was completed.
  const CallStack& stack() const { return stack_; }
  /// Such as "crashed (Aborted)", for a call that raised `signal`. One that calls `exit` is made to abort.
  std::string describe_crash(int signal) const;

  /// Only on the thread itself, during a call. Such as "agent 00...2a (Cell)".
  std::string caller() const;

 private:
  friend class ModelCall;
  static ThreadCalls& enlist();
  void copy_to_site();
  void count() { serial_.store(serial_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed); }

  ThreadCalls* next_ = nullptr;
  size_t number_ = 0;
  std::atomic<bool> taken_ = true;
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<clockid_t> cpu_clock_ = 0;

  CallSite own_site_;
  CallStack stack_;
  std::atomic<CallSite*> site_ = &own_site_;
  std::atomic<const void*> subject_ = nullptr;
  std::atomic<uint64_t> serial_ = 0;
  std::atomic<bool> complete_ = false;
  std::atomic<bool> has_called_exit_ = false;
  const std::string* name_ = nullptr;
  // The batch itself is on the stack, which a rule that crashes may have overwritten.
  std::span<const Id> ids_;
  detail::Space space_;
  detail::Crowd crowd_;
  size_t first_slot_ = 0;
};

/// Says, while it lives, that this thread is in the model's code. They do not nest.
/// Call check_float_mode before it ends, since it then undoes any change of that mode.
class ModelCall {
 public:
  /// For the rules of a batch, whose `cursor` it sets.
  ModelCall(const Model& model, detail::Batch& batch);
  /// For making the agents of a plot.
  ModelCall(const Model& model, uint64_t step, uint64_t plot);
  /// For the extents and the subpopulations' tests of agents of one kind, as `state` is shown to the search.
  ModelCall(const Model& model, const Schema& kind, uint64_t state);
  /// For a function that gives the value of one of the grid's voxels.
  ModelCall(const GridSettings& grid, uint64_t step, Vec3 voxel_centre);
  ModelCall(const ModelCall&) = delete;
  ~ModelCall();

  /// For work that the engine does for many agents inside one agent's rule, which is not that rule's time.
  static void note_progress();

 private:
  static ThreadCalls& own_thread();
  CallSite& prepare(uint64_t step, const std::string* name, const detail::Batch* batch);
  void enter(const void* subject, CallSite::Code code);

  ThreadCalls& thread_;
  FloatModeGuard float_mode_;
};

}  // namespace halo
