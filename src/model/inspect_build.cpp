#include "model/inspect_build.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <sstream>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/isolation.hpp"
#include "model/optimiser_settings.hpp"
#include "model/run_compiler.hpp"
#include "model/zeroing.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// How the names of instructions begin.
using Prefixes = std::initializer_list<std::string_view>;

#ifdef __x86_64__
// Not fldcw: compilers use it to convert a long double to an integer.
const Prefixes mode_instructions = {"ldmxcsr", "vldmxcsr", "stmxcsr", "vstmxcsr", "fxrstor", "xrstor"};
const Prefixes approximations = {"rcp", "vrcp", "rsqrt", "vrsqrt"};
const Prefixes questions = {"rdtsc", "rdpmc",  "rdpid",   "rdrand",  "rdseed",
                            "cpuid", "xgetbv", "syscall", "sysenter"};
const Prefixes x87_arithmetic = {"fadd", "fsub", "fmul", "fdiv", "fiadd", "fisub", "fimul", "fidiv", "fsqrt"};
#else
const Prefixes mode_instructions = {}, approximations = {}, questions = {}, x87_arithmetic = {};
#endif

/// Compilers indent each instruction by a tab, and do not indent labels.
std::optional<std::string> find_instruction(std::string_view assembly, Prefixes prefixes) {
  for (const std::string_view prefix : prefixes) {
    const size_t at = assembly.find(fmt::format("\n\t{}", prefix));
    if (at == std::string_view::npos) continue;
    const std::string_view line = assembly.substr(at + 2);
    return std::string(line.substr(0, line.find_first_of(" \t\n")));
  }
  return std::nullopt;
}

/// g++ copies an `asm` as it stands, between #APP and #NO_APP. This spells its statements as compilers do.
std::string inline_statements(std::string_view assembly) {
  std::string statements;
  for (size_t at = 0; (at = assembly.find("#APP\n", at)) != std::string_view::npos; ++at) {
    std::string text(assembly.substr(at, assembly.find("#NO_APP", at) - at));
    std::ranges::transform(text, text.begin(), [](unsigned char letter) { return std::tolower(letter); });
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      std::istringstream parts(line.substr(0, line.find_first_of("#\"")));
      for (std::string part; std::getline(parts, part, ';');) {
        const size_t start = part.find_first_not_of(" \t", part.rfind(':') + 1);  // after any label
        if (start != std::string::npos) statements += "\n\t" + part.substr(start);
      }
    }
  }
  return statements;
}

void refuse_questions(std::string_view assembly, const fs::path& text) {
  const auto name = find_instruction(assembly, questions);
  if (!name || mentions_outside_calls(text_of(read_file(text)))) return;
  throw BadInput(
      fmt::format("it asks the machine, with the instruction {}, and each node would get another answer: use "
                  "self.step(), "
                  "the agent's own random numbers, or a parameter",
                  *name));
}

void refuse_instructions(std::string_view assembly) {
  if (const auto name = find_instruction(assembly, mode_instructions)) {
    throw BadInput(
        fmt::format("it sets or reads the processor's floating-point mode, with the instruction {}: "
                    "remove _mm_setcsr, _MM_SET_ROUNDING_MODE and the like",
                    *name));
  }
  if (const auto name = find_instruction(assembly, approximations)) {
    throw BadInput(fmt::format(
        "it has the instruction {}, whose result differs between processors: use 1 / x or 1 / std::sqrt(x)",
        *name));
  }
}

/// A long double of 128 bits is computed in software, so what is then left to the x87 is of another type.
void refuse_x87_doubles(const std::string& compile, const fs::path& assembly) {
  run_compiler(compile, fmt::format("-mlong-double-128 -S -o {}", for_shell(assembly)));
  if (!find_instruction(text_of(read_file(assembly)), x87_arithmetic)) return;
  throw BadInput(
      "it computes doubles or floats with the x87, which rounds them differently: "
      "remove fpmath=387, no-sse2 and the like from its target attributes, pragmas and flags");
}

/// In g++'s dump, a function's attributes are on the line before its name. A pragma is shown as one too.
void refuse_remaining_settings(std::string_view dump) {
  std::istringstream lines{std::string(dump)};
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("__attribute__((")) continue;
    if (line.find("(optimize (") == std::string::npos && line.find(" optimize (") == std::string::npos)
      continue;
    std::getline(lines, line);
    throw BadInput(fmt::format(
        "halo cannot leave an optimize attribute or pragma out of its plain build: remove it from {}", line));
  }
}

}  // namespace

void refuse_loose_flags(const std::string& compile, const fs::path& text) {
  const fs::path probe =
      fs::path(text).replace_extension(text.extension() == ".i" ? ".flags.c" : ".flags.cpp");
  const fs::path code = fs::path(probe).replace_extension(".ll");
  write_file(code, {});
  write_file(probe, view_of(std::string_view(R"(
#if defined __GCC_IEC_559 && (__GCC_IEC_559 == 0 || (__ROUNDING_MATH__ && !defined HALO_LIBRARY))
#error halo_loose_flag
#endif
#if defined __x86_64__ && __LDBL_MANT_DIG__ != 64
#error halo_loose_flag
#endif
typedef char halo_loose_flag[sizeof 1.0 == 8 ? 1 : -1];
double halo_probe(double a, double b, double c) { return a * b + c / a; }
)")));
  try {
    const std::string stage = is_clang(compile) ? "-S -emit-llvm -o " + for_shell(code) : "-fsyntax-only";
    run_compiler(compile, fmt::format("-w -MD -MF /dev/null {} {}", stage, for_shell(probe)));
  } catch (const BadInput& error) {
    if (std::string_view(error.what()).find("halo_loose_flag") == std::string_view::npos) throw;
    throw BadInput(
        "a flag of its compiler changes the results of arithmetic: remove -fsingle-precision-constant, "
        "-frounding-math, -mlong-double-64 and the like");
  }
  refuse_loose_instructions(text_of(read_file(code)));
}

void compile_and_inspect(const std::string& compile, const fs::path& text, const fs::path& assembly,
                         const PrecompiledHeaders& headers) {
  refuse_loose_flags(compile, text);
  const fs::path dump = fs::path(assembly).replace_extension(".gimple");
  write_file(dump, {});  // g++ writes none for a file without functions
  compile_with_zeroing(compile, text, is_clang(compile) ? "-S" : "-S -fdump-tree-gimple=" + for_shell(dump),
                       assembly, {}, headers);
  refuse_remaining_settings(text_of(read_file(dump)));
  std::string code = string_of(read_file(assembly));
  code += inline_statements(code);
  refuse_instructions(code);
  refuse_questions(code, text);
  if (find_instruction(code, x87_arithmetic))
    refuse_x87_doubles(compile + " " + for_shell(text), fs::path(assembly).replace_extension(".128.s"));
}

}  // namespace halo
