#include "cli/command_server.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <system_error>

#include "base/descriptor.hpp"
#include "model/files.hpp"
#include "report/event_printer.hpp"

namespace halo::cli {
namespace {

int checked_call(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot start a command");
  return result;
}

std::string written_to(const Descriptor& file) {
  return string_of(read_file(fmt::format("/proc/self/fd/{}", file.number())));
}

/// `life` is a pipe whose other end only the command holds.
int code_of_command(pid_t command, const Descriptor& life) {
  std::array<pollfd, 2> ends{{{.fd = life.number()}, {.fd = STDIN_FILENO}}};
  while (poll(ends.data(), ends.size(), -1) <= 0) continue;
  if (ends[0].revents == 0) _exit(EXIT_FAILURE);
  int status = 0;
  while (waitpid(command, &status, 0) < 0) {
    if (errno != EINTR) checked_call(-1);
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
}

/// Empty at the end of the input.
std::vector<std::string> next_request() {
  std::vector<std::string> words;
  for (std::string word; std::getline(std::cin, word, '\0'); words.push_back(word)) {
    if (word.empty()) return words;
  }
  return {};
}

}  // namespace

std::vector<std::string> serve_commands() {
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t server = getpid();
  for (std::vector<std::string> words; !(words = next_request()).empty();) {
    const Descriptor output(checked_call(memfd_create("halo-output", MFD_CLOEXEC)));
    const Descriptor errors(checked_call(memfd_create("halo-errors", MFD_CLOEXEC)));
    std::array<int, 2> pipe_ends{};
    checked_call(pipe2(pipe_ends.data(), O_CLOEXEC));
    const Descriptor life(pipe_ends[0]);
    const pid_t command = checked_call(fork());
    if (command == 0) {
      if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != server) _exit(EXIT_FAILURE);
      dup2(Descriptor(open("/dev/null", O_RDONLY | O_CLOEXEC)).number(), STDIN_FILENO);
      dup2(output.number(), STDOUT_FILENO);
      dup2(errors.number(), STDERR_FILENO);
      return words;
    }
    close(pipe_ends[1]);
    const int code = code_of_command(command, life);
    const std::string printed = written_to(output), complaints = written_to(errors);
    print_text(fmt::format("{} {} {}\n{}{}", code, printed.size(), complaints.size(), printed, complaints));
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace halo::cli
