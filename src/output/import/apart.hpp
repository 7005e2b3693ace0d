// Runs a library on a stranger's file in a process of its own, so that no damage can end or change this one.
#pragma once

#include <cstdio>
#include <ctime>
#include <functional>
#include <memory>
#include <string>

namespace halo {

/// What the work in the child process writes to.
class ApartOutput {
 public:
  explicit ApartOutput(std::FILE* file) : file_(file) {}

  /// Both throw std::system_error if the temporary file has too little room.
  void write(const void* bytes, size_t count);
  void expect_room_for(double bytes) const;
  /// The child is ended if it computes for so long without calling this again.
  static void show_progress(time_t most_processor_seconds = 120);

 private:
  std::FILE* file_;
};

/// Waits for a child process to do `work`, and returns a temporary file with its output. Passes on what it
/// throws, and throws BadInput about `file` if it crashes or loops. The child has a copy of this process's
/// memory, so call this before any key is read if the output has bytes of the file.
std::shared_ptr<std::FILE> read_apart(const std::string& file, const std::function<void(ApartOutput&)>& work);

/// The same in a child that can only read `file` and answer, where the kernel can see to that. A flaw in the
/// library may have written its output.
std::shared_ptr<std::FILE> read_confined(const std::string& file,
                                         const std::function<void(ApartOutput&)>& work);

/// All of such a file.
std::string text_in(std::FILE* file);

}  // namespace halo
