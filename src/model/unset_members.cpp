// Reads only as much of a class as it takes to name its members, its bases and its constructors.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <set>

#include "model/declarations.hpp"
#include "model/initialisation.hpp"

namespace halo {
namespace {

struct ClassParts {
  std::string_view name;
  size_t body = 0;
  std::string scopes;
  std::string_view head;  ///< its name, with the arguments of a specialisation
  std::set<std::string_view> members;
  std::vector<Declarator> without_default;
  struct Base {
    std::string_view name, spelling;
    bool is_virtual = false;
  };
  std::vector<Base> bases;
  bool inherits_constructors = false;
};

/// The last word of `a::b::Name<...>`.
std::string_view unqualified(const OwnCode& code, size_t at) {
  if (code[at] == "::") ++at;
  while (code[at + 1] == "::") at += 2;
  return code[at];
}

/// Such as "::tissue::Bud", for the namespaces and classes round a token.
std::string scopes_round(const OwnCode& code, size_t at) {
  const size_t brace = code.token(at).parent;
  if (brace == OwnCode::none) return "";
  const auto named = code.class_names().find(brace);
  const size_t last = named != code.class_names().end() ? named->second : brace - 1;
  std::string own;
  for (size_t word = last;
       code.is_word(word) && code[word] != "namespace" && (word == last || code[word + 1] == "::"); word -= 2)
    own.insert(0, fmt::format("::{}", code[word]));
  return scopes_round(code, brace) + own;
}

/// The first of `:`, `{`, `;` and `=` that follows a function's parameters, outside its constraints.
size_t after_signature(const OwnCode& code, size_t at) {
  const auto is_requirement = [&](size_t brace) {
    const size_t keyword = code[brace - 1] == ")" ? code.token(brace - 1).parent - 1 : brace - 1;
    return code[brace] == "{" && code[keyword] == "requires" &&
           code.is_any(keyword - 1, {"requires", "&", "|"});
  };
  for (at = code.end_of_head(at); code.is_any(at, {"->", "operator", "requires"}) || is_requirement(at);)
    at = code.end_of_head(code.after(at));
  return at;
}

/// The body or the semicolon that ends a declaration. The braces of `: count{0}` follow a name.
size_t body_of_function(const OwnCode& code, size_t at) {
  for (at = after_signature(code, at); code[at] == "=";) at = after_signature(code, at + 1);
  if (code[at] != ":") return at;
  do at = code.find(code.after(at), {"{", ";"});
  while (code.is_block(at) && !code.is_any(at - 1, {")", "}", "."}));
  return at;
}

void read_bases(const OwnCode& code, size_t name, size_t body, ClassParts& parts) {
  // In a constructor, a name that the class declares hides the same name in a base's spelling.
  std::set<std::string_view> declared;
  for (size_t at = body + 1; at < code.token(body).last; at = code.after(at)) {
    if (code.is_word(at) && code.is_any(at + 1, {"=", ";", "{", ":"}) && !code.is_any(at - 1, {"=", "::"}))
      declared.insert(code[at]);
  }
  for (size_t end = code.end_of_head(name); end < body;) {
    size_t first = end + 1;
    while (code.is_any(first, {"public", "protected", "private", "virtual"})) ++first;
    bool can_spell = true;
    int angles = 0;
    for (end = first; end < body && (angles > 0 || code[end] != ","); end = code.after(end)) {
      angles += int{code[end] == "<"} - int{code[end] == ">"};
      can_spell &= !declared.contains(code[end]);
    }
    if (first < end && can_spell && angles == 0 && code[end - 1] != ".")
      parts.bases.push_back({unqualified(code, first), code.between(first, end - 1),
                             code[first - 1] == "virtual" || code[first - 2] == "virtual"});
  }
}

ClassParts read_class(const OwnCode& code, size_t name, size_t body) {
  ClassParts parts{.name = code[name], .body = body, .scopes = scopes_round(code, code.token(body).last)};
  parts.head = code.between(name, code.after_template_arguments(name + 1) - 1);
  read_bases(code, name, body, parts);
  for (size_t at = body + 1; at < code.token(body).last;) {
    if (code.is_any(at, {"public", "protected", "private"})) {
      at += 2;
      continue;
    }
    if (code[at] == "using" && code[code.end_of_head(at)] == ";") {
      const std::string_view used = code[code.end_of_head(at) - 1];
      parts.inherits_constructors |= code.find(at, {used}) < code.end_of_head(at) - 1 ||
                                     std::ranges::count(parts.bases, used, &ClassParts::Base::name) != 0;
    }
    const std::vector<Declarator> variables = declarators_at(code, at);
    for (const Declarator& variable : variables) {
      if (code.find(at, {"static", ";"}) < variable.name) break;
      parts.members.insert(code[variable.name]);
      if (!variable.has_initialiser) parts.without_default.push_back(variable);
    }
    at = code.after(variables.empty() ? body_of_function(code, at) : code.find(at, {";"}));
  }
  return parts;
}

/// For constructors that have no list to add to.
void give_defaults(const OwnCode& code, const ClassParts& parts, Insertions& insertions) {
  for (const Declarator& member : parts.without_default) insertions[code.token(member.end).begin] = "{}";
}

/// Whether `word` is the class's name, or is declared as another name for it.
bool names_class(const OwnCode& code, std::string_view word, const ClassParts& parts) {
  const std::string_view name = parts.name;
  for (size_t at = 0; at < code.size(); ++at) {
    const size_t scope = code.token(at).parent;
    if (code.class_names().contains(scope) && (parts.body < scope || parts.body > code.token(scope).last))
      continue;
    if (code[at] == "using" && code[at + 1] == word && code[at + 2] == "=" &&
        unqualified(code, at + 3) == name)
      return true;
    if (code[at] == "typedef" && code[code.find(at, {";"}) - 1] == word && unqualified(code, at + 1) == name)
      return true;
  }
  return word == name;
}

/// `name` is followed by a constructor's parameters.
void complete_constructor(const OwnCode& code, size_t name, ClassParts parts, Insertions& insertions) {
  const size_t colon = after_signature(code, name), body = body_of_function(code, name);
  if (!code.is_any(colon, {":", "{"}) || code[body] != "{") return;
  // A buffer that is lent to an earlier member, as in `: arena(buffer)`, may have been written by then.
  std::set<std::string_view> mentioned;
  for (size_t at = colon; at < body; ++at) {
    if (!code.is_any(at - 1, {".", "->", "::"}) || code[at - 2] == "this") mentioned.insert(code[at]);
  }
  for (size_t parameter = name; parameter < colon; ++parameter) mentioned.erase(code[parameter]);
  for (size_t at = colon; at < body; at = code.after(at)) {
    if (at != colon && !(code[at] == "," && code.is_any(at - 1, {")", "}", "."}))) continue;
    const std::string_view listed = unqualified(code, at + 1);
    mentioned.insert(listed);
    if (parts.members.contains(listed)) continue;
    const bool names_base = code.is_any(at + 2, {"::", "<"}) &&
                            std::ranges::count(parts.bases, listed, &ClassParts::Base::name) != 0;
    if (!names_base && names_class(code, listed, parts)) return;  // it delegates
    if (std::erase_if(parts.bases, [&](const ClassParts::Base& base) { return base.name == listed; }) == 0)
      parts.bases.clear();  // this may be another name for any of them
    std::erase_if(parts.bases,
                  std::mem_fn(&ClassParts::Base::is_virtual));  // it may be left to a derived class
  }

  std::vector<std::string_view> unset(parts.bases.size());
  std::ranges::transform(parts.bases, unset.begin(), &ClassParts::Base::spelling);
  for (const Declarator& member : parts.without_default) {
    if (!mentioned.contains(code[member.name])) unset.push_back(code[member.name]);
  }
  if (unset.empty()) return;
  insertions[code.token(body).begin] +=
      fmt::format("{} {}() ", colon == body ? ':' : ',', fmt::join(unset, "(), "));
}

/// For `a::Name::Name(` and `Name<T>::Name(`, of which `at` is the last name: the scopes that it names.
/// Otherwise empty.
std::string scopes_of_constructor(const OwnCode& code, size_t at) {
  std::string named;
  for (size_t owner = at; code[at + 1] == "(" && code[owner - 1] == "::";) {
    owner -= 2;
    for (int angles = 0; owner < at && (angles > 0 || code[owner] == ">"); --owner)
      angles += int{code[owner] == ">"} - int{code[owner] == "<"};
    if (code.is_word(owner)) named.insert(0, fmt::format("::{}", code[owner]));
  }
  return named.ends_with(fmt::format("::{}", code[at])) ? scopes_round(code, at) + named : "";
}

/// Null if no constructor is defined here, or if it may be that of several specialisations. The classes with
/// the shortest scopes come first.
const ClassParts* class_constructed_at(const OwnCode& code, size_t at,
                                       const std::vector<ClassParts>& classes) {
  const std::string scopes = scopes_of_constructor(code, at);
  if (scopes.empty()) return nullptr;
  std::vector<const ClassParts*> found;
  for (const ClassParts& parts : classes) {
    if (found.empty() ? parts.scopes.ends_with(scopes) : parts.scopes == found[0]->scopes)
      found.push_back(&parts);
  }
  if (found.size() > 1)
    std::erase_if(found,
                  [&](const ClassParts* parts) { return !code.between(0, at - 2).ends_with(parts->head); });
  return found.size() == 1 ? found[0] : nullptr;
}

}  // namespace

void zero_unset_members(const OwnCode& code, Insertions& insertions) {
  std::vector<ClassParts> classes;
  for (const auto& [body, name] : code.class_names()) {
    const ClassParts& parts = classes.emplace_back(read_class(code, name, body));
    if (parts.inherits_constructors) give_defaults(code, parts, insertions);
    for (size_t at = body + 1; at < code.token(body).last; at = code.after(at)) {
      if (code[at] != code[name] || code[at + 1] != "(" || code.is_any(at - 1, {"~", "operator"})) continue;
      if (code.is_any(code.after(at + 1), {">", ",", "("})) continue;  // as in std::function<Name(int)>
      complete_constructor(code, at, parts, insertions);
      at = body_of_function(code, at);
    }
  }
  std::ranges::stable_sort(classes, {}, [](const ClassParts& parts) { return parts.scopes.size(); });
  for (size_t at = 0; at < code.size(); ++at) {
    const ClassParts* const owner = class_constructed_at(code, at, classes);
    if (owner == nullptr) continue;
    ClassParts parts = *owner;
    if (code[at - 2] == ">") parts.bases.clear();  // here the template's parameters may have other names
    if (code.is_any(at + 2, {")", "void"}) && code[after_signature(code, at)] == "=")
      give_defaults(code, parts, insertions);
    complete_constructor(code, at, std::move(parts), insertions);
  }
}

}  // namespace halo
