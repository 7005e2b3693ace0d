// Reads only as much of a class as it takes to name its members. What it does not recognise stays as written.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "model/initialisation.hpp"

namespace halo {
namespace {

struct ClassParts {
  std::set<std::string_view> members;
  std::vector<std::string_view> without_default, bases;
};

/// The end of the item that starts at `at`, in a list that ends at `end`. `pair<A, B>` is one item.
size_t end_of_item(const OwnCode& code, size_t at, size_t end) {
  for (int angles = 0; at < end && (angles > 0 || code[at] != ","); at = code.after(at))
    angles = std::max(0, angles + int{code[at] == "<"} - int{code[at] == ">"});
  return at;
}

/// The body or the semicolon that ends a function. The braces of `: count{0}` follow a name.
size_t body_of_function(const OwnCode& code, size_t from) {
  size_t at = code.find(from, {":", "{", ";"});
  if (code[at] != ":") return at;
  do at = code.find(code.after(at), {"{", ";"});
  while (code[at] == "{" && !code.is_any(at - 1, {")", "}", "."}));
  return at;
}

/// Reads the declarators of `double a, b[3], c = 1;`.
void read_members(const OwnCode& code, size_t first, size_t semicolon, ClassParts& parts) {
  const size_t start = first;
  for (size_t end = first; first < semicolon; first = end + 1) {
    end = end_of_item(code, first, semicolon);
    while (code[first] == "[") first = code.after(first);
    const size_t name = std::min(end, code.find(first, {"=", "{", "[", ":", ";"})) - 1;
    if (!code.is_word(name) || code.is_any(name - 1, {"struct", "class", "union", "enum"})) continue;
    // The last word of an unnamed bit-field, such as `unsigned int : 4`, is its type.
    if (code[name + 1] == ":" &&
        (name == start || code[name - 1] == "::" ||
         code.is_any(name, {"bool", "char", "short", "int", "long", "signed", "unsigned"})))
      continue;
    parts.members.insert(code[name]);
    if (code.find(name, {"=", "{", ";"}) >= end) parts.without_default.push_back(code[name]);
  }
}

/// Reads one declaration of a class's body. Returns where the next begins.
size_t read_declaration(const OwnCode& code, size_t first, ClassParts& parts) {
  if (code.is_any(first, {"public", "protected", "private"})) return first + 2;
  size_t mark = first;
  for (int angles = 0; !code.is_any(mark, {"operator", "{", ";", "}", ""}); mark = code.after(mark)) {
    angles += int{code[mark] == "<"} - int{code[mark] == ">"};
    if (angles == 0 && code.is_any(mark, {"=", "("}) &&
        !code.is_any(mark - 1, {"alignas", "decltype", "__attribute__"}))
      break;
  }
  if (code.is_any(mark, {"(", "operator"}) || code[first] == "template")
    return code.after(body_of_function(code, mark));
  const size_t end = code.find(mark, {";"});
  if (code.find(first, {"static", "using", "typedef", "friend", ";"}) < end) return end + 1;
  const bool defines_type =
      code[mark] == "{" && code.find(first, {"struct", "class", "union", "enum", "{"}) < mark;
  read_members(code, defines_type ? code.after(mark) : first, end, parts);
  return end + 1;
}

ClassParts read_class(const OwnCode& code, size_t name, size_t body) {
  ClassParts parts;
  for (size_t at = body + 1; at < code.token(body).last;) at = read_declaration(code, at, parts);
  // In a constructor, a name that the class declares hides the same name in a base's spelling.
  std::set<std::string_view> declared;
  for (size_t at = body + 1; at < code.token(body).last; at = code.after(at)) {
    if (code.is_word(at) && code.is_any(at + 1, {"=", ";", "{", ":"})) declared.insert(code[at]);
  }
  for (size_t end = code.find(name, {":", "{"}); end < body;) {
    size_t first = end + 1;
    while (code.is_any(first, {"public", "protected", "private", "virtual"})) ++first;
    end = end_of_item(code, first, body);
    size_t hidden = first;
    while (hidden < end && !declared.contains(code[hidden])) ++hidden;
    if (first < end && hidden == end && code[end - 1] != ".")
      parts.bases.push_back(code.between(first, end - 1));
  }
  return parts;
}

/// `name` is followed by a constructor's parameters.
void complete_constructor(const OwnCode& code, size_t name, const ClassParts& parts, Insertions& insertions) {
  const size_t colon = code.find(name, {":", "{", ";", "=", "requires"}), body = body_of_function(code, name);
  if (!code.is_any(colon, {":", "{"}) || code[body] != "{") return;
  size_t listed = 0, members = 0;
  std::set<std::string_view> mentioned;
  // A buffer that is lent to an earlier member, as in `: arena(buffer)`, may have been written by then.
  for (size_t at = colon; at < body; ++at) {
    if (!code.is_any(at - 1, {".", ">"})) mentioned.insert(code[at]);
  }
  for (size_t parameter = name; parameter < colon; ++parameter) mentioned.erase(code[parameter]);
  for (size_t at = colon; at < body; at = end_of_item(code, at + 1, body), ++listed) {
    mentioned.insert(code[at + 1]);
    members += parts.members.count(code[at + 1]);
  }
  const auto is_listed_first = [&](std::string_view base) { return base.starts_with(code[colon + 1]); };
  const bool may_delegate = listed == 1 && members == 0 && std::ranges::none_of(parts.bases, is_listed_first);
  if (may_delegate || (listed == 1 && code[colon + 1] == code[name])) return;

  std::vector<std::string_view> unset;
  if (listed == members) unset = parts.bases;
  for (const std::string_view member : parts.without_default) {
    if (!mentioned.contains(member)) unset.push_back(member);
  }
  if (unset.empty()) return;
  insertions[code.token(body).begin] +=
      fmt::format("{} {}() ", listed == 0 ? ':' : ',', fmt::join(unset, "(), "));
}

/// For `Name::Name(` and `Name<T>::Name(`, of which `at` is the last name.
bool is_qualified_constructor(const OwnCode& code, size_t at) {
  if (code[at - 1] != "::" || code[at + 1] != "(") return false;
  size_t owner = at - 2;
  for (int angles = 0; owner < at && (angles > 0 || code[owner] == ">"); --owner)
    angles += int{code[owner] == ">"} - int{code[owner] == "<"};
  return code[owner] == code[at];
}

}  // namespace

void zero_unset_members(const OwnCode& code, Insertions& insertions) {
  std::multimap<std::string_view, ClassParts> classes;
  for (const auto& [body, name] : code.class_names()) {
    ClassParts parts = read_class(code, name, body);
    for (size_t at = body + 1; at < code.token(body).last; at = code.after(at)) {
      if (code[at] != code[name] || code[at + 1] != "(" || code.is_any(at - 1, {"~", "operator"})) continue;
      if (code.is_any(code.after(at + 1), {">", ","})) continue;  // as in std::function<Name(int)>
      complete_constructor(code, at, parts, insertions);
      at = body_of_function(code, at);
    }
    parts.bases.clear();  // outside the class, their template arguments may have other names
    classes.emplace(code[name], std::move(parts));
  }
  for (size_t at = 0; at < code.size(); ++at) {
    if (is_qualified_constructor(code, at) && classes.count(code[at]) == 1)
      complete_constructor(code, at, classes.find(code[at])->second, insertions);
  }
}

}  // namespace halo
