#include "keeper/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

namespace halo::keeping {
namespace {

constexpr int cannot_execute = 127;

/// Runs between vfork and exec, so it makes system calls and nothing else.
[[noreturn]] void become(char* const* arguments, int log, pid_t parent) {
  char* const environment[] = {nullptr};
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent && setpgid(0, 0) == 0 && dup2(log, STDOUT_FILENO) >= 0 &&
      dup2(log, STDERR_FILENO) >= 0) {
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments, environment);
  }
  _exit(cannot_execute);
}

/// fork would make every page of a node's gigabytes copy-on-write, and may be refused for their size.
[[gnu::noinline]] pid_t spawn(char* const* arguments, int log) {
  const pid_t parent = getpid();
  const pid_t pid = vfork();                     // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) become(arguments, log, parent);  // NOLINT(clang-analyzer-unix.Vfork)
  return pid;
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> command, const std::filesystem::path& log) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600);
  if (output < 0) throw std::system_error(errno, std::generic_category(), log.string());
  pid_ = spawn(arguments.data(), output);
  const int error = errno;
  close(output);
  if (pid_ < 0) throw std::system_error(error, std::generic_category(), command[0]);
}

ChildProcess::~ChildProcess() {
  if (ending_) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::optional<std::string> ChildProcess::ending() {
  int status = 0;
  if (!ending_ && waitpid(pid_, &status, WNOHANG) != 0) {
    ending_ = WIFSIGNALED(status) ? fmt::format("was killed by signal {}", WTERMSIG(status))
                                  : fmt::format("exited with code {}", WEXITSTATUS(status));
  }
  return ending_;
}

}  // namespace halo::keeping
