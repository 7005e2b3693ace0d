#include "model/unrecorded_options.hpp"

#include <dwarf.h>
#include <elfutils/libdw.h>
#include <fmt/ranges.h>

#include <functional>
#include <map>
#include <memory>
#include <regex>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "model/plain_build.hpp"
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

std::string macro_in(const std::string& option) { return option.substr(2, option.find_first_of("=(") - 2); }

Words unstated_macros(const stored::Source& source) {
  Words open, settled;
  for (const stored::File& file : source.files()) {
    Words tested;
    read_macros(file.content(), tested, settled);
    open.merge(tested);
  }
  for (const stored::Unit& unit : source.units()) {
    for (const std::string& option : unit.macros()) settled.insert(macro_in(option));
  }
  std::erase_if(open, [&](const std::string& macro) { return settled.contains(macro); });
  return open;
}

void for_each_compiled_unit(ByteView plugin, const std::function<void(Dwarf_Die&)>& visit) {
  elf_version(EV_CURRENT);
  Bytes image(plugin);
  const std::unique_ptr<Elf, int (*)(Elf*)> elf(
      elf_memory(reinterpret_cast<char*>(image.data()), image.size()), elf_end);
  const std::unique_ptr<Dwarf, int (*)(Dwarf*)> dwarf(dwarf_begin_elf(elf.get(), DWARF_C_READ, nullptr),
                                                      dwarf_end);
  Dwarf_Die root;
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(dwarf.get(), unit, &unit, nullptr, nullptr, &root, nullptr) == 0;)
    visit(root);
}

/// g++ lists its -f options as the producer of each unit's debugging data.
Words missing_flags(ByteView plugin, const stored::Source& now) {
  Words flags;
  for_each_compiled_unit(plugin, [&](Dwarf_Die& root) {
    Dwarf_Attribute attribute;
    const char* const producer = dwarf_formstring(dwarf_attr(&root, DW_AT_producer, &attribute));
    std::istringstream words(producer != nullptr ? producer : "");
    for (std::string word; words >> word;) {
      const bool is_halos = std::string_view(HALO_GCC_FLAGS).find(word) != std::string_view::npos;
      if (is_language_flag(word) && !is_halos) flags.insert(word);
    }
  });
  for (const stored::Unit& unit : now.units()) {
    for (const std::string& flag : unit.flags()) flags.erase(flag);
  }
  return flags;
}

Words own_macros(const stored::Source& source) {
  Words macros;
  for (const stored::File& file : source.files()) {
    for (const std::vector<std::string>& words : directives_in(file.content())) {
      if (words[0] == "define" && words.size() > 1) macros.insert(words[1]);
    }
  }
  for (const stored::Unit& unit : source.units()) {
    for (const std::string& option : unit.macros()) macros.insert(macro_in(option));
  }
  return macros;
}

/// Where a file's tokens begin once it is preprocessed, as the releases compiled it. That keeps a line's
/// indentation, and makes one blank of each later gap. A line with a macro is unknown.
class TokenColumns {
 public:
  TokenColumns(std::string_view text, const Words& macros) : text_(text) {
    int macro_depth = 0;
    bool follows_macro = false;
    for (size_t column = 0, end = 0; skip_gap(), at_ < text_.size(); end = at_) {
      const std::string_view token = Tokens(text_.substr(at_)).take();
      Line& line = lines_[line_];
      column = line.starts.empty() ? at_ - text_.rfind('\n', at_) : column + size_t{at_ != end};
      line.starts.insert(column);
      if (follows_macro || macro_depth > 0)
        macro_depth = std::max(0, macro_depth + int{token == "("} - int{token == ")"});
      follows_macro = may_expand(token, macros);
      line.is_unknown |= follows_macro;
      is_joined_ = macro_depth > 0 || token == "\\" || token.find('\n') != std::string_view::npos;
      column += token.size();
      pass(token.size());
    }
  }

  bool fits(size_t line, size_t column) const {
    if (line >= line_) return true;  // A release may have appended text of its own.
    const auto found = lines_.find(line);
    return found != lines_.end() && (found->second.is_unknown || found->second.starts.contains(column));
  }

 private:
  struct Line {
    std::set<size_t> starts;
    bool is_unknown = false;
  };

  static bool may_expand(std::string_view token, const Words& macros) {
    static const std::regex of_a_library(
        "_\\w*|[A-Z][A-Z_]\\w*|assert|errno|offsetof|alloca|std(in|out|err)|va_\\w+|\\w*[^ -~].*");
    return in_word(token[0]) && !token.ends_with('"') &&
           (macros.contains(std::string(token)) ||
            std::regex_match(token.begin(), token.end(), of_a_library));
  }

  void pass(size_t length) {
    for (const char letter : text_.substr(at_, length)) {
      ++at_;
      line_ += size_t{letter == '\n'};
      if (letter == '\n' && is_joined_) lines_[line_].is_unknown = true;
    }
  }

  void skip_gap() {
    while (at_ < text_.size()) {
      const std::string_view rest = text_.substr(at_);
      const size_t length = rest.starts_with("//")   ? rest.find('\n')
                            : rest.starts_with("/*") ? std::min(rest.find("*/", 2), rest.size()) + 2
                                                     : rest.find_first_not_of(" \t\r\n");
      if (length == 0) return;
      pass(length);
    }
  }

  std::string_view text_;
  size_t at_ = 0, line_ = 1;
  bool is_joined_ = false;  ///< the next line continues this one
  std::map<size_t, Line> lines_;
};

}  // namespace

std::string line_compiled_otherwise(ByteView plugin, const stored::Source& now) {
  static const std::regex standard_header("^/usr/(include|lib)|include/(halo|c\\+\\+)/|/halo/compiler/");
  const Words macros = own_macros(now);
  std::multimap<std::string, TokenColumns> files;  // by name, since they may have been moved
  for (const stored::File& file : now.files())
    files.emplace(std::filesystem::path(file.path()).filename(), TokenColumns(file.content(), macros));
  std::string found;
  const auto look_at = [&](Dwarf_Die& unit) {
    Dwarf_Lines* rows = nullptr;
    size_t count = 0;
    if (dwarf_getsrclines(&unit, &rows, &count) != 0) return;
    for (size_t index = 0; index < count && found.empty(); ++index) {
      Dwarf_Line* const row = dwarf_onesrcline(rows, index);
      const char* const path = dwarf_linesrc(row, nullptr, nullptr);
      int line = 0, column = 0;
      dwarf_lineno(row, &line), dwarf_linecol(row, &column);
      if (path == nullptr || line == 0 || column == 0) continue;
      const auto [first, end] = files.equal_range(std::filesystem::path(path).filename());
      const auto fits = [&](const auto& file) { return file.second.fits(line, column); };
      if (first != end && std::none_of(first, end, fits) && !std::regex_search(path, standard_header))
        found = fmt::format("line {} of {}", line, first->first);
    }
  };
  for_each_compiled_unit(plugin, look_at);
  if (const std::optional<Bytes> plain = plain_build_in(plugin)) for_each_compiled_unit(*plain, look_at);
  return found;
}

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
