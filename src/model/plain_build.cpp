#include "model/plain_build.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <iomanip>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "model/assigned_choices.hpp"
#include "model/complex_arithmetic.hpp"
#include "model/elf_sections.hpp"
#include "model/files.hpp"
#include "model/included_data.hpp"
#include "model/initialisation.hpp"
#include "model/inspect_build.hpp"
#include "model/lane_width.hpp"
#include "model/optimiser_settings.hpp"
#include "model/purity.hpp"
#include "model/read_code.hpp"
#include "model/run_compiler.hpp"
#include "model/sources.hpp"
#include "model/suspensions.hpp"
#include "model/unvouched_code.hpp"
#include "model/zero_subtraction.hpp"
#include "model/zeroing.hpp"

namespace halo {
namespace {

/// cmake/HaloModel.cmake and scripts/packager/elf.py know this name too.
constexpr std::string_view section_name = ".halo_plain";
/// Beside an object is the stored::Source of it.
constexpr const char* source_suffix = ".source";
/// For a file with statics, since only an object with machine code can be marked as read.
constexpr const char* without_link_time_optimisation = " -fno-lto";

/// A library may be in any version of its language, and have parts that no model links. So only its settings
/// for the optimiser are left out, only its flags, statics and suspensions are checked, and nothing is
/// zeroed.
std::string compile_for_library(std::string compile, const std::string& source, const std::string& text,
                                const std::string& object) {
  const bool is_header = object.ends_with(".gch") || object.ends_with(".pch"), is_cpp = text.ends_with(".ii");
  if (is_cpp && !is_header) compile += " -include " + for_shell(header_of_read_code());
  run_compiler(compile, fmt::format("-w -E {} -o {}", for_shell(source), for_shell(text)));
  const std::string written(text_of(read_file(text)));
  std::string plain = without_optimiser_settings(written, /*keeps_threads=*/true);
  if (is_cpp && !is_clang(compile)) plain = with_ordered_choices(plain);
  const std::string order = is_cpp ? flags_for_order_alone(compile, text + ".plugin.ii") : "";
  const auto build = [&](const std::string& from, std::string_view flags) {
    write_file(text, view_of(from));
    const std::string input = from == written ? for_shell(source) : "-w " + for_shell(text);
    return run_compiler(compile, fmt::format("{} {} -c {} -o {}", order, flags, input, for_shell(object)));
  };
  if (is_header) return build(written, "");
  refuse_loose_flags(compile, text);
  if (!is_cpp) return build(plain, "");
  refuse_compound_suspensions(plain);
  const std::string checked = with_sound_initialisation(plain);
  try {
    std::string warnings = build(checked, checked != plain ? without_link_time_optimisation : "");
    mark_as_read(object);
    return warnings;
  } catch (const BadInput&) {
    if (checked == plain) throw;
  }
  return build(plain, "");  // The check needs C++14. Unmarked, its statics must be reached in setup.
}

}  // namespace

std::optional<Bytes> section_in(ByteView plugin, std::string_view wanted) {
  elf_version(EV_CURRENT);
  Bytes image(plugin);
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) == nullptr || name_of_section(elf.get(), header) != wanted) continue;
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
  if (!is_c) compile += " -include " + for_shell(header_of_read_code());

  run_compiler(compile, fmt::format("-w -E {} -o {}", for_shell(source), for_shell(text)));
  const std::string written(text_of(read_file(text)));
  refuse_misread_data(written);
  refuse_unvouched_code(written);
  std::string rewritten = written;
  if (!is_c) {
    refuse_compound_suspensions(written);
    const std::string checked = with_sound_initialisation(written);
    if (checked != written) compile += without_link_time_optimisation;
    rewritten =
        with_plain_complex_arithmetic(with_regex_out_of_line(checked)).append(mark_for_single_steps(written));
    if (!is_clang(compile)) rewritten = with_ordered_choices(rewritten);
  }
  write_file(text, view_of(without_optimiser_settings(rewritten)));
  if (!is_c && !is_clang(compile)) keep_zero_subtractions(compile, text, {});
  if (last_flags.find("-DHALO_PLAIN_BUILD") != std::string::npos) {
    auto purity = std::async(std::launch::async, check_purity, compile, text, object + ".probe.o",
                             PrecompiledHeaders());
    compile_and_inspect(compile + " -w -fno-lto", text, object + ".s", {});
    purity.get();
  } else {
    write_file(object + source_suffix,
               view_of(read_source(as_given, source, view_of(written)).SerializeAsString()));
  }
  // Warnings are right only for the source, in which the compiler can tell what macros wrote.
  std::string warnings = text_of(read_file(text)) == written
                             ? compile_with_zeroing(compile, source, "-c", object)
                             : compile_with_zeroing(compile + " -w", text, "-c", object);
  mark_as_read(object);
  return warnings;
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
