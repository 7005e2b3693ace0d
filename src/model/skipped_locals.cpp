#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "model/declarations.hpp"
#include "model/initialisation.hpp"

namespace halo {
namespace {

bool is_body_of_switch(const OwnCode& code, size_t block) {
  return code[block - 1] == ")" && code[code.token(block - 1).parent - 1] == "switch";
}

/// The `switch` of a `case`, or the first `goto` to a label within its function. `none` for any other token.
size_t start_of_jump(const OwnCode& code, size_t label) {
  const bool is_case = code.is_any(label, {"case", "default"});
  if ((code[label] != "case" && code[label + 1] != ":") || !begins_statement(code, label))
    return OwnCode::none;
  size_t outermost = label;
  while (code.is_block(code.token(outermost).parent)) {
    outermost = code.token(outermost).parent;
    if (is_case && is_body_of_switch(code, outermost)) return outermost;
  }
  for (size_t at = outermost; at < label; ++at) {
    if (code[at] == "goto" && code[at + 1] == code[label]) return at;
  }
  return OwnCode::none;
}

/// Whether its first use after the label is anything but a plain assignment that always follows the label.
bool may_read_unset(const OwnCode& code, size_t name, size_t label, size_t block) {
  for (size_t at = label; at < code.token(block).last; ++at) {
    const bool always_follows =
        code.token(at).parent == code.token(label).parent && begins_statement(code, at);
    if (always_follows && code[at] == "break") return false;
    if (always_follows && code[at] == "for" && code[at + 2] == code[name] && code[at + 3] == "=")
      return false;
    if (code[at] == code[name] && !code.is_any(at - 1, {".", "->", "::"}))
      return !(always_follows && code[at + 1] == "=");
  }
  return false;
}

/// Declares it before its `switch` too, and hides the original in a block. Fails if it is not directly in a
/// `switch`, or if one of its names has another meaning earlier in that.
bool hoist(const OwnCode& code, const std::vector<Declarator>& locals, Insertions& insertions) {
  const size_t first = locals[0].first, semicolon = locals.back().end, body = code.token(first).parent;
  if (!is_body_of_switch(code, body) || !begins_statement(code, first)) return false;
  const size_t keyword = code.token(body - 1).parent - 1;
  for (size_t at = keyword; at < first; ++at) {
    if (!code.is_any(at - 1, {".", "->", "::"}) &&
        std::ranges::any_of(locals, [&](const Declarator& local) { return code[local.name] == code[at]; }))
      return false;
  }
  if (!insertions.try_emplace(code.token(first).begin, "{ [[maybe_unused]] ").second) return true;
  insertions[code.token(semicolon).begin] += "; }";
  // Only a declaration compiles in a struct, so nothing else can be moved by mistake.
  const std::string copy = fmt::format("struct halo_declared {{ {0} }}; {0}", code.between(first, semicolon));
  insertions[code.token(keyword).begin] += fmt::format("{{ {}", without_warnings(code, keyword, copy));
  insertions[code.token(code.token(body).last).begin] += "}";
  return true;
}

}  // namespace

void zero_skipped_locals(const OwnCode& code, Insertions& insertions) {
  for (size_t label = 0; label < code.size(); ++label) {
    for (size_t at = start_of_jump(code, label); at < label; ++at) {
      const size_t block = code.token(at).parent;
      if (!begins_statement(code, at) || code.token(block).last < label ||
          code.is_any(at, {"static", "extern"}))
        continue;
      const std::vector<Declarator> locals = declarators_at(code, at);
      for (const Declarator& local : locals) {
        if (code[local.name - 1] == "&")
          continue;  // a reference needs an initialiser, so this is an operator
        if (local.has_initialiser || !may_read_unset(code, local.name, label, block) ||
            hoist(code, locals, insertions))
          continue;
        throw BadInput(
            fmt::format("a jump to {} skips the declaration of '{}' at {}, which would then not start as "
                        "zero: declare it "
                        "before the `switch` or the `goto`",
                        code.place(label), code[local.name], code.place(at)));
      }
    }
  }
}

}  // namespace halo
