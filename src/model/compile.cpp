#include "model/compile.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <iomanip>
#include <set>
#include <sstream>
#include <string>
#include <system_error>

#include "base/checksum.hpp"
#include "base/scratch_folder.hpp"
#include "model/files.hpp"
#include "model/hints.hpp"
#include "model/installation.hpp"
#include "model/purity.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view common_flags =
    "-std=c++20 -DNDEBUG -fPIC -fvisibility=hidden -fvisibility-inlines-hidden "
    "-fopenmp-simd " HALO_FLOAT_FLAGS;
/// Line tables, so that a crash can name its line. They do not change the code.
constexpr std::string_view plugin_flags = "-O3 -Wall -g1 -gz -shared";
/// Hints are found in English messages. The working folder goes into the line tables, under the name in PWD,
/// and must not make two plug-ins of one source differ.
constexpr std::string_view compiler_environment = "LC_ALL=C PWD=/proc/self/cwd";
constexpr int command_not_found = 127;

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

std::string for_shell(const fs::path& path) {
  std::string text = "'";
  for (const char letter : path.string()) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + "'";
}

/// Returns what the compiler printed. As in make, $CXX may be several words.
/// With a `source`, halo's hints about it come before the compiler's errors.
std::string run_compiler(const std::string& compiler, const std::string& arguments,
                         const fs::path& source = {}) {
  FILE* pipe = popen(fmt::format("{} {} {} 2>&1", compiler_environment, compiler, arguments).c_str(), "re");
  if (pipe == nullptr) throw std::system_error(errno, std::generic_category(), "cannot start the compiler");
  std::string output;
  std::array<char, 4096> buffer;
  while (const size_t count = std::fread(buffer.data(), 1, buffer.size(), pipe)) {
    output.append(buffer.data(), count);
  }
  const int status = pclose(pipe);
  if (status == 0) return output;
  if (!WIFEXITED(status)) throw std::runtime_error("the compiler was interrupted");
  if (WEXITSTATUS(status) == command_not_found) {
    throw BadInput(fmt::format("there is no compiler '{}': install g++, or set CXX", compiler));
  }
  throw BadInput("it does not compile:\n" + (source.empty() ? output : with_hints(output, source)));
}

fs::path cache_folder() {
  if (!environment("HALO_CACHE").empty()) return environment("HALO_CACHE");
  if (!environment("XDG_CACHE_HOME").empty()) return fs::path(environment("XDG_CACHE_HOME")) / "halo";
  if (!environment("HOME").empty()) return fs::path(environment("HOME")) / ".cache/halo";
  throw BadInput("there is nowhere to keep its plug-in: set HALO_CACHE to a folder");
}

ScratchFolder scratch_in(const fs::path& cache) {
  try {
    // Whoever could write here could have their code run.
    if (fs::create_directories(cache)) fs::permissions(cache, fs::perms::owner_all);
    return ScratchFolder(cache);
  } catch (const std::system_error&) {
    throw BadInput(fmt::format("cannot write in {}: set HALO_CACHE to another folder", cache.string()));
  }
}

/// An optimiser folds exp(1.0) and inlines distributions, so purity is judged on a build that does neither.
void build_probe(const std::string& compiler, const fs::path& text, const fs::path& object) {
  run_compiler(compiler, fmt::format("{} -O0 -w -fno-builtin-{} -c {} -o {}", common_flags,
                                     fmt::join(inexact_functions(), " -fno-builtin-"), for_shell(text),
                                     for_shell(object)));
}

/// Returns the compiler's warnings.
std::string build_plugin(const std::string& compiler, const fs::path& source, const fs::path& text,
                         const fs::path& plugin) {
  return run_compiler(compiler,
                      fmt::format("{} {} {} -o {} -L{} -l:libsleef.so.3", common_flags, plugin_flags,
                                  for_shell(text), for_shell(plugin), for_shell(installation().libraries)),
                      source);
}

/// Reads the line markers of preprocessed text, `# LINE "FILE" FLAGS`. Flag 3 marks a system header.
std::vector<fs::path> own_files_in(ByteView text) {
  std::set<fs::path> files;
  std::istringstream lines{std::string(text_of(text))};
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("# ")) continue;
    std::istringstream marker(line.substr(2));
    int number = 0;
    std::string name, flags;
    marker >> number >> std::quoted(name);
    std::getline(marker, flags);
    if (flags.find('3') == std::string::npos) files.insert(name);
  }
  return {files.begin(), files.end()};
}

bool is_clang(const std::string& compiler) {
  return run_compiler(compiler, "--version").find("clang") != std::string::npos;
}

}  // namespace

std::string usual_compiler() {
  if (!environment("HALO_CXX").empty()) return environment("HALO_CXX");
  const fs::path own = installation().libraries / "halo/compiler/c++";
  if (fs::exists(own)) return for_shell(own);
  return environment("CXX").empty() ? "c++" : environment("CXX");
}

std::optional<std::string> other_compiler() {
  const bool usual_is_clang = is_clang(usual_compiler());
  const std::string other = usual_is_clang ? "g++" : "clang++";
  try {
    if (is_clang(other) != usual_is_clang) return other;
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): it is not installed
  }
  return std::nullopt;
}

BuiltModel compile_model(const fs::path& source, const std::string& compiler) {
  const fs::path cache = cache_folder();
  const ScratchFolder scratch = scratch_in(cache);

  // The very text that names the cache's entry is compiled, so an edit meanwhile cannot poison it.
  const fs::path text = scratch / "model.ii";
  run_compiler(compiler, fmt::format("{} -O3 -isystem {} -E -x c++ {} -o {}", common_flags,
                                     for_shell(installation().headers), for_shell(fs::absolute(source)),
                                     for_shell(text)));
  Bytes identity = read_file(text);
  BuiltModel built{.sources = checksums_of(own_files_in(identity))};
  identity.append(view_of(
      fmt::format("{} {} {} {}", compiler, common_flags, plugin_flags, run_compiler(compiler, "--version"))));
  built.plugin = cache / fmt::format("{}-{:016x}.so", source.stem().string(), checksum(identity));

  // Warnings are kept beside the plug-in, so that they are shown every time and not only the first.
  const fs::path warnings = fs::path(built.plugin).replace_extension(".warnings");
  if (fs::exists(built.plugin)) {
    if (fs::exists(warnings)) built.warnings = text_of(read_file(warnings));
    return built;
  }
  auto probe = std::async(std::launch::async, build_probe, compiler, text, scratch / "probe.o");
  built.warnings = build_plugin(compiler, source, text, scratch / "model.so");
  probe.get();
  refuse_impure(read_file(scratch / "probe.o"));
  if (!built.warnings.empty()) {
    write_file(scratch / "warnings", view_of(built.warnings));
    fs::rename(scratch / "warnings", warnings);
  }
  fs::rename(scratch / "model.so", built.plugin);
  return built;
}

}  // namespace halo
