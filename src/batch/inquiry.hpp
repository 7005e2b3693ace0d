// A question to one of the scheduler's programs, which may fail or never answer.
#pragma once

#include <chrono>

#include "base/descriptor.hpp"
#include "platform/loop.hpp"
#include "platform/real/child_process.hpp"

namespace halo::batch {

using Clock = std::chrono::steady_clock;

class Inquiry {
 public:
  struct Reply {
    bool has_succeeded = false;
    std::vector<std::string> lines;  ///< of standard output
  };

  /// The command is looked up in $PATH. It gets none of the user's SQUEUE_ variables, which filter answers.
  Inquiry(const std::vector<std::string>& command, Duration patience);
  /// Ends the command, with all that it has started.
  ~Inquiry();

  /// Does not wait. Nothing while the command is running and has time left.
  std::optional<Reply> reply();
  /// Gives a failure if the job is interrupted meanwhile.
  Reply await_reply();

 private:
  Clock::time_point deadline_;
  Descriptor output_;
  ChildProcess process_;
};

std::vector<std::string> lines_of_file(const std::filesystem::path& file);

}  // namespace halo::batch
