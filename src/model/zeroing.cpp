#include "model/zeroing.hpp"

#include <fmt/format.h>

#include <set>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/llvm_zeroing.hpp"
#include "model/optimiser_settings.hpp"
#include "model/own_code.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

std::string plugin_flags() {
  // The last keeps the plug-in's folder out of the object.
  return fmt::format("-fplugin={} -flifetime-dse=2 -gno-record-gcc-switches",
                     for_shell(fs::absolute(installation().libraries / "halo/zeroing_plugin.so")));
}

/// Empty if this g++ takes the plug-in. One can be built without support for any.
std::string warning_of_missing_plugin(const std::string& gcc, const fs::path& probe) {
  write_file(probe, view_of(std::string_view("void probe() {}\n")));
  const std::string input = " -w -fsyntax-only -x c++-cpp-output " + for_shell(probe);
  try {
    run_compiler(gcc, plugin_flags() + input);
    return "";
  } catch (const BadInput&) {
    run_compiler(gcc, input);  // its own flags may be at fault
  }
  return "warning: this g++ cannot load halo's plug-in. So members that a constructor leaves unset are not "
         "zero, and two draws in one expression may come in another order than with other compilers\n";
}

}  // namespace

std::string flags_for_order_alone(const std::string& compile, const fs::path& probe) {
  if (is_clang(compile) || !warning_of_missing_plugin(compile, probe).empty()) return "";
  return plugin_flags() + " -flifetime-dse=1";  // constructors then have no mark to turn into zeros
}

std::string with_suspensions_marked(const std::string& compile, std::string text) {
  if (text.find("co_await") == std::string::npos && text.find("co_yield") == std::string::npos) return text;
  if (is_clang(compile)) return text;
  const OwnCode code(text, [](std::string_view) { return true; });
  const auto has_statements = [&](size_t at) {
    return code[at] == "{" && code[at - 1] != "(" &&
           code.find(at + 1, {";", "if", "for", "while", "switch"}) < code.token(at).last;
  };
  std::set<size_t, std::greater<>> ends;
  for (size_t at = 0; at < code.size(); ++at) {
    if (!code.is_any(at, {"co_await", "co_yield"}) || code[at - 1] == "operator") continue;
    size_t block = code.token(at).parent;
    while (block != OwnCode::none && !has_statements(block)) block = code.token(block).parent;
    if (block != OwnCode::none && code.is_block(block)) ends.insert(code.token(code.token(block).last).begin);
  }
  for (const size_t end : ends) text.insert(end, "{ [[maybe_unused]] int halo_after_suspensions; }");
  return text;
}

std::string compile_with_zeroing(const std::string& compile, const fs::path& input, const std::string& stage,
                                 const fs::path& output, const fs::path& source) {
  const auto finish = [&](const std::string& flags, const fs::path& from) {
    return run_compiler(
        compile, fmt::format("{} {} {} -o {}", flags, for_shell(from), stage, for_shell(output)), source);
  };
  if (!is_clang(compile)) {
    const std::string warning = warning_of_missing_plugin(compile, output.string() + ".plugin.ii");
    return warning + finish(warning.empty() ? plugin_flags() : "", input);
  }
  const fs::path code = output.string() + ".ll";
  const std::string warnings =
      run_compiler(compile,
                   fmt::format("-Xclang -disable-llvm-passes -fno-discard-value-names -S -emit-llvm {} -o {}",
                               for_shell(input), for_shell(code)),
                   source);
  const Bytes emitted = read_file(code);
  refuse_loose_instructions(text_of(emitted));
  write_file(code, view_of(with_zeroing(text_of(emitted))));
  return warnings + finish("-Qunused-arguments -x ir", code);
}

}  // namespace halo
