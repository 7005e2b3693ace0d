// Makes all that a model's rules share read-only once its setup has ended: its globals and statics, the model
// itself, and whatever those have allocated. A rule that changes one would give other results on each layout.
// Here its write faults before it takes effect, and is reported like a crash, with its agent and its line.
//
// C++ builds a function's `static` table when it is first reached. So the plug-in's calls that begin and end
// such an initialisation come here, as do its allocations. It may change only that static, new blocks, and
// tables that are still all zeros. A std::call_once may change anything.
// See journal/shared-writes.md.
#pragma once

#include <memory>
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
  void set_up(const std::function<void()>& setup);

  /// `library` is the plug-in's handle from dlopen.
  void freeze(void* library);
  /// Undoes freeze(), for the loader.
  void fill_again();
  /// For good, since destructors write.
  void thaw();

  /// What a call did, if it faulted at this address because that is a frozen model's; otherwise null.
  static const char* explain_fault(const void* address);

 private:
  struct Hooks;

  void set_segments_writable(bool writable);
  void set_writable(bool writable);

  /// That of `setup`, and then one for each time that initialisers have run.
  std::vector<std::shared_ptr<ModelHeap>> heaps_{std::make_shared<ModelHeap>()};
  SideStack setup_stack_;
  StaticWatch watch_;
  std::vector<std::span<std::byte>> segments_;  ///< the plug-in's writable data, in whole pages
  int initialisers_ = 0;                        ///< that are running
};

}  // namespace halo
