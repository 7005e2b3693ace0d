#include "model/source_lines.hpp"

#include <dlfcn.h>
#include <dwarf.h>
#include <elfutils/libdw.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

namespace halo {
namespace {

constexpr size_t most_lines = 4;

/// The lines found so far, innermost first. Recursion adds each only once.
class LineList {
 public:
  void add(const char* file, uint64_t number) {
    if (file == nullptr || number == 0) return;
    if (const char* header = std::strstr(file, "/include/halo/"))
      outermost_header_ = header + std::strlen("/include/");
    if (!is_users(file)) return;
    // This is the compiler's working folder (run_compiler.cpp), which a relative name in a #line gets.
    constexpr std::string_view working_folder = "/proc/self/cwd/";
    if (std::string_view(file).starts_with(working_folder)) file += working_folder.size();
    // A translation's own lines, such as those of Python's arithmetic, mean nothing to the model's author.
    const bool is_of_python =
        std::string_view(file).ends_with(".py") || std::strstr(file, "<cell of ") != nullptr;
    if (is_of_python && !std::exchange(has_python_, true)) lines_.clear();
    if (has_python_ && !is_of_python) return;
    std::string line = fmt::format("{}:{}", file, number);
    if (lines_.size() < most_lines && std::ranges::count(lines_, line) == 0)
      lines_.push_back(std::move(line));
  }

  std::string text() const { return fmt::to_string(fmt::join(lines_, ", called from ")); }
  std::string place() const { return lines_.empty() ? outermost_header_ : lines_.front(); }

 private:
  static bool is_users(std::string_view file) {
    const auto holds = [&](const char* part) { return file.find(part) != std::string_view::npos; };
    return std::ranges::none_of(std::array{"/include/halo/", "/include/Random123/", "/include/hwy/",
                                           "/include/c++/", "/usr/include/", "/usr/lib/"},
                                holds);
  }

  std::vector<std::string> lines_;
  std::string outermost_header_;
  bool has_python_ = false;
};

uint64_t number_in(Dwarf_Die& entry, unsigned name) {
  Dwarf_Attribute attribute;
  Dwarf_Word value = 0;
  dwarf_formudata(dwarf_attr(&entry, name, &attribute), &value);
  return value;
}

/// Adds the places from which the code at `address` was inlined into `scope`.
void add_inlined_calls(Dwarf_Die& scope, Dwarf_Addr address, Dwarf_Files* files, LineList& lines) {
  Dwarf_Die inner;
  for (int end = dwarf_child(&scope, &inner); end == 0; end = dwarf_siblingof(&inner, &inner)) {
    const bool has_code =
        dwarf_hasattr(&inner, DW_AT_low_pc) != 0 || dwarf_hasattr(&inner, DW_AT_ranges) != 0;
    if (has_code && dwarf_haspc(&inner, address) != 1) continue;
    add_inlined_calls(inner, address, files, lines);
    if (!has_code || dwarf_tag(&inner) != DW_TAG_inlined_subroutine) continue;
    lines.add(dwarf_filesrc(files, number_in(inner, DW_AT_call_file), nullptr, nullptr),
              number_in(inner, DW_AT_call_line));
  }
}

void add_lines_at(Dwarf* plugin, Dwarf_Addr address, LineList& lines) {
  Dwarf_Die unit;
  for (Dwarf_CU* at = nullptr; dwarf_get_units(plugin, at, &at, nullptr, nullptr, &unit, nullptr) == 0;) {
    Dwarf_Files* files = nullptr;
    if (dwarf_haspc(&unit, address) != 1 || dwarf_getsrcfiles(&unit, &files, nullptr) != 0) continue;
    int number = 0;
    if (Dwarf_Line* line = dwarf_getsrc_die(&unit, address); dwarf_lineno(line, &number) == 0)
      lines.add(dwarf_linesrc(line, nullptr, nullptr), number);
    add_inlined_calls(unit, address, files, lines);
  }
}

/// The name of a plug-in that was loaded from memory is /proc/PID/fd/N, which can be opened like any other.
bool is_plugin(const char* name) {
  void* library = dlopen(name, RTLD_NOW | RTLD_NOLOAD);
  return library != nullptr && dlsym(library, "halo_make_plugin") != nullptr;
}

struct LoadedCode {
  std::string file;
  uintptr_t base = 0, first = 0, end = 0;
};

/// Copies, since a model may be unloaded meanwhile.
std::vector<LoadedCode> loaded_code() {
  std::vector<LoadedCode> all;
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void* list) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
          const uintptr_t first = object->dlpi_addr + segment.p_vaddr;
          static_cast<std::vector<LoadedCode>*>(list)->push_back(
              {object->dlpi_name, object->dlpi_addr, first, first + segment.p_memsz});
        }
        return 0;
      },
      &all);
  return all;
}

}  // namespace

void name_places(std::map<uintptr_t, std::string>& places) {
  for (const auto& [name, base, first, end] : loaded_code()) {
    const auto from = places.lower_bound(first), to = places.lower_bound(end);
    if (name.empty() || from == to) continue;
    if (!name.starts_with("/proc/")) {
      for (auto place = from; place != to; ++place) place->second = name.substr(name.rfind('/') + 1);
      continue;
    }
    const int file = open(name.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    Dwarf* const plugin = file >= 0 ? dwarf_begin(file, DWARF_C_READ) : nullptr;
    for (auto place = from; place != to; ++place) {
      LineList lines;
      if (plugin != nullptr) add_lines_at(plugin, place->first - base, lines);
      place->second = lines.place();
    }
    dwarf_end(plugin);
    if (file >= 0) close(file);
  }
}

std::string source_lines_of(const CallStack& stack) {
  LineList lines;
  for (const uintptr_t address : stack.addresses()) {
    Dl_info object;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): it is only looked up
    if (dladdr(reinterpret_cast<const void*>(address), &object) == 0 || !is_plugin(object.dli_fname))
      continue;
    const int file = open(object.dli_fname, O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;
    if (Dwarf* plugin = dwarf_begin(file, DWARF_C_READ)) {
      add_lines_at(plugin, address - reinterpret_cast<uintptr_t>(object.dli_fbase), lines);
      dwarf_end(plugin);
    }
    close(file);
  }
  return lines.text();
}

}  // namespace halo
