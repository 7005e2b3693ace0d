#include "model/declarations.hpp"

#include <algorithm>

namespace halo {
namespace {

/// As in `double (*law)(double)` and `double (Cell::*law)()`.
bool opens_pointer(const OwnCode& code, size_t bracket) {
  size_t at = bracket + 1;
  while (code.is_word(at) && code[at + 1] == "::") at += 2;
  return code.is_any(at, {"*", "&"}) && code.is_any(code.after(bracket), {"(", "["});
}

bool is_specifier(const OwnCode& code, size_t at) {
  return code.is_any(at, {"alignas", "decltype", "__attribute__", "explicit"});
}

/// The last word before any parameters or arguments, outside attributes.
size_t last_name(const OwnCode& code, size_t at, size_t end) {
  size_t name = OwnCode::none;
  for (; at < end; at = code.after(at)) {
    if (is_specifier(code, at) && code[at + 1] == "(") {
      ++at;
    } else if (code[at] == "(") {
      return opens_pointer(code, at) ? last_name(code, at + 1, code.token(at).last) : name;
    } else if (code.is_word(at)) {
      name = at;
    }
  }
  return name;
}

/// Whether all from `first` up to `name` can be a type. It is not in an expression, or in `unsigned int : 4`.
bool follows_type(const OwnCode& code, size_t first, size_t name) {
  if (name == first ||
      !code.is_any(name + 1, {",", ";", "=", ":", "{", "[", "(", ")", "alignas", "__attribute__"}) ||
      code.is_any(name - 1, {"::", "struct", "class", "union", "enum"}) ||
      code.is_any(name, {"auto", "const", "bool", "char", "short", "int", "long", "signed", "unsigned"}))
    return false;
  bool has_word = false;
  for (size_t at = first; at < name; at = code.after(at)) {
    if (code[at] == "<") return has_word && code.after_template_arguments(at) != at;
    const bool is_attribute = (code[at] == "[" && code[at + 1] == "[") ||
                              (code[at] == "(" && (is_specifier(code, at - 1) || code.token(at).last > name));
    if (!is_attribute && !code.is_word(at) && code[at] != "::" && !(has_word && code.is_any(at, {"*", "&"})))
      return false;
    has_word |= code.is_word(at);
  }
  return has_word;
}

/// What follows the body in `struct Inner : Base {} inner;`, or else `first`.
size_t after_defined_type(const OwnCode& code, size_t first) {
  size_t body = code.end_of_head(first);
  if (code[body] == ":") body = code.end_of_head(body + 1);
  return code[body] == "{" && !code.is_block(body) ? code.after(body) : first;
}

}  // namespace

std::vector<Declarator> declarators_at(const OwnCode& code, size_t first) {
  size_t keyword = first;
  while (code[keyword] == "[" && code[keyword + 1] == "[") keyword = code.after(keyword);
  if (code.is_any(keyword, {"using", "typedef", "friend", "template", "namespace", "asm", "try", "catch"}) ||
      code.is_any(keyword,
                  {"return", "co_return", "goto", "case", "if", "else", "for", "while", "do", "switch"}) ||
      code.is_any(keyword,
                  {"throw", "delete", "new", "sizeof", "and", "or", "xor", "not", "bitand", "bitor"}))
    return {};
  const size_t semicolon = code.find(first, {";"});
  std::vector<Declarator> found;
  if (const size_t bracket = code.find(keyword, {"[", "=", "{", ";"}); opens_bindings(code, bracket)) {
    for (size_t name = bracket + 1; name < code.token(bracket).last; name += 2)
      found.push_back({first, name, semicolon});
    return found;
  }
  size_t start = after_defined_type(code, first), at = code.after_template_arguments(start);
  while (start < semicolon && code[semicolon] == ";") {
    const size_t head_end = std::min(code.end_of_head(at), code.find(at, {",", ";"}));
    const size_t name = last_name(code, at, head_end);
    const bool is_named = name != OwnCode::none && (start != first || follows_type(code, first, name));
    if (code.is_any(head_end, {"->", "operator", "requires"}) || !is_named) break;
    // A comma in an initialiser is between template arguments if a `>` follows it.
    size_t end = code.find(head_end, {",", ";"});
    while (end < semicolon && code.after_template_arguments(end) != end)
      end = code.find(code.after_template_arguments(end), {",", ";"});
    found.push_back({start, name, end});
    start = at = end + 1;
  }
  return found;
}

bool opens_bindings(const OwnCode& code, size_t at) {
  size_t before = at - 1;
  while (code.is_any(before, {"&", "const"})) --before;
  return code[at] == "[" && code[at + 1] != "[" && code[before] == "auto";
}

bool begins_statement(const OwnCode& code, size_t at) {
  if (!code.is_block(code.token(at).parent)) return false;
  if (code[at - 1] != ":") return code.is_any(at - 1, {";", "{", "}"});
  const size_t block = code.token(at).parent;
  size_t before = at - 1;
  while (before != block && (code.token(before).parent != block || !code.is_any(before, {";", "?"})))
    --before;
  return code[before] != "?";
}

}  // namespace halo
