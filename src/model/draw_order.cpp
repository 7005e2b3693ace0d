#include "model/draw_order.hpp"

#include <fmt/format.h>

#include "model/own_code.hpp"

namespace halo {
namespace {

bool is_draw(const OwnCode& code, size_t at) {
  return code[at - 1] == "." && code[at + 1] == "(" &&
         code.is_any(at, {"uniform", "normal", "exponential", "chance", "pick", "jitter", "random_bits",
                          "random_direction", "random_position"});
}

bool is_order_open(const OwnCode& code, size_t first, size_t second) {
  size_t at = code.after(first + 1), bracket = code.token(first).parent;
  for (; bracket != OwnCode::none && code.token(bracket).last < second;
       bracket = code.token(bracket).parent) {
    if (code[bracket] == "{" || code.is_any(bracket - 1, {"if", "for", "while", "switch"})) return false;
    at = code.after(bracket);
  }
  for (size_t inner = second; inner != bracket; inner = code.token(inner).parent) {
    if (code[inner] == "{") return false;
  }
  bool is_open = false;
  for (; at < second; at = code.after(at)) {
    if (code.is_any(at, {";", "=", "&", "|", "?", ":", "<<", "and", "or"}) ||
        (code[at] == "," && code[bracket] != "("))
      return false;
    is_open |= code.is_any(at, {",", "+", "-", "*", "/", "%", "<", ">", "<=", ">=", "==", "!="});
  }
  return is_open;
}

}  // namespace

std::string warnings_of_unordered_draws(std::string_view text) {
  const OwnCode code(text);
  std::string warnings;
  for (size_t at = 0, before = OwnCode::none; at < code.size(); ++at) {
    if (!is_draw(code, at)) continue;
    const std::string warning = fmt::format(
        "{}: warning: C++ leaves open which of two draws here comes first, so another compiler may give "
        "other "
        "results: draw in separate statements\n",
        code.place(at));
    if (before != OwnCode::none && is_order_open(code, before, at) && !warnings.ends_with(warning))
      warnings += warning;
    before = at;
  }
  return warnings;
}

}  // namespace halo
