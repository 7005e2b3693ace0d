#include "model/lane_width.hpp"

#include <set>

#include "model/own_code.hpp"

namespace halo {
namespace {

/// Whether a token is in a template, or a function with an `auto` parameter. Only those can be given lanes.
bool is_in_generic_code(const OwnCode& code, size_t inner) {
  for (size_t body = inner; (body = code.token(body).parent) != OwnCode::none;) {
    if (code[body] != "{") continue;
    const size_t outer = code.token(body).parent;
    for (size_t at = body - 1; at != outer; --at) {
      const size_t bracket = code.token(at).parent;
      if (bracket == outer && code.is_any(at, {";", "{"})) break;
      const bool is_parameter =
          bracket != outer && !code.is_any(bracket - 1, {"for", "if", "while", "switch"});
      if (code[at] == "template" || (is_parameter && code[at] == "auto")) return true;
      if (code[at] == "]" && code[at + 1] == "<" && code.is_any(at + 2, {"class", "typename"})) return true;
    }
  }
  return false;
}

}  // namespace

std::string_view mark_for_single_steps(std::string_view text) {
  if (text.find("halo/lanes/numbers.hpp") == std::string_view::npos) return "";
  const OwnCode code(text);
  std::set<std::string_view> with_lanes;
  for (size_t at = 0; at < code.size(); ++at) {
    if (code.is_any(at, {"lanes", "runs_on_lanes"})) with_lanes.insert(code.token(at).file);
  }
  for (size_t at = 0; at < code.size(); ++at) {
    if (code.is_any(at, {"sizeof", "alignof", "typeid", "reinterpret_cast", "memcpy", "memcmp"}) &&
        code[at + 1] != "." && with_lanes.contains(code.token(at).file) && is_in_generic_code(code, at))
      return "\nextern \"C\" [[gnu::weak, gnu::visibility(\"default\")]] void halo_steps_singly() {}\n";
  }
  return "";
}

}  // namespace halo
