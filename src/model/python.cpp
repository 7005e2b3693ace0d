#include "model/python.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>
#include <cstdlib>

#include "model/compile.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/run_compiler.hpp"
#include "model/shell.hpp"
#include "model/sources.hpp"

namespace halo {

namespace {

namespace fs = std::filesystem;

/// Throws BadInput if the answer is a complaint, which `failure` then begins.
std::vector<std::string> parts_of_answer(const std::string& answer, const std::string& failure) {
  if (answer.empty()) throw std::runtime_error("Python was interrupted");
  if (answer.back() != 0) throw BadInput(failure + answer);
  std::vector<std::string> parts;
  boost::split(parts, answer, [](char letter) { return letter == 0; });
  parts.pop_back();
  return parts;
}

/// Gives the answer of share/halo/translate.py, which translates the file if there is no question.
std::string ask_python(const fs::path& file, const std::string& question = "") {
  const char* chosen = std::getenv("HALO_PYTHON");
  const std::string python = chosen != nullptr && *chosen != 0 ? chosen : "python3";
  const ScratchFolder scratch = scratch_in_cache();
  if (!question.empty()) write_file(scratch / "question", view_of(question));
  // HALO serves what the model uses of halo under CPython, such as exp and log.
  const std::string command =
      fmt::format("HALO={} exec {} {} {} {} {}", for_shell(installation().program), for_shell(python),
                  for_shell(installation().shared_files / "translate.py"),
                  for_shell(installation().libraries / "halo/python/halosim"),
                  for_shell(absolute_without_dots(file)), for_shell(scratch.path()));
  // What the file prints as it is translated must not get among the command's events. But `pdb` needs the
  // terminal and its Ctrl-C, so that Python stays in our group, and ties itself to us.
  const int status = question.empty() ? run_in_shell(command + " >&2 </dev/null")
                                      : std::system(command.c_str());  // NOLINT(cert-env33-c): all is quoted
  if (!WIFEXITED(status)) throw std::runtime_error("Python was interrupted");
  if (!fs::exists(scratch / "answer")) {
    throw BadInput(fmt::format(
        "'{}' could not translate it: install Python 3.9 or later, or set HALO_PYTHON to such a program",
        python));
  }
  return string_of(read_file(scratch / "answer"));
}

std::string ask_caller(std::string_view question) {
  while (!question.empty()) {
    const ssize_t sent = send(STDIN_FILENO, question.data(), question.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) throw BadInput("only halosim.check can run a class under CPython");
    question.remove_prefix(static_cast<size_t>(std::max<ssize_t>(sent, 0)));
  }
  shutdown(STDIN_FILENO, SHUT_WR);
  return read_to_end(STDIN_FILENO);
}

}  // namespace

Translation translation_of(const fs::path& file) {
  const std::vector<std::string> parts = parts_of_answer(
      is_python(file) ? ask_python(file) : string_of(read_file(file)), "it cannot be translated:\n");
  Translation translation{.cpp = parts.at(0), .meaning = std::stoull(parts.at(1))};
  for (size_t at = 2; at + 1 < parts.size(); at += 2) {
    const std::string &path = parts[at], &text = parts[at + 1];
    if (text.empty() && !fs::exists(path)) continue;  // such as a temporary file
    stored::File& input = translation.input.emplace_back(text.empty() ? file_at(path, read_file(path))
                                                                      : file_at(path, view_of(text)));
    input.set_is_read_by_python(true);
    if (!text.empty()) input.set_content(text);
  }
  return translation;
}

std::vector<InterpretedStep> interpret_python(const fs::path& file, const CaseForPython& asked) {
  std::string question = fmt::format("{} {}", asked.seed, asked.steps);
  for (const auto& [name, numbers] : asked.parameters)
    question += fmt::format("\n{} {}", name, fmt::join(numbers, " "));
  std::vector<InterpretedStep> results;
  for (const std::string& part :
       parts_of_answer(is_python(file) ? ask_python(file, question) : ask_caller(question), "")) {
    std::vector<std::string> words;
    boost::split(words, part, [](char letter) { return letter == ' '; });
    InterpretedStep& step =
        results.emplace_back(InterpretedStep{.digest = words.at(0), .digest_of_rows = words.at(1)});
    for (size_t at = 2; at < words.size(); ++at)
      step.observed.push_back(std::strtod(words[at].c_str(), nullptr));
  }
  return results;
}

}  // namespace halo
