#include "model/isolation.hpp"

#include <cxxabi.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gelf.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstddef>
#include <memory>
#include <set>
#include <string>

#include "base/error.hpp"
#include "model/elf_sections.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

using Names = std::initializer_list<std::string_view>;

// Off unless a model defines this symbol, since what it reads may differ between nodes: one such run had
// 2,686 agents of 3,000. It gains only that the model is accepted; nothing was measured. Turn it on if the
// outside calls change no result, as in writing a log. See journal/bugs/w6-impure-setup.md.
constexpr std::string_view exemption = "halo_outside_calls_change_no_result";
// Off unless a model defines this symbol, since a counter in a static gives other bits on each layout. It
// gains no speed. Turn it on if what rules write there changes no result, as with a log, a mutex or a cache.
// See journal/shared-writes.md.
constexpr std::string_view writing_exemption = "halo_shared_writes_change_no_result";
constexpr std::string_view waiting_mark = "halo_syscalls_only_wait";
constexpr std::string_view waiting_definition =
    "\nextern \"C\" [[gnu::visibility(\"default\")]] void halo_syscalls_only_wait() {}\n";
constexpr std::string_view how_to_go_on =
    "A run that was saved with this model can go on with the corrected one, by `halo run MODEL --from RUN`";

// These compute, allocate, print, wait or end the process. The rest of the C library is refused.
// clang-format off
const Names harmless_families = {
    "mem", "wmem", "str", "stp", "wcs", "ato", "ctype_", "cxa_", "assert", "stack_chk_", "pthread_mutex",
    "pthread_cond", "pthread_rwlock", "pthread_key_", "pthread_attr_"};
const Names not_of_those_families = {"strptime", "strftime", "wcsftime", "strfry"};  // time zone, chance
const Names harmless = {
    "malloc", "calloc", "realloc", "reallocarray", "free", "aligned_alloc", "posix_memalign", "mmap", "mmap64",
    "munmap", "mprotect", "madvise", "bcmp", "bcopy", "bzero", "explicit_bzero", "rawmemchr", "qsort", "qsort_r",
    "bsearch", "abs", "labs", "llabs", "imaxabs", "div", "ldiv", "lldiv", "imaxdiv", "ffs", "ffsl", "ffsll",
    "htonl", "htons", "ntohl", "ntohs", "isalnum", "isalpha", "isblank", "iscntrl", "isdigit", "isgraph",
    "islower", "isprint", "ispunct", "isspace", "isupper", "isxdigit", "tolower", "toupper",
    "printf", "fprintf", "sprintf", "snprintf", "asprintf", "dprintf", "vprintf", "vfprintf", "vsprintf",
    "vsnprintf", "vasprintf", "swprintf", "vswprintf", "sscanf", "vsscanf", "puts", "fputs", "putc", "fputc",
    "putchar", "fwrite", "fflush", "perror", "write", "overflow", "stdout", "stderr",
    "sleep", "usleep", "nanosleep", "sched_yield", "abort", "raise", "exit", "atexit",
    "setjmp", "_setjmp", "longjmp", "errno_location", "tls_get_addr", "libc_single_threaded", "pthread_once",
    "pthread_create", "pthread_join", "pthread_self", "pthread_equal", "pthread_getspecific", "pthread_setspecific"};
// clang-format on

/// The parts of the C++ library that read from outside, or change the process for later models.
const Names outside_in_cpp = {"std::basic_ifstream",
                              "std::basic_ofstream",
                              "std::basic_fstream",
                              "std::basic_filebuf",
                              "std::__basic_file",
                              "std::filesystem",
                              "std::cin",
                              "std::wcin",
                              "std::locale::global",
                              "std::pmr::set_default_resource",
                              "std::locale::locale(char const*)",
                              "std::thread::hardware_concurrency"};

/// How the names of the compilers' and halo's own libraries begin. Calls into them are judged by name.
const Names runtime_libraries = {"libc.",       "libm.",      "libmvec.",     "libdl.",
                                 "libpthread.", "librt.",     "ld-linux",     "libstdc++.",
                                 "libgcc_s.",   "libatomic.", "libsleef.",    "libasan.",
                                 "libubsan.",   "libtsan.",   "libclang_rt.", "libhalo-glibc."};

/// As for_each_symbol, for those that the loader sees.
void for_each_dynamic_symbol(ByteView library, const auto& visit) {
  for_each_symbol(library, SHT_DYNSYM, visit);
}

