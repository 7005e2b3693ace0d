// A plug-in's code in this process.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "model/model_memory.hpp"

namespace halo {

/// Whether the file ends before its table of sections does, which comes last. The loader would die of SIGBUS.
bool is_cut_short(ByteView plugin);

/// Each has globals of its own, with the values that the source gives them: `setup` may change them, and a
/// plug-in keeps its messages' numbers there.
///
/// An exception or a std::function may outlive its model for a moment. So the code is unloaded only when a
/// later one is loaded, and a few more have been destroyed.
class Library {
 public:
  /// Throws BadInput.
  explicit Library(ByteView plugin);
  Library(const Library&) = delete;
  ~Library();

  /// For dlsym.
  void* handle() const { return handle_; }

  // For the rest, see model_memory.hpp.
  /// Null if it stays writable.
  ModelMemory* memory() { return memory_ ? &*memory_ : nullptr; }
  /// A T that is frozen with the model.
  template <class T>
  std::unique_ptr<T> make() {
    return memory_ ? std::unique_ptr<T>(new (memory_->allocate(sizeof(T))) T) : std::make_unique<T>();
  }
  void set_up(const std::function<void()>& setup);
  /// Freezes the memory only while `work` runs.
  void while_frozen(const std::function<void()>& work);
  /// Once its model is set up, and before that is destroyed.
  void freeze();
  void thaw();

 private:
  std::optional<ModelMemory> memory_;  ///< none if it is to stay writable
  void* handle_ = nullptr;
  int file_ = -1;  ///< in memory; a crash's lines are read from it
};

}  // namespace halo
