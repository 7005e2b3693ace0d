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

/// Without warnings, since the flags may be those of a file in C.
constexpr const char* empty_input = " -w -fsyntax-only -x c++-cpp-output /dev/null";

/// Flags for a zeroing_plugin.so in `folder`. Throws BadInput if that was built for another g++.
std::string tried_plugin_flags(const std::string& gcc, const fs::path& folder) {
  const std::string flags = "-fplugin=" + for_shell(fs::absolute(folder / "zeroing_plugin.so"));
  run_compiler(gcc, flags + empty_input);
  return flags + " -flifetime-dse=2 -gno-record-gcc-switches";  // the folder stays out of the object
}

/// halo brings the plug-in for the g++ of its own build. For any other, it is built in `spare_folder`.
std::string plugin_flags(const std::string& gcc, const fs::path& spare_folder) {
  try {
    return tried_plugin_flags(gcc, installation().libraries / "halo");
  } catch (const BadInput&) {
    run_compiler(gcc, empty_input);  // its own flags may be at fault
  }
  const std::string found = run_compiler(gcc, "-print-file-name=plugin");
  fs::create_directory(spare_folder);
  try {
    // These undo what the model's own flags may ask for.
    const std::string plainly =
        gcc + " -w -O0 -fvisibility=default -fno-sanitize=all -fno-lto -MD -MF /dev/null";
    run_compiler(
        plainly,
        fmt::format("-shared -fno-rtti -isystem {0} -idirafter {1} -x c++ {1}/gcc_plugin.cpp -lstdc++ -o {2}",
                    for_shell(fs::path(found.substr(0, found.find('\n'))) / "include"),
                    for_shell(installation().shared_files / "zeroing"),
                    for_shell(spare_folder / "zeroing_plugin.so")));
    return tried_plugin_flags(gcc, spare_folder);
  } catch (const BadInput& error) {
    throw BadInput(fmt::format(
        "this g++ cannot take the plug-in by which halo zeroes unset members. Install its headers for "
        "plug-ins (gcc-N-plugin-dev or gcc-plugin-devel), or use halo's usual g++, or clang++. "
        "As for that plug-in, {}",
        error.what()));
  }
}

}  // namespace

std::string compile_with_zeroing(const std::string& compile, const fs::path& input, const std::string& stage,
                                 const fs::path& output, const fs::path& source) {
  const auto finish = [&](const std::string& flags, const fs::path& from) {
    return run_compiler(
        compile, fmt::format("{} {} {} -o {}", flags, for_shell(from), stage, for_shell(output)), source);
  };
  if (!is_clang(compile)) return finish(plugin_flags(compile, output.string() + ".zeroing"), input);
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
