#include "model/shell.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>

#include "base/descriptor.hpp"

namespace halo {
namespace {

struct ShellPipe {
  ShellPipe() {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
    from = Descriptor(ends[0]);
    into = Descriptor(ends[1]);
  }
  Descriptor from, into;
};

/// A `group` of 0 is a new one. The shell has `descriptor`, if that is open, as its `number`.
pid_t start_shell(std::string command, pid_t group, const Descriptor& descriptor, int number) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  if (descriptor.is_open()) posix_spawn_file_actions_adddup2(&files, descriptor.number(), number);
  // A terminal may be set to stop a group that writes to it from the background.
  sigset_t blocked;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGTTOU);
  posix_spawnattr_t how;
  posix_spawnattr_init(&how);
  posix_spawnattr_setsigmask(&how, &blocked);
  posix_spawnattr_setpgroup(&how, group);
  posix_spawnattr_setflags(&how, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  std::string name = "sh", option = "-c";
  const std::array<char*, 4> words{name.data(), option.data(), command.data(), nullptr};
  pid_t shell = 0;
  const int error = posix_spawn(&shell, "/bin/sh", &files, &how, words.data(), environ);
  posix_spawnattr_destroy(&how);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start a shell");
  return shell;
}

int status_of_child(pid_t child) {
  int status = 0;
  while (waitpid(child, &status, 0) < 0) {
    if (errno != EINTR) return -1;
  }
  return status;
}

/// Its first process waits for the end of a pipe that only we hold, and then kills the whole group.
class MortalGroup {
 public:
  MortalGroup() : leader_(start_shell("read -r _; kill -KILL 0", 0, lifeline_.from, STDIN_FILENO)) {}
  MortalGroup(const MortalGroup&) = delete;
  ~MortalGroup() {
    kill(-leader_, SIGKILL);
    status_of_child(leader_);
  }
  pid_t id() const { return leader_; }

 private:
  ShellPipe lifeline_;
  pid_t leader_;
};

}  // namespace

int run_in_shell(const std::string& command, std::string* output) {
  const MortalGroup group;
  if (output == nullptr) return status_of_child(start_shell(command, group.id(), Descriptor(), 0));
  ShellPipe printed;
  const pid_t shell = start_shell(command, group.id(), printed.into, STDOUT_FILENO);
  printed.into = Descriptor();
  *output = read_to_end(printed.from.number());
  return status_of_child(shell);
}

std::string read_to_end(int descriptor) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = ::read(descriptor, buffer.data(), buffer.size())) != 0;) {
    if (count < 0 && errno != EINTR) break;
    if (count > 0) text.append(buffer.data(), static_cast<size_t>(count));
  }
  return text;
}

}  // namespace halo
