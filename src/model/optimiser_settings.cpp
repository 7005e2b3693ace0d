#include "model/optimiser_settings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <regex>
#include <vector>

#include "base/error.hpp"

namespace halo {
namespace {

constexpr std::array optimiser_pragmas = {
    "#pragma GCC optimize", "#pragma GCC ivdep",     "#pragma clang loop",      "#pragma clang fp",
    "#pragma omp",          "#pragma float_control", "#pragma STDC FP_CONTRACT"};

bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }

bool in_word(char letter) {
  const auto code = static_cast<unsigned char>(letter);
  return std::isalnum(code) != 0 || letter == '_' || letter == '$' || code >= 0x80;
}

/// Reads preprocessed C++ one token at a time. A directive is one token, and so is a literal.
class Tokens {
 public:
  explicit Tokens(std::string_view text) : rest_(text) {}

  /// Empty at the end. Line markers are skipped, and the digraphs of brackets are given as brackets.
  std::string_view next() {
    std::string_view token = take();
    while (token.starts_with("# ")) token = take();
    return token == "<:" ? "[" : token == ":>" ? "]" : token;
  }

 private:
  std::string_view take() {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\r\n"), rest_.size()));
    const std::string_view token = rest_.substr(0, rest_.empty() ? 0 : length());
    rest_.remove_prefix(token.size());
    return token;
  }

  size_t length() const {
    const char first = rest_[0];
    if (first == '#') return rest_.find('\n');
    if (first == '"' || first == '\'') return literal_length();
    if (is_digit(first)) return number_length();
    if (!in_word(first)) return punctuation_length();
    size_t end = 1;
    while (end < rest_.size() && in_word(rest_[end])) ++end;
    return rest_.substr(end - 1).starts_with("R\"") ? raw_string_end(end + 1) : end;
  }

  /// `<::` is `<` and `::`, as in `vector<::Cell>`.
  size_t punctuation_length() const {
    if (rest_.starts_with("<::") && !rest_.starts_with("<:::") && !rest_.starts_with("<::>")) return 1;
    const std::string_view two = rest_.substr(0, 2);
    return two == "<:" || two == ":>" || two == "::" || two == "<<" ? 2 : 1;
  }

  /// An exponent's sign ends it early, which does no harm, since a digit follows.
  size_t number_length() const {
    size_t end = 1;
    while (end < rest_.size() && (in_word(rest_[end]) || rest_[end] == '.' || rest_[end] == '\'')) ++end;
    return end;
  }

  size_t literal_length() const {
    size_t end = 1;
    while (end < rest_.size() && rest_[end] != rest_[0]) end += rest_[end] == '\\' ? 2 : 1;
    return end + 1;
  }

  size_t raw_string_end(size_t delimiter) const {
    const std::string close = fmt::format("){}\"", rest_.substr(delimiter, rest_.find('(') - delimiter));
    return std::min(rest_.find(close), rest_.size()) + close.size();
  }

  std::string_view rest_;
};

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
  Tokens tokens(text);
  for (std::string_view before, token; !(token = tokens.next()).empty();) {
    const bool opens_list = before == "[" && token == "[";
    if (opens_list) read_attributes(tokens, 2, found);
    if (token == "__attribute__" || token == "__attribute") read_attributes(tokens, 0, found);
    if (std::ranges::any_of(optimiser_pragmas, [&](const char* pragma) { return token.starts_with(pragma); }))
      found.push_back({token, token});
    before = opens_list ? "" : token;
  }
  return found;
}

}  // namespace

std::string without_optimiser_settings(std::string_view text) {
  std::string kept(text);
  for (const Setting& setting : settings_in(text)) {
    // An attribute gets a name that no compiler knows, and so is ignored wherever in a list it stands.
    std::fill_n(kept.begin() + (setting.name.data() - text.data()), setting.name.size(),
                setting.name.starts_with('#') ? ' ' : 'x');
  }
  return kept;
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

}  // namespace halo
