#include "model/assigned_choices.hpp"

#include <map>
#include <set>

#include "model/own_code.hpp"

namespace halo {
namespace {

/// As opposed to the bracket of a call, a cast's operand or a declarator's parameters.
bool groups_an_expression(const OwnCode& code, size_t bracket) {
  const size_t before = bracket - 1;
  if (code[before] == ")")
    return code.is_any(code.token(before).parent - 1, {"if", "constexpr", "for", "while", "switch"});
  if (code[before] == "]") return code[code.token(before).parent + 1] == "[";  // an attribute
  return code.is_word(before) ? code.is_any(before, {"return", "co_return", "else", "do"})
                              : code[before] != ">";
}

/// Or followed by `.*`, which g++ 12 applies to a copy of what is chosen.
bool is_assigned_to(const OwnCode& code, size_t bracket) {
  size_t at = code.after(bracket);
  while (code[at] == "[" || (code[at] == ")" && groups_an_expression(code, code.token(at).parent)))
    at = code.after(at);
  if (code[at] == ".") return code[at + 1] == "*";
  if (code[at] == ">") return code[at + 1] == ">=";
  if (code.is_any(at, {"+", "-", "*", "/", "%", "&", "|", "^", "<<"})) ++at;
  return code[at] == "=" && !code.is_any(at + 1, {"delete", "default"});
}

/// The operator of a class may have effects that do not show.
bool shows_effects(const OwnCode& code, size_t first, size_t end) {
  for (size_t at = first; at < end; ++at) {
    const bool is_doubled = code.is_any(at, {"+", "-", ">"}) && code[at + 1] == code[at];
    if (is_doubled || code.is_any(at, {"=", "<<", "{"}) ||
        (code[at] == "(" && !groups_an_expression(code, at)))
      return true;
  }
  return false;
}

/// No reference can be bound to a bit-field, or to a member of a packed struct.
bool may_name_unbindable_member(const OwnCode& code, size_t first, size_t end) {
  std::set<std::string_view> names;
  for (size_t at = first; at < end; ++at) {
    if (code.is_word(at)) names.insert(code[at]);
  }
  for (size_t at = 1; at < code.size(); ++at) {
    const bool is_declared = code.is_word(at - 1) || code[at - 1] == ",";
    if (code.is_any(at, {"packed", "__packed__"}) ||
        (is_declared && names.contains(code[at]) && code[at + 1] == ":"))
      return true;
  }
  return false;
}

bool needs_ordering(const OwnCode& code, size_t bracket) {
  if (code[bracket] != "(" || !is_assigned_to(code, bracket) || !groups_an_expression(code, bracket))
    return false;
  const size_t question = code.find(bracket + 1, {"?"});
  return code[question] == "?" && (shows_effects(code, bracket + 1, question) ||
                                   !may_name_unbindable_member(code, question, code.token(bracket).last));
}

}  // namespace

std::string with_ordered_choices(std::string_view text) {
  const OwnCode code(text, is_users_library);
  std::map<size_t, std::string_view> insertions;
  for (size_t at = 1; at < code.size(); ++at) {
    if (!needs_ordering(code, at)) continue;
    insertions[code.token(at).begin] = "(::halo_chosen(";
    insertions[code.token(code.token(at).last).end] = "))";
  }
  std::string result;
  size_t copied = 0;
  for (const auto& [place, insertion] : insertions) {
    result.append(text.substr(copied, place - copied)).append(insertion);
    copied = place;
  }
  return result.append(text.substr(copied));
}

}  // namespace halo
