#include "model/unrecorded_options.hpp"

#include <dwarf.h>
#include <elfutils/libdw.h>
#include <fmt/ranges.h>

#include <memory>
#include <regex>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "model/rebuild.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

using Words = std::set<std::string>;

/// Each is its tokens after the '#', up to any comment.
std::vector<std::vector<std::string>> directives_in(const std::string& content) {
  static const std::regex splice_or_mark("\\\\\r?\n|\xEF\xBB\xBF");
  std::vector<std::vector<std::string>> directives;
  std::istringstream lines(std::regex_replace(content, splice_or_mark, ""));
  for (std::string line; std::getline(lines >> std::ws, line);) {
    if (!line.starts_with('#')) continue;
    Tokens tokens(std::string_view(line).substr(0, std::min(line.find("//"), line.find("/*"))).substr(1));
    std::vector<std::string> words;
    for (std::string_view token; !(token = tokens.next()).empty();) words.emplace_back(token);
    if (!words.empty()) directives.push_back(std::move(words));
  }
  return directives;
}

/// Adds the macros that a file's conditions test, and those that it defines or undefines unconditionally.
void read_macros(const std::string& content, Words& tested, Words& settled) {
  // What is left out is the language's, the compiler's, <cmath>'s or halo's.
  static const std::regex users_macro(
      "(?!(defined|true|false|and|or|not|NDEBUG|M_PI|HALO_PLAIN_BUILD)$)[A-Za-z]\\w*");
  const auto directives = directives_in(content);
  const bool has_guard = directives.size() > 2 && directives[0][0] == "ifndef" &&
                         directives.back()[0] == "endif" &&
                         directives[1] == std::vector<std::string>{"define", directives[0].back()};
  int depth = 0;
  for (const std::vector<std::string>& words : std::span(directives).subspan(has_guard ? 1 : 0)) {
    const std::string& name = words[0];
    const bool sets = (name == "define" || name == "undef") && words.size() > 1;
    if (sets && depth == 0 && !tested.contains(words[1])) settled.insert(words[1]);
    depth += int{name.starts_with("if")} - int{name == "endif"};
    if (!name.starts_with("if") && !name.starts_with("elif")) continue;
    for (auto word = words.begin() + 1; word != words.end(); ++word) {
      if (word->starts_with("__has_")) word = std::find(word, words.end() - 1, ")");
      if (std::regex_match(*word, users_macro)) tested.insert(*word);
    }
  }
}

Words unstated_macros(const stored::Source& source) {
  Words open, settled;
  for (const stored::File& file : source.files()) {
    Words tested;
    read_macros(file.content(), tested, settled);
    open.merge(tested);
  }
  for (const stored::Unit& unit : source.units()) {
    for (const std::string& option : unit.macros())
      settled.insert(option.substr(2, option.find_first_of("=(") - 2));
  }
  std::erase_if(open, [&](const std::string& macro) { return settled.contains(macro); });
  return open;
}

/// g++ lists its -f options as the producer of each unit's debugging data.
Words missing_flags(ByteView plugin, const stored::Source& now) {
  elf_version(EV_CURRENT);
  Bytes image(plugin);
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  const std::unique_ptr<Dwarf, int (*)(Dwarf*)> dwarf(dwarf_begin_elf(elf.get(), DWARF_C_READ, nullptr),
                                                      dwarf_end);
  Words flags;
  Dwarf_Die root;
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(dwarf.get(), unit, &unit, nullptr, nullptr, &root, nullptr) == 0;) {
    Dwarf_Attribute attribute;
    const char* const producer = dwarf_formstring(dwarf_attr(&root, DW_AT_producer, &attribute));
    std::istringstream words(producer != nullptr ? producer : "");
    for (std::string word; words >> word;) {
      const bool is_halos = std::string_view(HALO_GCC_FLAGS).find(word) != std::string_view::npos;
      if (is_language_flag(word) && !is_halos) flags.insert(word);
    }
  }
  for (const stored::Unit& unit : now.units()) {
    for (const std::string& flag : unit.flags()) flags.erase(flag);
  }
  return flags;
}

}  // namespace

void require_stated_options(ByteView plugin, const stored::Source& now) {
  if (now.units().empty() || !now.shipped().empty()) return;  // built by hand, or with no options
  Words options = missing_flags(plugin, now);
  std::string reasons = options.empty() ? "" : fmt::format(" It was built with {}.", fmt::join(options, " "));
  if (const Words macros = unstated_macros(now); !macros.empty()) {
    reasons += fmt::format(
        " Its source tests {}: give -DNAME=VALUE for each that was defined then, and -UNAME for each that "
        "was not.",
        fmt::join(macros, ", "));
    for (const std::string& macro : macros) options.insert("-U" + macro);
  }
  if (options.empty()) return;
  throw BadInput(
      fmt::format("the model must be built with the options that it had in this run, whose release did not "
                  "record them.{} "
                  "For example: HALO_CXX='{} {}'. `halo verify PATH --sample --model FILE` checks your "
                  "choice against the saved steps",
                  reasons, now.compiler_command(), fmt::join(options, " ")));
}

}  // namespace halo
