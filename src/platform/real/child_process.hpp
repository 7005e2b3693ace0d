// A program that this process runs, and that cannot outlive it, even if it is killed.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halo {

class ChildProcess {
 public:
  enum class Environment : uint8_t { empty, inherited };

  /// The child has its own process group, so that Ctrl-C leaves it running while the last step is saved.
  /// Its output is appended to the file `log`. The kernel kills it when the calling thread ends.
  /// Without a `working_folder` it has this process's. Throws std::system_error.
  ChildProcess(std::vector<std::string> command, const std::filesystem::path& log,
               Environment environment = Environment::empty,
               const std::filesystem::path& working_folder = {});
  /// The same with these descriptors as its standard input and output, and this process's environment.
  ChildProcess(std::vector<std::string> command, int input, int output);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills it, and waits until it has let go of its ports.
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  /// Does not wait.
  void kill() const;
  /// Whether a signal such as SIGSTOP holds it.
  bool paused() const;

  /// How it ended, in words, once it has.
  std::optional<std::string> ending();
  /// Once it has ended, unless by a signal.
  std::optional<int> exit_code() const;
  /// Once it has ended: whether that was its own doing, and not a request or a kill from outside.
  bool failed() const;

 private:
  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace halo
