#include "model/hints.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <regex>
#include <sstream>
#include <vector>

namespace halo {
namespace {

constexpr size_t most_hints = 5;
constexpr size_t most_lines_after_hints = 30;
/// std::regex recurses for each character, and a template's name can take a megabyte.
constexpr size_t longest_match = 2000;

using Lines = std::vector<std::string>;

Lines lines_of(std::istream&& text) {
  Lines lines;
  for (std::string line; std::getline(text, line);) lines.push_back(line.substr(0, longest_match));
  return lines;
}

/// The groups of the first match, or none.
Lines search(const std::string& text, const std::string& pattern) {
  std::smatch found;
  std::regex_search(text, found, std::regex(pattern));
  return {found.begin(), found.end()};
}

bool holds(const std::string& text, std::string_view part) { return text.find(part) != std::string::npos; }

/// Such as `self.v`, `self->position()` and `other->secret`.
std::optional<std::string> hint_for_member(const std::string& error) {
  const Lines place = search(error, R"(^(.+?):(\d+):\d+: error: )");
  const Lines member = search(error, R"(no member named '(\w+)')");
  if (place.empty() || member.empty()) return std::nullopt;
  const Lines source = lines_of(std::ifstream(place[1]));
  const size_t number = std::stoul(place[2]);
  if (number == 0 || number > source.size()) return std::nullopt;
  const std::string& name = member[1];
  const auto use_of = [&](const std::string& access) {
    return search(source[number - 1], R"((\w+)\s*)" + access + R"(\s*)" + name + R"(\b\s*(\(?))");
  };
  const Lines with_dot = use_of(R"(\.)"), with_arrow = use_of("->");
  const std::string at = fmt::format("{}:{}: ", place[1], number);

  const bool is_handle = !search(error, R"('(const )?(class )?halo::(Agent|Neighbour)<)").empty();
  if (is_handle && !with_dot.empty() && with_dot[2].empty()) {
    return at + fmt::format(
                    "write {0}->{1}, not {0}.{1}. An agent's fields come after an arrow, and halo's "
                    "functions after a dot.",
                    with_dot[1], name);
  }
  if (!with_arrow.empty() && !with_arrow[2].empty() &&
      (with_arrow[1] == "self" || holds(error, "::Visible'"))) {
    return at + fmt::format(
                    "if {1} is one of halo's functions, write {0}.{1}(...), with a dot. An arrow leads "
                    "to the agent's own struct.",
                    with_arrow[1], name);
  }
  if (holds(error, "::Visible'") || holds(error, "halo::detail::Nothing'"))
    return at + fmt::format("others can read '{}' only if its struct lists it in HALO_VISIBLE.", name);
  return std::nullopt;
}

/// The text up to the brace that closes the struct, with what is inside other brackets left out.
std::string outline_of(std::string_view body) {
  std::string outline;
  int depth = 0;
  for (const char letter : body) {
    if ((letter == '}' || letter == ')') && --depth < 0) break;
    if (depth == 0) outline += letter;
    if (letter == '{' || letter == '(') ++depth;
  }
  return outline;
}

/// Reads the struct's text, as far as that can be done without a compiler. It may miss some.
Lines unlisted_fields(const Lines& source, size_t first_line) {
  std::string body;
  for (size_t line = first_line; line < source.size() && body.size() < 2 * longest_match; ++line)
    body += source[line].substr(0, source[line].find("//")) + ' ';
  body.erase(0, body.find('{') + 1);
  const std::string outline = outline_of(body);
  std::string listed;
  const std::regex list(R"(HALO_[A-Z]+\s*\(([^)]*)\))");
  auto lists = std::distance(std::sregex_iterator(outline.begin(), outline.end(), list), {});
  for (std::sregex_iterator each(body.begin(), body.end(), list);
       lists-- > 0 && each != std::sregex_iterator(); ++each)
    listed += each->str(1) + ',';

  static const std::regex no_fields(
      R"(HALO_[A-Z]+\s*\(\)|\b(static|using|enum|struct)\b[^;]*;|[^;=]*\(\)[^;=]*\{\}|<[^;=]*>|=[^,;]*|\{\})");
  const std::string declarations = std::regex_replace(std::regex_replace(outline, list, " "), no_fields, " ");
  const std::regex name(R"((\w+)\s*[,;])");
  Lines unlisted;
  for (std::sregex_iterator each(declarations.begin(), declarations.end(), name);
       each != std::sregex_iterator(); ++each) {
    if (search(listed, R"(\b)" + each->str(1) + R"(\b)").empty()) unlisted.push_back(each->str(1));
  }
  return unlisted;
}

std::string hint_for_list(const std::string& record, const std::filesystem::path& file) {
  constexpr auto remedy =
      "HALO_VISIBLE if neighbours read it, and otherwise in HALO_PRIVATE (for a message, HALO_FIELDS)";
  const std::string name = record.substr(record.rfind(':') + 1);
  const Lines source = lines_of(std::ifstream(file));
  const auto begins = [&](const std::string& line) {
    return holds(line, "struct " + name) && !search(line, R"(\bstruct )" + name + R"(\s*(\{|$))").empty();
  };
  const size_t line = std::ranges::find_if(source, begins) - source.begin();
  const std::string at = line == source.size() ? "" : fmt::format("{}:{}: ", file.string(), line + 1);
  const Lines fields = unlisted_fields(source, line);
  if (fields.empty()) {
    return fmt::format("{}list each field of {} once: in {}. Use std::array in place of a C array.", at,
                       record, remedy);
  }
  return fmt::format("{}{} does not list '{}'. Put a field in {}.", at, record, fmt::join(fields, "', '"),
                     remedy);
}

/// For a list such as HALO_PRIVATE(a, a) or HALO_PRIVATE(a, a.y).
std::optional<std::string> hint_for_names(const std::filesystem::path& file) {
  std::string source;
  for (const std::string& line : lines_of(std::ifstream(file)))
    source += line.substr(0, line.find('/')) + ' ';
  static const std::regex list(R"(HALO_(?:VISIBLE|PRIVATE|FIELDS)\s*\(([^)]{0,2000})\))"),
      entry(R"([^,\s]+)"), plain(R"(\w+)");
  for (std::sregex_iterator each(source.begin(), source.end(), list); each != std::sregex_iterator();
       ++each) {
    const Lines names(std::sregex_token_iterator((*each)[1].first, (*each)[1].second, entry),
                      std::sregex_token_iterator());
    for (const std::string& name : names) {
      if (std::ranges::count(names, name) > 1 || !std::regex_match(name, plain))
        return fmt::format(
            "the field '{}' is listed twice, or is a piece of another: list each member once, by its name.",
            name);
    }
  }
  return std::nullopt;
}

/// The first line of the user's own that the compiler names in its chain of templates.
std::string place_of_template_use(const Lines& errors) {
  for (const std::string& line : errors) {
    if (!holds(line, "required from here") && !holds(line, "::add_term<")) continue;
    const Lines place = search(line, R"(^(.+?:\d+):\d+: )");
    if (!place.empty() && !holds(place[1], "/include/halo/")) return place[1] + ": ";
  }
  return "";
}

/// For an error of halo/lanes.hpp on line `error`. The compilers name the model's line in their chain of
/// templates: g++ before the error, and clang++ after it.
std::optional<std::string> hint_for_lanes(const Lines& lines, size_t error) {
  const Lines member = search(lines[error], R"(no member named '(\w+)')");
  const Lines words = search(lines[error], R"(on lanes, [^"]*)");
  if (words.empty() && (member.empty() || !holds(lines[error], "AgentsOnLanes<"))) return std::nullopt;
  const std::string hint =
      !words.empty() ? words[0]
                     : fmt::format("on lanes, {} is only for one agent: call it in self.rarely", member[1]);
  size_t line = error;
  if (holds(lines[error], "static assertion failed: ")) {
    while (line > 0 && !holds(lines[line], "In instantiation of")) --line;
  }
  for (; line < lines.size(); ++line) {
    const Lines place = search(lines[line], R"(^(\S.*?:\d+):\d+: )");
    if (!place.empty() && !holds(place[1], "/include/")) return fmt::format("{}: {}.", place[1], hint);
  }
  return hint + ".";
}

}  // namespace

