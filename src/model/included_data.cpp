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

bool names_a_real(const OwnCode& code, size_t name) {
  const auto is_real = [&](size_t at) { return code.is_any(at, {"double", "float"}); };
  for (size_t at = 0; at < name; ++at) {
    if (code[at] == code[name] &&
        ((code[at - 1] == "using" && is_real(at + 2)) || (code[at - 2] == "typedef" && is_real(at - 1))))
      return true;
  }
  return is_real(name);
}

/// Whether the braces fill an array or a container of real numbers, and not of rows or pairs.
bool fills_one_column(const OwnCode& code, size_t brace) {
  int reals = 0, levels = 0;
  for (size_t at = brace - 1; at < code.size() && !code.is_any(at, {";", "{", "}"}); --at) {
    reals += int{code.is_word(at) && names_a_real(code, at)};
    levels += int{code.is_any(at, {"[", "<"})};
  }
  return reals == 1 && levels == 1;
}

/// Whether the braces fill an array that is declared with just so many items.
bool has_size(const OwnCode& code, size_t brace, size_t count) {
  for (size_t at = brace - 1; at < code.size() && !code.is_any(at, {";", "{", "}"}); --at) {
    if (code[at] == std::to_string(count) && code.is_any(at - 1, {"[", ","}) &&
        code.is_any(at + 1, {"]", ">"}))
      return true;
  }
  return false;
}

/// Whether all of the file that begins at `first` reads as `1,5, -2, 2,25`, with one such comma or more.
/// A lone `0,10` does not: nothing would pad a single fraction with a zero.
bool may_have_decimal_commas(const OwnCode& code, size_t first) {
  size_t latest = OwnCode::none, numbers = 0;
  for (size_t at = first; at < code.size() && code.token(at).file == code.token(first).file; ++at) {
    if (is_number(code, at) ? code[at].find_first_not_of("0123456789eE") != std::string_view::npos
                            : !code.is_any(at, {",", "-", "+"}))
      return false;
    numbers += int{is_number(code, at) && !is_sign_of_exponent(code, at - 1)};
    if (code[at] != "," || at + 1 == code.size() || !touches_next(code, at)) continue;
    if (!is_number(code, at + 1) || latest == at - 2) return false;
    latest = at;
  }
  if (latest == OwnCode::none || (numbers == 2 && code[latest + 1].ends_with('0'))) return false;
  return !has_size(code, first - 1, numbers);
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
    if (is_data && code[at - 1] == "{" && may_have_decimal_commas(code, at) && fills_one_column(code, at - 1))
      refuse(at,
             "read a number with a decimal comma as two: write 1.5, or if two are meant, 1, 5 with a space");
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
