#include "model/included_data.hpp"

#include <set>

#include "base/error.hpp"
#include "model/own_code.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

/// 007 is 7 in either base.
bool is_changed_by_leading_zero(std::string_view token) {
  return token.starts_with('0') && std::ranges::all_of(token, is_digit) &&
         token.find_first_not_of('0') < token.size() - 1;
}

bool is_number(const OwnCode& code, size_t at) { return !code[at].empty() && is_digit(code[at][0]); }

bool touches_next(const OwnCode& code, size_t at) { return code.token(at).end == code.token(at + 1).begin; }

/// The tokens of 1e-010 are "1e", "-" and "010".
bool is_sign_of_exponent(const OwnCode& code, size_t at) {
  return code.is_any(at, {"-", "+"}) && is_number(code, at - 1) &&
         std::string_view("eEpP").find(code[at - 1].back()) != std::string_view::npos;
}

bool is_item_of_list(const OwnCode& code, size_t at) {
  const size_t before = code.is_any(at - 1, {"-", "+"}) ? at - 2 : at - 1;
  return code[code.token(at).parent] == "{" && code.is_any(before, {"{", ","}) &&
         code.is_any(at + 1, {",", "}"});
}

/// Whether C++ joins the value that ends before `at` with the one that follows.
bool joins_two_values(const OwnCode& code, size_t at) {
  const bool starts_row = at > 0 && code.token(at - 1).line != code.token(at).line;
  if (code[at].starts_with('"')) return starts_row && code[at - 1].starts_with('"') && code[at - 2] == ",";
  if (code[at] == "/")
    return is_number(code, at - 1) &&
           std::ranges::all_of(fmt::format("{}{}", code[at - 1], code[at + 1]), is_digit) &&
           code[at - 2] != "." && !is_sign_of_exponent(code, at - 2);
  if (!code.is_any(at, {"-", "+"}) || !is_number(code, at - 1) || is_sign_of_exponent(code, at)) return false;
  return starts_row || (is_number(code, at + 1) && touches_next(code, at - 1) && touches_next(code, at));
}

}  // namespace

void refuse_misread_data(std::string_view text) {
  const OwnCode code(text);
  std::set<std::string_view> with_statements;
  for (size_t at = 0; at < code.size(); ++at) {
    if (code[at] == ";") with_statements.insert(code.token(at).file);
  }
  const auto refuse = [&](size_t at, const std::string& mistake) {
    throw BadInput(fmt::format("at {}, C++ would {}. To use a table as it is, see docs/tables.md",
                               code.place(at), mistake));
  };
  for (size_t at = 0; at < code.size(); ++at) {
    if (!code.is_included(at)) continue;
    const bool is_data = !with_statements.contains(code.token(at).file);
    if (is_changed_by_leading_zero(code[at]) && code[at - 1] != "." && !is_sign_of_exponent(code, at - 1) &&
        (is_data || is_item_of_list(code, at)))
      refuse(at, fmt::format("read {} as an octal number: remove the leading zeros, or write it with 0x",
                             code[at]));
    if (is_data && joins_two_values(code, at))
      refuse(at, fmt::format(
                     "make one value of {} and the next: put a comma between values, and write 1/2 as 0.5",
                     code[at - 1]));
  }
}

}  // namespace halo