std::set<std::string> foreign_libraries_of(ByteView plugin) {
  std::set<std::string> names;
  for_each_section(plugin, SHT_DYNAMIC, [&](Elf* elf, const GElf_Shdr& header, Elf_Data* table) {
    GElf_Dyn entry;
    for (int index = 0; gelf_getdyn(table, index, &entry) != nullptr; ++index) {
      const char* name =
          entry.d_tag == DT_NEEDED ? elf_strptr(elf, header.sh_link, entry.d_un.d_val) : nullptr;
      const auto begins = [&](std::string_view start) { return std::string_view(name).starts_with(start); };
      if (name != nullptr && std::ranges::none_of(runtime_libraries, begins)) names.insert(name);
    }
  });
  return names;
}

bool is_in(const char* library_name, const char* symbol) {
  void* library = dlopen(library_name, RTLD_LAZY | RTLD_NOLOAD);  // it stays open anyway
  return library != nullptr && dlsym(library, symbol) != nullptr;
}

/// Before glibc 2.34 the C library was several files, and the package adds what those lack.
bool is_in_c_library(const char* name) {
  const auto has_it = [&](const char* library) { return is_in(library, name); };
  return std::ranges::any_of(
      std::array{"libc.so.6", "libdl.so.2", "libpthread.so.0", "librt.so.1", "libhalo-glibc.so"}, has_it);
}

/// Such as "sscanf" for __isoc99_sscanf, and "printf" for __printf_chk.
std::string_view as_written(std::string_view name) {
  for (const std::string_view prefix : {"__", "isoc99_", "isoc23_"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  for (const std::string_view suffix : {"_chk", "_unlocked"}) {
    if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  }
  return name;
}

bool is_harmless(std::string_view name) {
  const auto begins = [&](std::string_view start) { return name.starts_with(start); };
  if (std::ranges::any_of(not_of_those_families, begins)) return false;
  const Names shared_with_libm = {"frexp",  "ldexp", "modf",  "scalbn", "copysign",
                                  "finite", "isinf", "isnan", "signbit"};
  return std::ranges::count(harmless, name) != 0 || std::ranges::any_of(harmless_families, begins) ||
         std::ranges::any_of(shared_with_libm, begins);
}

/// What to call an imported symbol if it is refused; otherwise empty.
std::string_view outside_call(const char* symbol) {
  if (!std::string_view(symbol).starts_with("_Z")) {
    if (symbol == std::string_view("__getauxval")) return "";  // on Arm, libgcc chooses its atomics by it
    const std::string_view name = as_written(symbol);
    return !is_harmless(name) && is_in_c_library(symbol) ? name : "";
  }
  const std::string name = demangled(symbol);
  for (const std::string_view part : outside_in_cpp) {
    if (name.find(part) != std::string_view::npos) return part;
  }
  return "";
}

bool defines(ByteView plugin, std::string_view wanted) {
  bool found = false;
  for_each_dynamic_symbol(plugin, [&](const char* name, const GElf_Sym& symbol, size_t) {
    found |= symbol.st_shndx != SHN_UNDEF && name == wanted;
  });
  return found;
}

}  // namespace

std::string demangled(const char* symbol) {
  if (!std::string_view(symbol).starts_with("_Z")) return symbol;
  const std::unique_ptr<char, void (*)(void*)> plain(abi::__cxa_demangle(symbol, nullptr, nullptr, nullptr),
                                                     std::free);
  return plain ? plain.get() : symbol;
}

bool declares_outside_calls(ByteView plugin) { return defines(plugin, exemption); }

bool mentions_outside_calls(std::string_view text) { return text.find(exemption) != std::string_view::npos; }

std::string_view mark_for_waiting(std::string_view text) {
  const std::string futex = std::to_string(SYS_futex);
  bool waits = false;
  Tokens tokens(text);
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    if (token == "\"syscall\"") return "";  // another name for it
    if (token != "syscall") continue;
    if (tokens.next() != "(") return "";
    const std::string_view first = tokens.next(), second = tokens.next();
    const bool is_declaration = first == "long" && second == "int";
    if (!is_declaration && (first != futex || second != ",")) return "";
    waits |= !is_declaration;
  }
  return waits ? waiting_definition : "";
}

void refuse_outside_input(ByteView plugin) {
  if (declares_outside_calls(plugin)) return;
  std::set<std::string> calls;
  for_each_dynamic_symbol(plugin, [&](const char* name, const GElf_Sym& symbol, size_t) {
    const std::string_view call = symbol.st_shndx == SHN_UNDEF ? outside_call(name) : "";
    if (!call.empty()) calls.emplace(call);
  });
  if (defines(plugin, waiting_mark)) calls.erase("syscall");
  if (const std::set<std::string> libraries = foreign_libraries_of(plugin); !libraries.empty()) {
    throw BadInput(fmt::format(
        "it needs {}. A shared library is not saved with the run, may differ between nodes, and keeps its "
        "globals from one run to the next: link it statically. {}",
        fmt::join(libraries, ", "), how_to_go_on));
  }
  for (const char* ending : {"_exit", "_Exit", "quick_exit"}) {
    if (!calls.contains(ending)) continue;
    throw BadInput(
        fmt::format("it uses {}, which would end a command without a word: throw an exception instead. {}",
                    ending, how_to_go_on));
  }
  if (calls.empty()) return;
  throw BadInput(fmt::format(
      "it uses {}. Files, the environment and the like may differ between nodes and between runs: make such "
      "a value a parameter, put a table in a header, or give agents with --import. {}",
      fmt::join(calls, ", "), how_to_go_on));
}

