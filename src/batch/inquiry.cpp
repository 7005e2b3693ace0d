#include "batch/inquiry.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "batch/interruption.hpp"

namespace halo::batch {
namespace {

std::vector<std::string> without_filters(const std::vector<std::string>& command) {
  std::vector<std::string> words = {"/usr/bin/env"};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string setting = *entry;
    if (setting.starts_with("SQUEUE_"))
      words.insert(words.end(), {"-u", setting.substr(0, setting.find('='))});
  }
  words.insert(words.end(), command.begin(), command.end());
  return words;
}

/// Several processes may write to it at once.
Descriptor file_for_reply() {
  Descriptor file(memfd_create("reply", MFD_CLOEXEC));
  if (!file.is_open() || fcntl(file.number(), F_SETFL, O_APPEND) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot ask the scheduler");
  return file;
}

}  // namespace

std::vector<std::string> lines_of_file(const std::filesystem::path& file) {
  std::ifstream text(file);
  std::vector<std::string> lines;
  for (std::string line; std::getline(text, line);) lines.push_back(line);
  return lines;
}

Inquiry::Inquiry(const std::vector<std::string>& command, Duration patience)
    : deadline_(Clock::now() + patience),
      output_(file_for_reply()),
      process_(without_filters(command), STDIN_FILENO, output_.number()) {}

Inquiry::~Inquiry() {
  if (!process_.ending()) kill(-process_.pid(), SIGKILL);
}

std::optional<Inquiry::Reply> Inquiry::reply() {
  if (!process_.ending() && Clock::now() < deadline_) return std::nullopt;
  return Reply{process_.exit_code() == 0, lines_of_file(fmt::format("/proc/self/fd/{}", output_.number()))};
}

Inquiry::Reply Inquiry::await_reply() {
  for (; interruption() == Interruption::none; std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
    if (std::optional<Reply> given = reply()) return std::move(*given);
  }
  return {};
}

}  // namespace halo::batch
