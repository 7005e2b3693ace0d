#include "model/assigned_choices.hpp"

#include <map>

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

bool is_assigned_to(const OwnCode& code, size_t bracket) {
  size_t at = code.after(bracket);
  while (code[at] == "[") at = code.after(at);
  if (code[at] == ">") return code[at + 1] == ">=";
  if (code.is_any(at, {"+", "-", "*", "/", "%", "&", "|", "^", "<<"})) ++at;
  return code[at] == "=" && !code.is_any(at + 1, {"delete", "default"});
}

bool may_choose_with_effects(const OwnCode& code, size_t bracket) {
  bool may_have_effects = false;
  for (size_t at = bracket + 1; at < code.token(bracket).last; ++at) {
    if (code[at] == "?" && may_have_effects) return true;
    const bool is_doubled = code.is_any(at, {"+", "-", ">"}) && code[at + 1] == code[at];
    may_have_effects |= is_doubled || code.is_any(at, {"=", "<<", "{"}) ||
                        (code[at] == "(" && !groups_an_expression(code, at));
  }
  return false;
}

}  // namespace

std::string with_ordered_choices(std::string_view text) {
  const OwnCode code(text, is_users_library);
  std::map<size_t, std::string_view> insertions;
  for (size_t at = 1; at < code.size(); ++at) {
    if (code[at] != "(" || !is_assigned_to(code, at) || !groups_an_expression(code, at) ||
        !may_choose_with_effects(code, at))
      continue;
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
