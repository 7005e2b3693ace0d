#include "model/unvouched_code.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "model/isolation.hpp"
#include "model/own_code.hpp"

namespace halo {
namespace {

/// What the literals from `at` on say, in small letters, with a line for each statement.
std::string statements_in_literals(const OwnCode& code, size_t at) {
  std::string text;
  for (; code[at].ends_with('"'); ++at) {
    const std::string_view literal = code[at];
    if (!literal.starts_with('"')) {
      text += literal.substr(literal.find('(') + 1, literal.rfind(')') - literal.find('(') - 1);
      continue;
    }
    for (size_t index = 1; index + 1 < literal.size(); ++index) {
      const bool is_escaped = literal[index] == '\\';
      const char letter = literal[index += is_escaped ? 1 : 0];
      text += is_escaped && letter == 'n' ? '\n' : is_escaped && letter == 't' ? ' ' : letter;
    }
  }
  std::ranges::transform(text, text.begin(),
                         [](unsigned char letter) { return letter == ';' ? '\n' : std::tolower(letter); });
  return text;
}

bool is_among(std::string_view directive, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, directive) != 0;
}

bool makes_no_bytes(std::string_view directive) {
  return directive.starts_with(".cfi_") || directive.starts_with(".if") ||
         is_among(directive,
                  {".globl",      ".global", ".local",  ".weak",  ".hidden", ".type",    ".size",
                   ".set",        ".equ",    ".symver", ".align", ".balign", ".p2align", ".intel_syntax",
                   ".att_syntax", ".rept",   ".endr",   ".else",  ".endif",  ".error",   ".warning"});
}

void check_assembly(const std::string& statements, const std::string& place) {
  bool is_in_code = true;
  std::istringstream lines(statements);
  for (std::string line; std::getline(lines, line);) {
    line.erase(std::min(line.find_first_of("#\""), line.size()));
    std::string directive, section;
    std::istringstream(line.substr(line.rfind(':') + 1)) >> directive >> section;  // after any label
    if (is_among(directive, {".incbin", ".include"})) {
      throw BadInput(
          fmt::format("at {}, an `asm` reads a file with {}. halo would neither notice an edit of that file, "
                      "nor store it "
                      "with the run: make the table a parameter (docs/tables.md), or #include it as text",
                      place, directive));
    }
    if (is_among(directive, {".section", ".pushsection"})) {
      is_in_code = section.starts_with(".text");
    } else if (is_among(directive, {".text", ".data", ".popsection", ".previous"})) {
      is_in_code = directive != ".data";
    } else if (directive.starts_with('.') && !makes_no_bytes(directive) &&
               (is_in_code || is_among(directive, {".macro", ".irp", ".irpc"}))) {
      throw BadInput(fmt::format(
          "at {}, an `asm` has the directive {}, which hides its instructions from halo's checks: write each "
          "by its name",
          place, directive));
    }
  }
}

/// Only in files that name halo. A library that knows nothing of it may well use errno around a call of
/// strtod.
void refuse_errno(const OwnCode& code) {
  std::set<std::string_view> files_of_model;
  for (size_t at = 0; at < code.size(); ++at) {
    if (code[at] == "halo") files_of_model.insert(code.token(at).file);
  }
  for (size_t at = 0; at < code.size(); ++at) {
    if (code[at] != "__errno_location" || !files_of_model.contains(code.token(at).file)) continue;
    throw BadInput(fmt::format(
        "at {}, it uses errno, which holds what other agents have left on the same thread, and which no "
        "arithmetic sets in the fast build: test the result instead, as with std::isnan or std::from_chars. "
        "If "
        "no result depends on it, declare halo_shared_writes_change_no_result (docs/repeatable.md)",
        code.place(at)));
  }
}

}  // namespace

void refuse_unvouched_code(std::string_view text) {
  const OwnCode code(text, is_users_library);
  for (size_t at = 0; at < code.size(); ++at) {
    if (code.is_any(at, {"asm", "__asm", "__asm__"})) {
      size_t bracket = at + 1;
      while (code.is_word(bracket)) ++bracket;
      check_assembly(statements_in_literals(code, bracket + 1), code.place(at));
    }
  }
  if (!mentions_outside_calls(text) && !mentions_shared_writes(text)) refuse_errno(code);
}

}  // namespace halo
