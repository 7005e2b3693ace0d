#include "model/zero_subtraction.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <future>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <sstream>
#include <vector>

#include "base/error.hpp"
#include "model/files.hpp"
#include "model/run_compiler.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// `a - halo_unfolded{} - b` is `a - b`, but the front end no longer knows the value of `a`.
constexpr std::string_view hider = " - ::halo_unfolded{} ";
constexpr std::string_view definition_of_hider =
    "struct halo_unfolded {};"
    "template <class T> T halo_unfold(T value) { return value; }"
    "template <class T> constexpr T operator-(T value, halo_unfolded) {"
    "  return __builtin_is_constant_evaluated() ? value : halo_unfold(value);"
    "}\n";

constexpr std::string_view subtraction = "0.0 - ";

using Lines = std::vector<std::string>;

Lines lines_of(std::string_view text) {
  Lines lines;
  std::istringstream whole{std::string(text)};
  for (std::string line; std::getline(whole, line);) lines.push_back(line);
  return lines;
}

/// For each function that subtracts from the constant 0.0 after the front end has folded it, how often it
/// does.
std::map<std::string, size_t> count_subtractions(const std::string& gcc, const fs::path& text,
                                                 const PrecompiledHeaders& headers) {
  constexpr std::string_view heading = ";; Function ";
  std::map<std::string, size_t> counts;
  std::string function;
  for (const std::string& line :
       lines_of(headers.compile(gcc + " -O1 -w -fdump-tree-original=stdout", text, "-fsyntax-only"))) {
    if (line.starts_with(heading)) function = line.substr(heading.size(), line.rfind(" (") - heading.size());
    for (size_t at = 0; (at = line.find(subtraction, at)) != std::string::npos; at += subtraction.size()) {
      if (at == 0 || line[at - 1] != '-') ++counts[function];
    }
  }
  return counts;
}

/// The name of one, if there is any. It is quick, but cannot say where in the function.
std::optional<std::string> function_that_loses_one(const std::string& gcc, const fs::path& text,
                                                   const PrecompiledHeaders& headers) {
  const auto written = count_subtractions(gcc + " -frounding-math", text, headers);
  if (written.empty()) return std::nullopt;
  auto kept = count_subtractions(gcc, text, headers);
  for (const auto& [function, count] : written) {
    if (kept[function] < count) return function;
  }
  return std::nullopt;
}

/// Both count from 1. The column is 0 in a very long line.
struct Place {
  size_t line = 0, column = 0;
  auto operator<=>(const Place&) const = default;
};

/// A place in each statement that subtracts from 0.0. It is seldom that of the operator.
std::multiset<Place> find_subtractions(const std::string& gcc, const fs::path& text) {
  static const std::regex place(R"(^ *\[.*?:(\d+):(\d+)\] )");
  // Without its line markers, a system header is held to the rules for other code.
  const std::string flags = "-O1 -w -fpermissive -fno-lto -S -o /dev/null -fdump-tree-gimple-lineno=stdout ";
  std::multiset<Place> places;
  for (const std::string& line : lines_of(run_compiler(gcc, flags + for_shell(text)))) {
    if (line.find(fmt::format("= {}", subtraction)) == std::string::npos) continue;
    std::smatch found;
    places.insert(std::regex_search(line, found, place) ? Place{std::stoul(found[1]), std::stoul(found[2])}
                                                        : Place{});
  }
  return places;
}

/// The places are in `text` as it stands, whatever its line markers say.
std::vector<Place> lost_subtractions(const std::string& gcc, std::string_view text, const fs::path& scratch) {
  std::string unmarked;
  for (const std::string& line : lines_of(text)) unmarked += line.starts_with("# ") ? "\n" : line + "\n";
  write_file(scratch, view_of(unmarked));
  auto written = std::async(std::launch::async, find_subtractions, gcc + " -frounding-math", scratch);
  const std::multiset<Place> kept = find_subtractions(gcc, scratch);
  std::vector<Place> lost;
  std::ranges::set_difference(written.get(), kept, std::back_inserter(lost));
  return lost;
}

/// Whether the token at `at`, which is neither of the first two nor the last, adds or subtracts. A mistake
/// does not compile.
bool is_binary_sign(const std::vector<std::string_view>& tokens, size_t at) {
  const std::string_view sign = tokens[at], before = tokens[at - 1], after = tokens[at + 1];
  if (sign != "-" && sign != "+") return false;
  if (sign.end() == after.begin() && (after == sign || after == "=" || after == ">")) return false;
  if (before == ")") return tokens[at - 2] != "double" && tokens[at - 2] != "float";  // as in (double)-n
  if (is_digit(before[0])) return std::string_view("eEpP").find(before.back()) == std::string_view::npos;
  if (before == "return" || before == "case" || before == "operator") return false;
  return in_word(before[0]) || before == "]" || before == "}" || before == ".";
}

/// Hides the left operand of each sum and difference in the statements that have those places.
std::string with_zeros_hidden(std::string_view text, const std::vector<Place>& lost) {
  std::vector<const char*> line_starts{nullptr, text.data()};
  for (const char& letter : text) {
    if (letter == '\n') line_starts.push_back(&letter + 1);
  }
  std::vector<std::string_view> tokens;
  Tokens reader(text);
  for (std::string_view token; !(token = reader.next()).empty();) {
    // A digraph is given as a bracket that is not in the text.
    if (std::less_equal()(text.data(), token.data()) && std::less()(token.data(), text.end()))
      tokens.push_back(token);
  }
  std::set<const char*> signs;
  for (const auto [line, column] : lost) {
    if (line == 0 || line + 1 >= line_starts.size()) continue;
    const char* const from = line_starts[line] + (column != 0 ? column - 1 : 0);
    const char* const to = column != 0 ? from : line_starts[line + 1];
    size_t at = std::ranges::lower_bound(tokens, from, {}, &std::string_view::data) - tokens.begin();
    while (at > 2 && tokens[at - 1] != ";") --at;
    for (; at + 1 < tokens.size() && (tokens[at] != ";" || tokens[at].data() < to); ++at) {
      if (at >= 2 && is_binary_sign(tokens, at)) signs.insert(tokens[at].data());
    }
  }
  std::string hidden(text);
  for (auto sign = signs.rbegin(); sign != signs.rend(); ++sign) hidden.insert(*sign - text.data(), hider);
  // The line marker that names the source must be first.
  return fmt::format("{}\n# 1 \"<halo>\"\n{}{}", text.substr(0, text.find('\n')), definition_of_hider,
                     hidden);
}

}  // namespace

bool keep_zero_subtractions(const std::string& gcc, const fs::path& text, const PrecompiledHeaders& headers) {
  const std::optional<std::string> function = function_that_loses_one(gcc, text, headers);
  if (!function) return false;
  const Bytes written = read_file(text);
  const fs::path scratch = fs::path(text).replace_extension(".zeros.ii");
  const std::string hidden =
      with_zeros_hidden(text_of(written), lost_subtractions(gcc, text_of(written), scratch));
  try {
    if (lost_subtractions(gcc, hidden, scratch).empty()) {
      write_file(text, view_of(hidden));
      return true;
    }
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): a sign was unary, so it no longer compiles
  }
  throw BadInput(fmt::format(
      "it subtracts an integer or an absolute value from a constant zero, for which g++ gives -0 and other "
      "compilers give 0, as in {}:\n  instead of 0.0 - n, use -n, or put n in a double variable first",
      *function));
}

}  // namespace halo
