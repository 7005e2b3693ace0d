#include "model/python.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <boost/algorithm/string/split.hpp>
#include <cstdlib>

#include "model/compile.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/run_compiler.hpp"
#include "model/sources.hpp"

namespace halo {

namespace {

/// Gives the parts of the answer of share/halo/translate.py. `rest` ends its command.
std::vector<std::string> ask_python(const std::filesystem::path& file, const std::string& rest,
                                    const std::string& failure) {
  const char* chosen = std::getenv("HALO_PYTHON");
  const std::string python = chosen != nullptr && *chosen != 0 ? chosen : "python3";
  const ScratchFolder scratch = scratch_in_cache();
  // HALO serves what the model uses of halo under CPython, such as exp and log.
  const std::string command =
      fmt::format("HALO={} {} {} {} {} {} {}", for_shell(installation().program), for_shell(python),
                  for_shell(installation().shared_files / "translate.py"),
                  for_shell(installation().libraries / "halo/python/halosim"),
                  for_shell(absolute_without_dots(file)), for_shell(scratch / "answer"), rest);
  const int status = std::system(command.c_str());  // NOLINT(cert-env33-c): every word is quoted
  if (!WIFEXITED(status)) throw std::runtime_error("Python was interrupted");
  if (!std::filesystem::exists(scratch / "answer")) {
    throw BadInput(fmt::format(
        "'{}' could not translate it: install Python 3.9 or later, or set HALO_PYTHON to such a program",
        python));
  }
  const std::string answer = string_of(read_file(scratch / "answer"));
  if (status != 0) throw BadInput(failure + answer);

  std::vector<std::string> parts;
  boost::split(parts, answer, [](char letter) { return letter == 0; });
  parts.pop_back();
  return parts;
}

}  // namespace

Translation translate_python(const std::filesystem::path& file) {
  // What the file prints must not get among the command's events.
  const std::vector<std::string> parts = ask_python(file, ">&2 </dev/null", "it cannot be translated:\n");
  Translation translation{.cpp = parts.at(0)};
  for (size_t at = 1; at + 1 < parts.size(); at += 2) {
    translation.python.push_back(file_at(parts[at], view_of(parts[at + 1])));
    translation.python.back().set_content(parts[at + 1]);
  }
  return translation;
}

std::vector<InterpretedStep> interpret_python(const std::filesystem::path& file, const Settings& settings,
                                              uint64_t seed, uint64_t steps) {
  std::string arguments = fmt::format("{} {}", seed, steps);
  for (const auto& [name, value] : settings)
    arguments += fmt::format(" {}", for_shell(fmt::format("{}={}", name, value)));
  const std::vector<std::string> parts = ask_python(file, arguments, "");
  std::vector<InterpretedStep> results;
  for (const std::string& part : parts) {
    std::vector<std::string> words;
    boost::split(words, part, [](char letter) { return letter == ' '; });
    InterpretedStep& step = results.emplace_back(InterpretedStep{.digest = words[0]});
    for (size_t at = 1; at < words.size(); ++at)
      step.observed.push_back(std::strtod(words[at].c_str(), nullptr));
  }
  return results;
}

}  // namespace halo
