#include "model/plain_build.hpp"

#include <fmt/format.h>
#include <gelf.h>

#include <algorithm>
#include <iomanip>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/inspect_build.hpp"
#include "model/optimiser_settings.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

/// cmake/HaloModel.cmake and scripts/packager/elf.py know this name too.
constexpr std::string_view section_name = ".halo_plain";

}  // namespace

std::optional<Bytes> plain_build_in(ByteView plugin) {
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
    if (name == nullptr || name != section_name) continue;
    const Elf_Data* data = elf_rawdata(section, nullptr);
    if (data == nullptr || data->d_buf == nullptr) break;
    return Bytes(ByteView(static_cast<const std::byte*>(data->d_buf), data->d_size));
  }
  return std::nullopt;
}

std::string assembly_that_embeds(const std::filesystem::path& plain_build) {
  std::ostringstream source;
  source << ".section " << section_name << ",\"\",%progbits\n"
         << ".incbin " << std::quoted(plain_build.string()) << "\n"
         << ".section .note.GNU-stack,\"\",%progbits\n";
  return source.str();
}

void compile_plainly(std::vector<std::string> command, const std::string& last_flags) {
  const auto value_of = [&](std::string_view option) -> std::string& {
    const auto found = std::ranges::find(command, option);
    if (command.end() - found < 2)
      throw BadInput(fmt::format("the compiler's command has no {} FILE", option));
    return found[1];
  };
  const std::string object = value_of("-o"), text = object + (value_of("-c").ends_with(".c") ? ".i" : ".ii");
  const auto output = std::ranges::find(command, "-o");
  command.erase(output, output + 2);
  const auto compile = [&] {
    std::string words;
    for (const std::string& word : command) words += for_shell(word) + " ";
    return words + last_flags + " -w";
  };
  run_compiler(compile(), "-E -o " + for_shell(text));
  write_file(text, view_of(without_optimiser_settings(text_of(read_file(text)))));
  value_of("-c") = text;
  compile_and_inspect(compile() + " -fno-lto", object + ".s");
  run_compiler(compile(), "-o " + for_shell(object));
}

}  // namespace halo
