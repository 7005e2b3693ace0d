// Makes all that a model's rules share read-only once its setup has ended: its globals and statics, the model
// itself, and whatever those have allocated. A rule that changes one would give other results on each layout.
// Here its write faults before it takes effect, and is reported like a crash, with its agent and its line.
//
// C++ builds a function's `static` table when it is first reached. So the plug-in's calls that begin and end
// such an initialisation come here, as do its allocations, and the memory is writable in between.
// See journal/shared-writes.md.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "model/model_heap.hpp"

namespace halo {

/// Until freeze() or thaw(), it takes what the model allocates on the thread that made it.
class ModelMemory {
 public:
  ModelMemory();
  ModelMemory(const ModelMemory&) = delete;
  ~ModelMemory();

  /// The function that a plug-in must be given in place of the C or C++ library's, or null.
  static const void* replacement_for(std::string_view symbol);

  /// `library` is the plug-in's handle from dlopen.
  void freeze(void* library);
  /// For good, since destructors write.
  void thaw();

  /// What a call did, if it faulted at this address because that is a frozen model's; otherwise null.
  static const char* explain_fault(const void* address);

 private:
  struct Hooks;

  void set_writable(bool writable);

  std::shared_ptr<ModelHeap> heap_ = std::make_shared<ModelHeap>();
  std::vector<std::span<std::byte>> segments_;  ///< the plug-in's writable data, in whole pages
  int initialisers_ = 0;                        ///< that are running
};

}  // namespace halo
