#include "model/purity.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <gelf.h>
#include <gnu/lib-names.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/files.hpp"
#include "model/isolation.hpp"
#include "model/run_compiler.hpp"

namespace halo {
namespace {

using Names = std::initializer_list<std::string_view>;

const Names in_halo_math = {"exp",  "exp2", "expm1", "log",    "log2",   "log10", "log1p", "cbrt",
                            "sin",  "cos",  "tan",   "asin",   "acos",   "atan",  "sinh",  "cosh",
                            "tanh", "erf",  "pow",   "tgamma", "lgamma", "atan2", "hypot"};
/// IEEE 754 fixes every bit of these. Whatever else libm has is refused.
const Names exact_in_libm = {
    "sqrt",      "fabs",   "floor",    "ceil",         "trunc",     "round",      "roundeven", "rint",
    "nearbyint", "lrint",  "llrint",   "lround",       "llround",   "fmod",       "remainder", "remquo",
    "drem",      "fma",    "fdim",     "frexp",        "ldexp",     "scalbn",     "scalbln",   "modf",
    "logb",      "ilogb",  "llogb",    "significand",  "nextafter", "nexttoward", "nextup",    "nextdown",
    "nan",       "finite", "__finite", "__fpclassify", "creal",     "cimag",      "conj",      "fegetround"};
/// Inexact ones that a compiler may compute by itself, if it is not told to call them.
const Names without_twin = {"sincos", "exp10", "asinh", "acosh", "atanh", "erfc", "gamma", "j0",
                            "j1",     "jn",    "y0",    "y1",    "yn",    "cexp", "clog",  "cpow",
                            "csqrt",  "csin",  "ccos",  "ctan",  "cabs",  "carg"};
/// These show which of two zeros comes first, or the sign of a NaN. halo/math.hpp has each.
const Names sign_dependent = {"fmax", "fmin", "copysign", "signbit"};
const Names generators = {"rand",    "rand_r",  "srand",   "random",    "srandom",    "drand48",   "erand48",
                          "lrand48", "mrand48", "srand48", "getrandom", "getentropy", "arc4random"};
/// See complex_arithmetic.hpp.
const Names complex_helpers = {"__mulsc3", "__muldc3", "__mulxc3", "__multc3",
                               "__divsc3", "__divdc3", "__divxc3", "__divtc3"};
const Names clocks = {"time", "clock", "clock_gettime", "gettimeofday", "timespec_get", "times"};

constexpr std::string_view use_own_numbers =
    "the agent's own random numbers: self.uniform(), self.chance(p), self.pick(n), self.normal()";
constexpr std::string_view use_formula =
    "a formula made of halo::exp, halo::log and the rest of <halo/math.hpp>";
/// The compiler moves arithmetic across the functions of <cfenv>, and what they read depends on which pairs a
/// node has evaluated.
constexpr std::string_view use_default_mode = "ordinary rounding, std::isnan and std::isinf";
constexpr std::string_view use_step = "self.step()";

constexpr std::string_view stand_in = "halo_stand_in_for_";

struct Symbol {
  std::string name;
  bool defined = false;
};

struct Offence {
  std::string name, replacement;
};

bool listed(const auto& names, std::string_view name) { return std::ranges::count(names, name) != 0; }

std::vector<Symbol> symbols_of(ByteView object) {
  elf_version(EV_CURRENT);
  Bytes image(object);
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  if (elf_kind(elf.get()) != ELF_K_ELF) throw BadInput("it is neither a .cpp file nor a built plug-in");
  std::vector<Symbol> symbols;
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf.get(), section)) != nullptr;) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) == nullptr) continue;
    if (header.sh_type != SHT_SYMTAB && header.sh_type != SHT_DYNSYM) continue;
    Elf_Data* table = elf_getdata(section, nullptr);
    GElf_Sym symbol;
    for (int index = 0; gelf_getsym(table, index, &symbol) != nullptr; ++index) {
      const char* name = elf_strptr(elf.get(), header.sh_link, symbol.st_name);
      if (name != nullptr) symbols.push_back({name, symbol.st_shndx != SHN_UNDEF});
    }
  }
  return symbols;
}

/// The functions of libm that are refused by name, as they are called for double.
std::vector<std::string_view> refused_maths() {
  std::vector<std::string_view> names(in_halo_math);
  names.insert(names.end(), without_twin);
  names.insert(names.end(), sign_dependent);
  return names;
}

/// Whether `name` is that of `function`, for any type.
bool is_form_of(std::string_view function, std::string_view name) {
  return name.starts_with(function) &&
         listed(Names{"", "f", "l", "q", "f16", "f32", "f64", "f128", "f32x", "f64x"},
                name.substr(function.size()));
}

bool is_in_libm(const std::string& name) {
  static void* const libm = dlopen(LIBM_SO, RTLD_LAZY);
  HALO_CHECK(libm != nullptr);
  const auto file_of = [](const char* symbol) {  // dlsym also searches the C library
    Dl_info info{};
    return dladdr(dlsym(libm, symbol), &info) != 0 ? info.dli_fbase : nullptr;
  };
  return file_of(name.c_str()) == file_of("erfc");
}

