#include "model/zero_subtraction.hpp"

#include <fmt/format.h>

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
std::map<std::string, size_t> count_subtractions(const std::string& gcc, const fs::path& text) {
  constexpr std::string_view heading = ";; Function ";
  std::map<std::string, size_t> counts;
  std::string function;
  for (const std::string& line :
       lines_of(run_compiler(gcc, "-O1 -w -fsyntax-only -fdump-tree-original=stdout " + for_shell(text)))) {
    if (line.starts_with(heading)) function = line.substr(heading.size(), line.rfind(" (") - heading.size());
    for (size_t at = 0; (at = line.find(subtraction, at)) != std::string::npos; at += subtraction.size()) {
      if (at == 0 || line[at - 1] != '-') ++counts[function];
    }
  }
  return counts;
}

/// The name of one, if there is any. It is quick, but cannot say where in the function.
std::optional<std::string> function_that_loses_one(const std::string& gcc, const fs::path& text) {
  const auto written = count_subtractions(gcc + " -frounding-math", text);
  if (written.empty()) return std::nullopt;
  auto kept = count_subtractions(gcc, text);
  for (const auto& [function, count] : written) {
    if (kept[function] < count) return function;
  }
  return std::nullopt;
}

/// Both count from 1. They are 0 where g++ does not say.
struct Place {
  size_t line = 0, column = 0;
  auto operator<=>(const Place&) const = default;
};

/// A statement of g++'s dump begins with `[FILE:LINE:COLUMN]`.
Place place_of(const std::string& statement) {
  static const std::regex numbers(R"(:(\d+):(\d+)\] )");
  std::smatch found;
  if (!std::regex_search(statement, found, numbers)) return {};
  return {std::stoul(found[1]), std::stoul(found[2])};
}

/// The place of each statement that subtracts from 0.0, and of the one before, which computes the operand.
using Subtractions = std::multiset<std::pair<Place, Place>>;

Subtractions find_subtractions(const std::string& gcc, const fs::path& text) {
  // Without its line markers, a system header is held to the rules for other code.
  const Lines dump = lines_of(run_compiler(
      gcc,
      "-O1 -w -fpermissive -fno-lto -S -o /dev/null -fdump-tree-gimple-lineno=stdout " + for_shell(text)));
  Subtractions found;
  for (size_t at = 1; at < dump.size(); ++at) {
    if (dump[at].find(fmt::format("= {}", subtraction)) != std::string::npos)
      found.emplace(place_of(dump[at]), place_of(dump[at - 1]));
  }
  return found;
}

/// The places are in `lines` as they stand, whatever their line markers say.
Subtractions lost_subtractions(const std::string& gcc, const Lines& lines, const fs::path& scratch) {
  std::string text;
  for (const std::string& line : lines) text += line.starts_with("# ") ? "\n" : line + "\n";
  write_file(scratch, view_of(text));
  auto written = std::async(std::launch::async, find_subtractions, gcc + " -frounding-math", scratch);
  const Subtractions kept = find_subtractions(gcc, scratch);
  Subtractions lost = written.get();
  for (const auto& places : kept) {
    if (const auto same = lost.find(places); same != lost.end()) lost.erase(same);
  }
  return lost;
}

bool is_sign(const Lines& lines, Place place) {
  if (place.line == 0 || place.line > lines.size()) return false;
  const std::string& line = lines[place.line - 1];
  if (place.column == 0 || place.column > line.size() || line.starts_with('#')) return false;
  const char first = line[place.column - 1], next = line[place.column];
  const bool is_doubled = next == first || (place.column > 1 && line[place.column - 2] == first);
  return (first == '-' || first == '+') && !is_doubled && next != '=' && next != '>';
}

/// A statement has the place of its operator, unless it also assigns or returns. Its operand then follows
/// that.
std::optional<Place> operator_of(const Lines& lines, Place statement, Place operand) {
  if (is_sign(lines, statement)) return statement;
  while (operand.line != 0 && operand.line <= lines.size()) {
    if (is_sign(lines, operand)) return operand;
    if (operand.column != 0) {
      --operand.column;
    } else if (--operand.line != 0) {
      operand.column = lines[operand.line - 1].size();
    }
  }
  return std::nullopt;
}

void hide_zeros(const Subtractions& lost, Lines& lines) {
  std::set<Place, std::greater<>> from_last;
  for (const auto& [statement, operand] : lost) {
    if (operand.column == 0) continue;
    if (const auto place = operator_of(lines, statement, operand)) from_last.insert(*place);
  }
  for (const auto [line, column] : from_last) lines[line - 1].insert(column - 1, hider);
  // After the line marker that names the source, which must be first.
  lines.insert(lines.begin() + 1, {"# 1 \"<halo>\"", std::string(definition_of_hider), lines[0]});
}

}  // namespace

bool keep_zero_subtractions(const std::string& gcc, const fs::path& text) {
  const std::optional<std::string> function = function_that_loses_one(gcc, text);
  if (!function) return false;
  Lines lines = lines_of(text_of(read_file(text)));
  const fs::path scratch = fs::path(text).replace_extension(".zeros.ii");
  hide_zeros(lost_subtractions(gcc, lines, scratch), lines);
  try {
    if (lost_subtractions(gcc, lines, scratch).empty()) {
      write_file(text, view_of(fmt::format("{}\n", fmt::join(lines, "\n"))));
      return true;
    }
  } catch (const BadInput&) {  // NOLINT(bugprone-empty-catch): the sign was unary, so it no longer compiles
  }
  throw BadInput(fmt::format(
      "it subtracts an integer or an absolute value from a constant zero, for which g++ gives -0 and other "
      "compilers give 0, as in {}:\n  instead of 0.0 - n, use -n, or put n in a double variable first",
      *function));
}

}  // namespace halo
