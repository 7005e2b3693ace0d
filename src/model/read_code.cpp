#include "model/read_code.hpp"

#include <map>

#include "model/elf_sections.hpp"
#include "model/files.hpp"
#include "model/installation.hpp"

namespace halo {

std::filesystem::path header_of_read_code() { return installation().headers / "halo/detail/read_code.hpp"; }

void mark_as_read(const std::filesystem::path& object) {
  const Bytes compiled = read_file(object);
  std::map<uint64_t, uint64_t> detours;  // by their indices in the table of symbols
  for (const auto& names : {std::pair{"__cxa_guard_acquire", "halo_detour_of_static"},
                            std::pair{"pthread_once", "halo_detour_of_once"}}) {
    uint64_t index = 0, call = STN_UNDEF, detour = STN_UNDEF;
    for_each_symbol(compiled, SHT_SYMTAB, [&](std::string_view name, const GElf_Sym& symbol, size_t) {
      if (name == names.first) call = index;
      if (GELF_ST_TYPE(symbol.st_info) == STT_FUNC && name.find(names.second) != std::string_view::npos)
        detour = index;
      ++index;
    });
    if (call == STN_UNDEF || detour == STN_UNDEF) return;
    detours[call] = detour;
  }
  Bytes marked(ByteView{compiled});
  for_each_section(compiled, SHT_RELA, [&](Elf* elf, const GElf_Shdr& header, Elf_Data* table) {
    if (name_of_section(elf, header) == ".rela.text.halo_detours") return;
    GElf_Rela entry;
    for (int index = 0; gelf_getrela(table, index, &entry) != nullptr; ++index) {
      const auto detour = detours.find(GELF_R_SYM(entry.r_info));
      if (detour == detours.end()) continue;
      entry.r_info = GELF_R_INFO(detour->second, GELF_R_TYPE(entry.r_info));
      store(marked.data() + header.sh_offset + index * sizeof entry, entry);
    }
  });
  write_file(object, marked);
}

}  // namespace halo