/// `name` may be a vector variant, such as _ZGVdN4v_exp.
std::optional<Offence> judge_maths(std::string_view name) {
  if (name.starts_with("_ZGV")) name.remove_prefix(name.rfind('_') + 1);
  const auto is_named = [&](std::string_view function) { return is_form_of(function, name); };
  for (const std::string_view function : refused_maths()) {
    if (!is_named(function)) continue;
    if (!listed(without_twin, function)) return {{std::string(function), fmt::format("halo::{}", function)}};
    if (function == "sincos") return {{"sincos", "halo::sin and halo::cos"}};
    return {{std::string(function), std::string(use_formula)}};
  }
  // SLEEF's other variants fuse where the processor can.
  const bool is_inexact = name.starts_with("Sleef_") ? !name.starts_with("Sleef_cinz_")
                                                     : std::ranges::none_of(exact_in_libm, is_named) &&
                                                           is_in_libm(std::string(name));
  if (!is_inexact) return std::nullopt;
  return {{std::string(name), std::string(name.starts_with("fe") ? use_default_mode : use_formula)}};
}

std::optional<Offence> judge_cpp(const std::string& mangled) {
  const std::string plain = demangled(mangled.c_str());
  const std::string_view name = plain;
  const auto has = [&](std::string_view part) { return name.find(part) != std::string_view::npos; };
  for (const std::string_view function :
       sign_dependent) {  // inline overloads, which call no function of libm
    if (name.starts_with(fmt::format("std::{}(", function)) || has(fmt::format("{}{}", stand_in, function)))
      return judge_maths(function);
  }
  if (has("_Strong_order::_S_fp_cmp<") || has("::__fp_weak_ordering<"))  // they order NaNs by their signs
    return {{"std::strong_order or std::weak_order of real numbers", "< or std::partial_order"}};
  if (has("std::random_device")) return {{"std::random_device", std::string(use_own_numbers)}};
  if (has("std::chrono::") && has("_clock::now(")) return {{"a std::chrono clock", std::string(use_step)}};
  const size_t end = std::min(name.find("_distribution<"), name.find("_distribution::"));
  const size_t start = name.rfind("std::", end);
  if (end == std::string_view::npos || start == std::string_view::npos) return std::nullopt;
  const std::string_view family = name.substr(start + 5, end - start - 5);
  if (family.find_first_of(":<>(), ") != std::string_view::npos) return std::nullopt;
  return {{fmt::format("std::{}_distribution", family), std::string(use_own_numbers)}};
}

std::optional<Offence> judge(const Symbol& symbol) {
  if (!symbol.defined) {
    if (listed(generators, symbol.name)) return {{symbol.name, std::string(use_own_numbers)}};
    if (symbol.name.starts_with("__cpu_"))
      return {{"__builtin_cpu_supports or target_clones", "the same code on every processor"}};
    if (listed(complex_helpers, symbol.name))
      return {{"the compiler's own product or quotient of complex numbers",
               "std::complex, in a model that halo or halo_add_model builds"}};
    if (listed(clocks, symbol.name)) return {{symbol.name, std::string(use_step)}};
    if (auto offence = judge_maths(symbol.name)) return offence;
  }
  return judge_cpp(symbol.name);
}

/// Compilers expand these builtins even without optimisation, so each gives way to a function with a symbol.
std::string without_sign_builtins(std::string text, bool is_c) {
  constexpr std::string_view builtin = "__builtin_";
  std::set<std::string> names;
  for (size_t at = 0; (at = text.find(builtin, at)) != std::string::npos; ++at) {
    const size_t start = at + builtin.size();
    const std::string name =
        text.substr(start, text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_", start) - start);
    if (std::ranges::none_of(sign_dependent,
                             [&](std::string_view function) { return is_form_of(function, name); }))
      continue;
    text.replace(at, builtin.size(), is_c ? "" : stand_in);
    if (!is_c) names.insert(name);
  }
  std::string head;
  for (const std::string& name : names) {
    // The question keeps g++ from folding a call with constant arguments.
    head += fmt::format(
        "template <class... A> constexpr auto {0}{2}(A... a) {{ if (__builtin_is_constant_evaluated()) {{}} "
        "return {1}{2}(a...); }}\n",
        stand_in, builtin, name);
  }
  return head + text;
}

}  // namespace

void refuse_impure(ByteView object) {
  std::map<std::string, std::string> offences;
  for (const Symbol& symbol : symbols_of(object)) {
    if (const auto offence = judge(symbol)) offences[offence->name] = offence->replacement;
  }
  if (offences.empty()) return;
  std::string text = "it would not give the same result on every machine and in every run:";
  for (const auto& [name, replacement] : offences) {
    text += fmt::format("\n  instead of {}, use {}", name, replacement);
  }
  throw BadInput(text);
}

void check_purity(const std::string& compile, const std::filesystem::path& text,
                  const std::filesystem::path& object, const PrecompiledHeaders& headers) {
  const std::filesystem::path copy = object.string() + text.extension().string();
  write_file(copy,
             view_of(without_sign_builtins(std::string(text_of(read_file(text))), text.extension() == ".i")));
  std::string flags = "-O0 -w -fno-lto";
  for (const std::string_view name : refused_maths())
    flags += fmt::format(" -fno-builtin-{0} -fno-builtin-{0}f -fno-builtin-{0}l", name);
  headers.compile(fmt::format("{} {}", compile, flags), copy, "-c -o " + for_shell(object));
  refuse_impure(read_file(object));
}

}  // namespace halo