std::string with_hints(std::string_view errors, const std::filesystem::path& source) {
  const Lines lines = lines_of(std::istringstream(std::string(errors)));
  Lines hints;
  const auto add = [&](const std::string& hint) {
    if (hints.size() < most_hints && std::ranges::count(hints, hint) == 0) hints.push_back(hint);
  };
  size_t error_count = 0;
  std::string record;  // g++ names it on an earlier line than the error
  for (const std::string& line : lines) {
    if (holds(line, "Record = ") || holds(line, "listed_fields<")) {
      const Lines named = search(
          line, R"((?:Record = |listed_fields<)(?:\{anonymous\}::|\(anonymous namespace\)::)?([\w:]+))");
      if (!named.empty()) record = named[1];
    }
    if (!holds(line, " error: ")) continue;
    const bool is_first = ++error_count == 1;  // later errors about a term may only follow from earlier ones
    if (const std::optional<std::string> for_lanes = hint_for_lanes(lines, &line - lines.data())) {
      add(*for_lanes);
    } else if (holds(line, "no member named")) {
      if (const std::optional<std::string> hint = hint_for_member(line)) add(*hint);
    } else if (holds(line, "list every field once") && !record.empty()) {
      add(hint_for_list(record, source));
    } else if (!is_first) {
      continue;
    } else if (const std::optional<std::string> for_names = hint_for_names(source)) {
      add(*for_names);
    } else if (holds(line, "call to 'make_term") ||
               (holds(line, "/halo/world.hpp") && holds(line, "operator()"))) {
      add(place_of_template_use(lines) +
          "a pair term must be a lambda of one argument, whose type is written out, as in "
          "[](const halo::Pair<Cell>& pair) { ... }. It cannot be `auto`, a copy, or mutable.");
    } else if (holds(line, "call to 'as_vector") ||
               (holds(line, "/halo/detail/terms.hpp") && holds(line, "void expression"))) {
      add(place_of_template_use(lines) + "a pair term must return a number, a halo::Vec3 or a halo::Vec3f.");
    } else if (holds(line, "deduced for lambda return type") ||
               holds(line, "must match previous return type")) {
      const Lines place = search(line, R"(^(.+?:\d+):\d+: )");
      add((place.empty() ? "" : place[1] + ": ") +
          "each `return` of a lambda, such as a pair term, must give the same type: 0.0 or halo::Vec3{}, and "
          "not 0.");
    }
  }
  if (hints.empty()) return std::string(errors);
  const size_t shown = std::min(lines.size(), most_lines_after_hints);
  return fmt::format("{}\n\nThe compiler says:\n{}{}", fmt::join(hints, "\n"),
                     fmt::join(lines.begin(), lines.begin() + static_cast<ptrdiff_t>(shown), "\n"),
                     shown < lines.size() ? fmt::format("\n[and {} more lines]", lines.size() - shown) : "");
}

}  // namespace halo
