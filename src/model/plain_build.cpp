#include "model/plain_build.hpp"

#include <fmt/format.h>
#include <gelf.h>

#include <algorithm>
#include <future>
#include <iomanip>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "model/complex_arithmetic.hpp"
#include "model/files.hpp"
#include "model/included_data.hpp"
#include "model/initialisation.hpp"
#include "model/inspect_build.hpp"
#include "model/lane_width.hpp"
#include "model/optimiser_settings.hpp"
#include "model/purity.hpp"
#include "model/run_compiler.hpp"
#include "model/sources.hpp"
#include "model/zero_subtraction.hpp"
#include "model/zeroing.hpp"

namespace halo {
namespace {

/// cmake/HaloModel.cmake and scripts/packager/elf.py know this name too.
constexpr std::string_view section_name = ".halo_plain";
/// Beside an object is the stored::Source of it.
constexpr const char* source_suffix = ".source";

/// A library may be in any version of its language, and have parts that no model links. So only its settings
/// for the optimiser are left out, only its flags are checked, and nothing is zeroed.
std::string compile_for_library(const std::string& compile, const std::string& source,
                                const std::string& text, const std::string& object) {
  run_compiler(compile, fmt::format("-w -E {} -o {}", for_shell(source), for_shell(text)));
  const std::string written(text_of(read_file(text))),
      plain = without_optimiser_settings(written, /*keeps_threads=*/true);
  write_file(text, view_of(plain));
  const bool is_header = object.ends_with(".gch") || object.ends_with(".pch");
  if (!is_header) refuse_loose_flags(compile, text);
  const std::string input = plain == written || is_header ? for_shell(source) : "-w " + for_shell(text);
  const std::string order = text.ends_with(".ii") ? flags_for_order_alone(compile, text + ".plugin.ii") : "";
  return run_compiler(compile, fmt::format("{} -c {} -o {}", order, input, for_shell(object)));
}

}  // namespace

std::optional<Bytes> section_in(ByteView plugin, std::string_view wanted) {
  elf_version(EV_CURRENT);
  Bytes image(plugin);
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  size_t names = 0;
  if (elf_getshdrstrndx(elf.get(), &names) != 0) return std::nullopt;
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) == nullptr) continue;
    const char* name = elf_strptr(elf.get(), names, header.sh_name);
    if (name == nullptr || name != wanted) continue;
    const Elf_Data* data = elf_rawdata(section, nullptr);
    if (data == nullptr || data->d_buf == nullptr) break;
    return Bytes(ByteView(static_cast<const std::byte*>(data->d_buf), data->d_size));
  }
  return std::nullopt;
}

std::optional<Bytes> plain_build_in(ByteView plugin) { return section_in(plugin, section_name); }

std::string assembly_that_embeds(const std::filesystem::path& plain_build) {
  std::ostringstream source;
  source << ".section " << section_name << ",\"\",%progbits\n"
         << ".incbin " << std::quoted(plain_build.string()) << "\n"
         << ".section .note.GNU-stack,\"\",%progbits\n";
  return source.str();
}

std::string compile_plainly(std::vector<std::string> command, const std::string& last_flags) {
  const auto take_value_of = [&](std::string_view option) {
    const auto found = std::ranges::find(command, option);
    if (command.end() - found < 2)
      throw BadInput(fmt::format("the compiler's command has no {} FILE", option));
    std::string value = found[1];
    command.erase(found, found + 2);
    return value;
  };
  const std::string object = take_value_of("-o"), source = take_value_of("-c");
  const bool is_c = source.ends_with(".c");
  const std::string text = object + (is_c ? ".i" : ".ii");
  std::string compile;
  for (const std::string& word : command) compile += for_shell(word) + " ";
  const std::string as_given = compile;
  compile += last_flags;
  constexpr std::string_view only_for_cpp = " -fno-elide-constructors";
  if (const size_t at = compile.find(only_for_cpp); is_c && at != std::string::npos)
    compile.erase(at, only_for_cpp.size());
  if (last_flags.find("-DHALO_LIBRARY") != std::string::npos)
    return compile_for_library(compile, source, text, object);
  // A model's other files need not include halo.hpp.
  if (!is_c && !is_clang(compile)) compile += " -include halo/detail/gcc_padding.hpp";

  run_compiler(compile, fmt::format("-w -E {} -o {}", for_shell(source), for_shell(text)));
  const std::string written(text_of(read_file(text)));
  refuse_misread_data(written);
  write_file(text, view_of(without_optimiser_settings(
                       is_c ? written
                            : with_plain_complex_arithmetic(with_sound_initialisation(with_suspensions_marked(
                                                                compile, with_regex_out_of_line(written))))
                                  .append(mark_for_single_steps(written)))));
  if (!is_c && !is_clang(compile)) keep_zero_subtractions(compile, text);
  if (last_flags.find("-DHALO_PLAIN_BUILD") != std::string::npos) {
    auto purity = std::async(std::launch::async, check_purity, compile, text, object + ".probe.o");
    compile_and_inspect(compile + " -w -fno-lto", text, object + ".s");
    purity.get();
  } else {
    write_file(object + source_suffix,
               view_of(read_source(as_given, source, view_of(written)).SerializeAsString()));
  }
  // Warnings are right only for the source, in which the compiler can tell what macros wrote.
  if (text_of(read_file(text)) == written) return compile_with_zeroing(compile, source, "-c", object);
  return compile_with_zeroing(compile + " -w", text, "-c", object);
}

stored::Source source_of_objects(const std::vector<std::string>& objects) {
  stored::Source whole;
  bool is_complete = true;
  for (const std::string& object : objects) {
    stored::Source part;
    const std::string file = object + source_suffix;
    is_complete &= std::filesystem::exists(file) && part.ParseFromString(string_of(read_file(file)));
    add_source(part, whole);
  }
  if (!is_complete) whole.clear_units();
  whole.clear_text_checksum();  // The linker may be given more than these objects.
  return whole;
}

}  // namespace halo
