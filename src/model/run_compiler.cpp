#include "model/run_compiler.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <regex>

#include "base/error.hpp"
#include "model/hints.hpp"
#include "model/shell.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// Hints are found in English messages. The working folder goes into the line tables, under the name in PWD,
/// and must not make two plug-ins of one source differ.
constexpr std::string_view compiler_environment = "LC_ALL=C PWD=/proc/self/cwd";
constexpr int command_not_found = 127;

/// `before` is what the shell is given before the compiler's command.
std::string run(const std::string& before, const std::string& compiler, const std::string& arguments,
                const fs::path& source) {
  std::string output;
  const int status = run_in_shell(fmt::format("{}{} {} 2>&1", before, compiler, arguments), &output);
  if (status == 0) return output;
  if (!WIFEXITED(status)) throw std::runtime_error("the compiler was interrupted");
  if (WEXITSTATUS(status) == command_not_found) {
    throw BadInput(
        fmt::format("there is no compiler '{}': install it, or set HALO_CXX to another", compiler));
  }
  throw BadInput("it does not compile:\n" + (source.empty() ? output : with_hints(output, source)));
}

}  // namespace

std::string for_shell(const fs::path& path) {
  std::string text = "'";
  for (const char letter : path.string()) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

std::string run_compiler(const std::string& compiler, const std::string& arguments, const fs::path& source) {
  return run(fmt::format("{} ", compiler_environment), compiler, arguments, source);
}

std::string run_linker(const std::string& compiler, const std::string& arguments, const fs::path& folder) {
  static const std::regex relative_program(R"(^[\w.][\w.+-]*/)");
  const std::string home =
      std::regex_search(compiler, relative_program) ? for_shell(fs::current_path() / "") : "";
  return run(fmt::format("cd {} && {} {}", for_shell(folder), compiler_environment, home), compiler,
             arguments, {});
}

bool is_clang(const std::string& compiler) {
  return run_compiler(compiler, "--version").find("clang") != std::string::npos;
}

}  // namespace halo
