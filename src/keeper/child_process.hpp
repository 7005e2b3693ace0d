// A program that this process runs, and that cannot outlive it, even if it is killed.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halo::keeping {

class ChildProcess {
 public:
  /// The child has an empty environment and its own process group, so that Ctrl-C leaves it running
  /// while the last step is saved. Its output replaces the file `log`. The kernel kills it when the
  /// calling thread ends. Throws std::system_error.
  ChildProcess(std::vector<std::string> command, const std::filesystem::path& log);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills it, and waits until it has let go of its ports.
  ~ChildProcess();

  /// How it ended, in words, once it has.
  std::optional<std::string> ending();

 private:
  pid_t pid_ = 0;
  std::optional<std::string> ending_;
};

}  // namespace halo::keeping
