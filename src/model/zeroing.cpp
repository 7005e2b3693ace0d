#include "model/zeroing.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"
#include "model/llvm_zeroing.hpp"
#include "model/optimiser_settings.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

std::string plugin_flags() {
  // The last keeps the plug-in's folder out of the object.
  return fmt::format("-fplugin={} -flifetime-dse=2 -gno-record-gcc-switches", for_shell(plugin_for_gcc()));
}

/// A g++ can be built without support for any plug-in.
void refuse_gcc_without_plugins(const std::string& gcc, const fs::path& probe) {
  write_file(probe, view_of(std::string_view("void probe() {}\n")));
  const std::string input = " -w -fsyntax-only -x c++-cpp-output " + for_shell(probe);
  try {
    run_compiler(gcc, plugin_flags() + input);
  } catch (const BadInput& error) {
    run_compiler(gcc, input);  // its own flags may be at fault
    const std::string_view text = error.what();
    throw BadInput(fmt::format(
        "this g++ cannot load halo's plug-in, without which members that a constructor leaves unset would "
        "differ between nodes. Set HALO_CXX, or CMAKE_CXX_COMPILER, to clang++ or to a g++ that was not "
        "built "
        "with --disable-plugin. It says:{}",
        text.substr(std::min(text.find('\n'), text.size()))));
  }
}

}  // namespace

fs::path plugin_for_gcc() { return fs::absolute(installation().libraries / "halo/zeroing_plugin.so"); }

std::string flags_for_order_alone(const std::string& compile, const fs::path& probe) {
  if (is_clang(compile)) return "";
  refuse_gcc_without_plugins(compile, probe);
  // Constructors then have no mark to turn into zeros, and the assignment of a struct stays a call, which the
  // plug-in can order.
  return plugin_flags() + " -flifetime-dse=1 -fno-elide-constructors";
}

std::string compile_with_zeroing(const std::string& compile, const fs::path& input, const std::string& stage,
                                 const fs::path& output, const fs::path& source,
                                 const PrecompiledHeaders& headers) {
  const std::string ending = fmt::format("{} -o {}", stage, for_shell(output));
  if (!is_clang(compile)) {
    refuse_gcc_without_plugins(compile, output.string() + ".plugin.ii");
    return headers.compile(fmt::format("{} {}", compile, plugin_flags()), input, ending, source);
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
  return warnings + run_compiler(compile,
                                 fmt::format("-Qunused-arguments -x ir {} {}", for_shell(code), ending),
                                 source);
}

}  // namespace halo
