#include "model/suspensions.hpp"

#include <fmt/format.h>

#include <regex>

#include "base/error.hpp"
#include "model/declarations.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

bool is_name_or_literal(const OwnCode& code, size_t first, size_t end) {
  // Each token has a letter: w for a word, 0 for a number, and " for a text or a character.
  std::string shape;
  for (size_t at = first; at < end && shape.size() < 100; ++at) {
    const std::string_view token = code[at];
    const bool is_exponent = code.is_any(at, {"+", "-"}) && shape.ends_with('0') &&
                             std::regex_match(std::string(code[at - 1]), std::regex("[0-9.']+[eE]"));
    shape += is_exponent                                                               ? "e"
             : is_digit(token[0])                                                      ? "0"
             : token.find_first_of("\"'") != std::string_view::npos                    ? "\""
             : code.is_word(at) && !code.is_any(at, {"throw", "co_await", "co_yield"}) ? "w"
                                                                                       : token;
  }
  static const std::regex plain(R"((::)?w(::w)*|-?\.?0(e0)?|(w?")+w?)");
  return std::regex_match(shape, plain) && !code.is_any(first, {"delete", "new", "not", "compl"});
}

/// As in `f(g(), ({ co_await x; 1; }))`.
bool is_in_expression(const OwnCode& code, size_t at) {
  size_t block = code.token(at).parent;
  for (; code[block] == "{"; block = code.token(block).parent) {
    if (code[block - 1] == "(") return true;
  }
  return false;
}

bool is_whole_statement(const OwnCode& code, size_t keyword) {
  const bool follows_head =
      code[keyword - 1] == ")" &&
      code.is_any(code.token(keyword - 1).parent - 1, {"if", "constexpr", "for", "while", "switch"});
  return follows_head || code.is_any(keyword - 1, {"else", "do", "]"}) || begins_statement(code, keyword);
}

bool is_whole_initialiser(const OwnCode& code, size_t keyword) {
  const size_t block = code.token(keyword).parent;
  if (code[keyword - 1] != "=" || !code.is_block(block)) return false;
  size_t first = keyword - 1;
  while (code.token(first).parent != block || code[first] == "}" || !begins_statement(code, first)) --first;
  const std::vector<Declarator> variables = declarators_at(code, first);
  return !variables.empty() && variables.back().first == first && code.find(first, {"="}) == keyword - 1;
}

}  // namespace

void refuse_compound_suspensions(std::string_view text) {
  if (text.find("co_await") == std::string_view::npos && text.find("co_yield") == std::string_view::npos)
    return;
  const OwnCode code(text, is_users_library);
  for (size_t at = 0; at < code.size(); ++at) {
    if (!code.is_any(at, {"co_await", "co_yield"}) || code[at - 1] == "operator") continue;
    const size_t end = code.find(at, {";"});
    if (code[end] == ";" && is_name_or_literal(code, at + 1, end) && !is_in_expression(code, at) &&
        (is_whole_statement(code, at) || is_whole_initialiser(code, at)))
      continue;
    throw BadInput(fmt::format(
        "at {0}, {1} is part of a larger expression, or has one as its operand. g++ can evaluate such a "
        "statement wrongly, so write it in two lines:\n"
        "  auto operand = ...;\n"
        "  {1} operand;  // or: auto result = {1} operand;",
        code.place(at), code[at]));
  }
}

}  // namespace halo
