// A plug-in's code in this process.
#pragma once

#include <filesystem>

#include "base/bytes.hpp"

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
  /// `origin` is the plug-in's file, or empty. It lets debuggers and profilers find the symbols. Throws
  /// BadInput.
  Library(ByteView plugin, const std::filesystem::path& origin);
  Library(const Library&) = delete;
  ~Library();

  /// For dlsym.
  void* handle() const { return handle_; }

 private:
  void* handle_ = nullptr;
  int file_ = -1;  ///< if it was loaded from memory; a crash's lines are read from it
};

}  // namespace halo
