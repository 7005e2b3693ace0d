// Reads the sections and symbols of an object or a plug-in.
#pragma once

#include <gelf.h>

#include <memory>
#include <string_view>

#include "base/bytes.hpp"

namespace halo {

/// Calls `visit(elf, header, data)` for each section of that type.
void for_each_section(ByteView library, uint32_t type, const auto& visit) {
  elf_version(EV_CURRENT);
  Bytes image(library);
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  if (gelf_getclass(elf.get()) != ELFCLASS64) return;  // the loader refuses it, and says why
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) != nullptr && header.sh_type == type)
      visit(elf.get(), header, elf_getdata(section, nullptr));
  }
}

/// Calls `visit(name, symbol, offset in the file)` for each symbol in the tables of that type.
void for_each_symbol(ByteView library, uint32_t type, const auto& visit) {
  for_each_section(library, type, [&](Elf* elf, const GElf_Shdr& header, Elf_Data* table) {
    GElf_Sym symbol;
    for (int index = 0; gelf_getsym(table, index, &symbol) != nullptr; ++index) {
      const char* name = elf_strptr(elf, header.sh_link, symbol.st_name);
      if (name != nullptr) visit(name, symbol, header.sh_offset + index * sizeof(Elf64_Sym));
    }
  });
}

inline std::string_view name_of_section(Elf* elf, const GElf_Shdr& header) {
  size_t names = 0;
  const char* name = elf_getshdrstrndx(elf, &names) == 0 ? elf_strptr(elf, names, header.sh_name) : nullptr;
  return name != nullptr ? name : "";
}

}  // namespace halo
