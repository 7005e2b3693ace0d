// Makes all that a model's rules share read-only once its setup has ended: its globals and statics, the model
// itself, and whatever those have allocated. A rule that changes one would give other results on each layout.
// Here its write faults before it takes effect, and is reported like a crash, with its agent and its line.
//
// C++ builds a function's `static` table when it is first reached. So the plug-in's calls that begin and end
// such an initialisation come here, as do its allocations. It may change only that static, new blocks, and
// tables that are still all zeros. A std::call_once may change anything. Neither may come after setup in
// code that halo has not read (read_code.hpp).
// See journal/shared-writes.md.
#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "base/stack_size.hpp"
#include "model/model_heap.hpp"
#include "model/static_watch.hpp"

namespace halo {

/// Until freeze() or thaw(), it takes what the model allocates on the thread that made it.
class ModelMemory {
 public:
  explicit ModelMemory(ByteView plugin);
  ModelMemory(const ModelMemory&) = delete;
  ~ModelMemory();

  /// The function that a plug-in must be given in place of the C or C++ library's, or null.
  static const void* replacement_for(std::string_view symbol);

  /// A block of the model's heap, which operator delete frees.
  void* allocate(size_t bytes) { return heaps_.front()->allocate(bytes, 1); }
  /// Runs `setup` on a stack that is then closed, so that any later use of its local variables faults.
  /// Throws BadInput if the model has memory that cannot be made read-only.
  void set_up(const std::function<void()>& setup);

  /// `library` is the plug-in's handle from dlopen.
  void freeze(void* library);
  /// Undoes freeze(), for the loader.
  void fill_again();
  /// For good, since destructors write.
  void thaw();

  // For static_trial.hpp. An initialisation, or a std::call_once, is *late* if it has run since freeze().
  uint32_t late_initialisations() const { return late_initialisations_; }
  /// Its index in its batch.
  uint32_t agent_of_latest_initialisation() const { return latest_agent_; }
  std::string names_of_late_statics() const;
  /// As fork(). It fails while an initialiser runs, and if the late ones involve too much memory.
  pid_t fork_between_initialisers();
  /// Only in a process with one thread.
  void forget_late_initialisations();

  /// What a call did, if it faulted at this address because that is a frozen model's; otherwise null.
  static const char* explain_fault(const void* address);

 private:
  struct Hooks;

  void keep_first_contents(const std::vector<std::span<std::byte>>& parts);
  void set_segments_writable(bool writable);
  void set_writable(bool writable);

  /// That of `setup`, and then one for each time that initialisers have run.
  std::vector<std::shared_ptr<ModelHeap>> heaps_{std::make_shared<ModelHeap>()};
  SideStack setup_stack_;
  StaticWatch watch_;
  std::vector<std::span<std::byte>> segments_;  ///< the plug-in's writable data, in whole pages
  int initialisers_ = 0;                        ///< that are running

  std::map<std::byte*, Bytes> first_contents_;  ///< of what late initialisers could change
  size_t late_bytes_ = 0;                       ///< those contents, and what the initialisers have allocated
  std::set<std::string> late_names_;
  std::atomic<uint32_t> late_initialisations_ = 0, latest_agent_ = 0;
};

}  // namespace halo