bool declares_shared_writes(ByteView plugin) { return defines(plugin, writing_exemption); }

bool mentions_shared_writes(std::string_view text) {
  return text.find(writing_exemption) != std::string_view::npos;
}

void refuse_thread_locals(ByteView plugin) {
  bool has_any = false;
  for (const uint32_t type : {SHT_PROGBITS, SHT_NOBITS}) {
    for_each_section(plugin, type, [&](Elf*, const GElf_Shdr& header, Elf_Data*) {
      has_any |= (header.sh_flags & SHF_TLS) != 0;
    });
  }
  std::set<std::string> names;
  for_each_dynamic_symbol(plugin, [&](std::string_view name, const GElf_Sym&, size_t) {
    if (name == "pthread_setspecific") names.emplace("those of pthread_setspecific");
  });
  if ((!has_any && names.empty()) || declares_shared_writes(plugin)) return;
  for_each_symbol(plugin, SHT_SYMTAB, [&](const char* name, const GElf_Sym& symbol, size_t) {
    const std::string plain = demangled(name);
    if (GELF_ST_TYPE(symbol.st_info) == STT_TLS && symbol.st_shndx != SHN_UNDEF && symbol.st_size != 0 &&
        !plain.starts_with("guard variable") && plain != "__tls_guard")
      names.insert(plain);
  });
  throw BadInput(fmt::format(
      "it has thread_local variables{}{}. What they hold depends on which agents a thread has stepped: use a "
      "field or a local variable, or `static const` for a table. {}",
      names.empty() ? "" : ": ", fmt::join(names, ", "), how_to_go_on));
}

std::set<std::string> linked_files_of(ByteView plugin) {
  std::set<std::string> names = foreign_libraries_of(plugin);
  for_each_symbol(plugin, SHT_SYMTAB, [&](std::string_view name, const GElf_Sym& symbol, size_t) {
    if (GELF_ST_TYPE(symbol.st_info) == STT_FILE && !name.empty())
      names.emplace(name.substr(name.rfind('/') + 1));
  });
  return names;
}

std::vector<PluginVariable> variables_of(ByteView plugin) {
  std::vector<GElf_Shdr> writable;
  for (const uint32_t type : {SHT_PROGBITS, SHT_NOBITS}) {
    for_each_section(plugin, type, [&](Elf*, const GElf_Shdr& header, Elf_Data*) {
      if (header.sh_flags == (SHF_WRITE | SHF_ALLOC)) writable.push_back(header);
    });
  }
  std::vector<PluginVariable> variables;
  for_each_symbol(plugin, SHT_SYMTAB, [&](const char* name, const GElf_Sym& symbol, size_t) {
    const auto holds_it = [&](const GElf_Shdr& section) {
      return symbol.st_value - section.sh_addr < section.sh_size;
    };
    if (GELF_ST_TYPE(symbol.st_info) == STT_OBJECT && symbol.st_size != 0 &&
        std::ranges::any_of(writable, holds_it))
      variables.push_back({name, symbol.st_value, symbol.st_size});
  });
  return variables;
}

Bytes isolated(ByteView plugin, const void* (*replacement_for)(std::string_view symbol)) {
  Bytes result(plugin);
  for_each_dynamic_symbol(plugin, [&](const char* name, GElf_Sym symbol, size_t offset) {
    const int type = GELF_ST_TYPE(symbol.st_info);
    if (symbol.st_shndx != SHN_UNDEF) {
      if (GELF_ST_BIND(symbol.st_info) == STB_GNU_UNIQUE) symbol.st_info = GELF_ST_INFO(STB_WEAK, type);
      if (type == STT_FUNC) symbol.st_other = STV_PROTECTED;
    } else if (const void* address = replacement_for != nullptr ? replacement_for(name) : nullptr) {
      // The loader looks no local symbol up, and adds nothing to an absolute one.
      symbol = {.st_name = symbol.st_name,
                .st_info = GELF_ST_INFO(STB_LOCAL, STT_FUNC),
                .st_shndx = SHN_ABS,
                .st_value = reinterpret_cast<uintptr_t>(address)};
    }
    store(result.data() + offset, symbol);
  });
  return result;
}

}  // namespace halo
