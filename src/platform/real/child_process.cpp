#include "platform/real/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include "base/descriptor.hpp"

namespace halo {
namespace {

constexpr int cannot_execute = 127;

struct StandardFiles {
  int input, output, errors;
};

/// Runs between vfork and exec, so it makes system calls and nothing else.
[[noreturn]] void become(char* const* arguments, char* const* environment, StandardFiles files,
                         const char* folder, pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const auto put = [](int file, int place) { return file == place || dup2(file, place) >= 0; };
  if (getppid() == parent && setpgid(0, 0) == 0 && put(files.input, STDIN_FILENO) &&
      put(files.output, STDOUT_FILENO) && put(files.errors, STDERR_FILENO) &&
      (*folder == '\0' || chdir(folder) == 0)) {
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments, environment);
  }
  _exit(cannot_execute);
}

/// fork would make every page of a node's gigabytes copy-on-write, and may be refused for their size.
[[gnu::noinline]] pid_t spawn(char* const* arguments, char* const* environment, StandardFiles files,
                              const char* folder) {
  const pid_t parent = getpid();
  const pid_t pid = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (pid == 0) become(arguments, environment, files, folder, parent);  // NOLINT(clang-analyzer-unix.Vfork)
  return pid;
}

pid_t start_child(std::vector<std::string> command, char* const* environment, StandardFiles files,
                  const char* folder) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const pid_t pid = spawn(arguments.data(), environment, files, folder);
  if (pid < 0) throw std::system_error(errno, std::generic_category(), command[0]);
  return pid;
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> command, const std::filesystem::path& log,
                           Environment environment, const std::filesystem::path& working_folder) {
  const Descriptor output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!output.is_open()) throw std::system_error(errno, std::generic_category(), log.string());
  char* const no_variables[] = {nullptr};
  pid_ = start_child(std::move(command), environment == Environment::empty ? no_variables : environ,
                     {STDIN_FILENO, output.number(), output.number()}, working_folder.c_str());
}

ChildProcess::ChildProcess(std::vector<std::string> command, int input, int output)
    : pid_(start_child(std::move(command), environ, {input, output, STDERR_FILENO}, "")) {}

ChildProcess::~ChildProcess() {
  if (status_) return;
  kill();
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void ChildProcess::kill() const {
  if (!status_) ::kill(pid_, SIGKILL);
}

bool ChildProcess::paused() const {
  siginfo_t change{};
  return !status_ && waitid(P_PID, pid_, &change, WSTOPPED | WNOHANG | WNOWAIT) == 0 && change.si_pid != 0;
}

std::optional<std::string> ChildProcess::ending() {
  if (int status = 0; !status_ && waitpid(pid_, &status, WNOHANG) != 0) status_ = status;
  if (!status_) return std::nullopt;
  return WIFSIGNALED(*status_) ? fmt::format("was killed by signal {}", WTERMSIG(*status_))
                               : fmt::format("exited with code {}", WEXITSTATUS(*status_));
}

std::optional<int> ChildProcess::exit_code() const {
  const int status = status_.value_or(0);
  return status_ && WIFEXITED(status) ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

bool ChildProcess::failed() const {
  const int status = status_.value_or(0);
  if (!WIFSIGNALED(status)) return WEXITSTATUS(status) != 0;
  return WTERMSIG(status) != SIGKILL && WTERMSIG(status) != SIGTERM;
}

}  // namespace halo
