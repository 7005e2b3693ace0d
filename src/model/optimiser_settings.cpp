#include "model/optimiser_settings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <regex>
#include <vector>

#include "base/error.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

constexpr std::array optimiser_pragmas = {
    "#pragma GCC optimize", "#pragma GCC ivdep",     "#pragma clang loop",      "#pragma clang fp",
    "#pragma omp",          "#pragma float_control", "#pragma STDC FP_CONTRACT"};

int nesting_of(std::string_view token) {
  return token == "(" || token == "[" ? 1 : token == ")" || token == "]" ? -1 : 0;
}

struct Setting {
  std::string_view name;  ///< A pragma's whole line, or the word that names an attribute.
  std::string_view text;  ///< With the attribute's arguments.
};

/// Reads the rest of a list of attributes, of which `depth` brackets are open.
void read_attributes(Tokens& tokens, int depth, std::vector<Setting>& found) {
  std::string_view name;
  do {
    const std::string_view token = tokens.next();
    if (token.empty()) return;
    depth += nesting_of(token);
    if (depth != 2) continue;
    if (!name.empty() && token == ")") found.push_back({name, {name.begin(), token.end()}});
    name = token == "optimize" || token == "__optimize__" ? token : "";
  } while (depth > 0);
}

std::vector<Setting> settings_in(std::string_view text) {
  std::vector<Setting> found;
  const auto has = [&](std::string_view word) { return text.find(word) != std::string_view::npos; };
  if (!has("optimize") && std::ranges::none_of(optimiser_pragmas, has))
    return found;  // a search is far quicker
  Tokens tokens(text);
  for (std::string_view before, token; !(token = tokens.next()).empty();) {
    const bool opens_list = before == "[" && token == "[";
    if (opens_list) read_attributes(tokens, 2, found);
    if (token == "__attribute__" || token == "__attribute") read_attributes(tokens, 0, found);
    if (token.starts_with('#') &&
        std::ranges::any_of(optimiser_pragmas, [&](const char* pragma) { return token.starts_with(pragma); }))
      found.push_back({token, token});
    before = opens_list ? "" : token;
  }
  return found;
}

}  // namespace

std::string without_optimiser_settings(std::string_view text, bool keeps_threads) {
  std::string kept(text);
  for (const Setting& setting : settings_in(text)) {
    if (keeps_threads && setting.name.starts_with("#pragma omp") &&
        !setting.name.starts_with("#pragma omp simd"))
      continue;
    // An attribute gets a name that no compiler knows, and so is ignored wherever in a list it stands.
    std::fill_n(kept.begin() + (setting.name.data() - text.data()), setting.name.size(),
                setting.name.starts_with('#') ? ' ' : 'x');
  }
  return kept;
}

std::string with_regex_out_of_line(std::string text) {
  for (const std::string_view entry : {" _M_compile(", " __regex_algo_impl("}) {
    constexpr std::string_view attribute = " __attribute__((noinline))";
    for (size_t at = 0; (at = text.find(entry, at)) != std::string::npos; at += attribute.size() + 1) {
      const std::string_view before =
          std::string_view(text).substr(0, text.find_last_not_of(" \t\n", at) + 1);
      if (before.ends_with(" void") || before.ends_with(" bool")) text.insert(at, attribute);
    }
  }
  return text;
}

void refuse_loose_arithmetic(std::string_view text) {
  static const std::regex loose(
      R"(["=, ](-?f)?(fast-math|(unsafe|associative|reciprocal|finite|no-trapping)-math|no-signed-zeros|)"
      R"(fp-contract=(fast|on)|tree-slp-vectorize)|Ofast|reassociate *\( *on|contract *\( *(on|fast)|)"
      R"(precise *, *off|FP_CONTRACT +ON)");
  for (const Setting& setting : settings_in(text)) {
    if (!std::regex_search(setting.text.begin(), setting.text.end(), loose)) continue;
    throw BadInput(
        fmt::format("it lets the compiler change the results of arithmetic: remove {}", setting.text));
  }
}

void refuse_loose_instructions(std::string_view code) {
  for (const char* licence : {"fast", "reassoc", "nnan", "ninf", "nsz", "arcp", "contract", "afn"}) {
    const std::string word = fmt::format(" {} ", licence);
    for (size_t at = 0; (at = code.find(word, at)) != std::string_view::npos; ++at) {
      const auto precedes = [&](const char* operation) {
        return code.substr(0, at).ends_with(fmt::format(" = {}", operation));
      };
      if (std::ranges::none_of(std::array{"fadd", "fsub", "fmul", "fdiv", "fcmp", "call"}, precedes))
        continue;
      throw BadInput(
          fmt::format("a flag or a pragma lets clang++ change the results of arithmetic: remove what gives "
                      "it LLVM's '{}'",
                      licence));
    }
  }
}

}  // namespace halo
