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

Translation translate_python(const std::filesystem::path& file) {
  const char* chosen = std::getenv("HALO_PYTHON");
  const std::string python = chosen != nullptr && *chosen != 0 ? chosen : "python3";
  const ScratchFolder scratch = scratch_in_cache();
  // What the file prints must not get among the command's events. HALO serves halosim.lang's exp and log.
  const std::string command =
      fmt::format("HALO={} {} {} {} {} {} >&2 </dev/null", for_shell(installation().program),
                  for_shell(python), for_shell(installation().shared_files / "translate.py"),
                  for_shell(installation().libraries / "halo/python/halosim"),
                  for_shell(absolute_without_dots(file)), for_shell(scratch / "answer"));
  const int status = std::system(command.c_str());  // NOLINT(cert-env33-c): every word is quoted
  if (!WIFEXITED(status)) throw std::runtime_error("Python was interrupted");
  if (!std::filesystem::exists(scratch / "answer")) {
    throw BadInput(fmt::format(
        "'{}' could not translate it: install Python 3.9 or later, or set HALO_PYTHON to such a program",
        python));
  }
  const std::string answer = string_of(read_file(scratch / "answer"));
  if (status != 0) throw BadInput("it cannot be translated:\n" + answer);

  std::vector<std::string> parts;
  boost::split(parts, answer, [](char letter) { return letter == 0; });
  Translation translation{.cpp = parts[0]};
  for (size_t at = 1; at + 1 < parts.size(); at += 2) {
    translation.python.push_back(file_at(parts[at], view_of(parts[at + 1])));
    translation.python.back().set_content(parts[at + 1]);
  }
  return translation;
}

}  // namespace halo
