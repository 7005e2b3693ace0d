#include "model/llvm_zeroing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "model/isolation.hpp"
#include "model/tokens.hpp"

namespace halo {
namespace {

using View = std::string_view;

bool has_text(View line, View part) { return line.find(part) != View::npos; }

/// What follows the first `before`, up to the next `after`.
View text_between(View line, View before, View after) {
  if (!has_text(line, before)) return "";
  line.remove_prefix(line.find(before) + before.size());
  return line.substr(0, line.find(after));
}

/// The values, labels and types that a line names, without their `%`.
std::vector<View> local_names(View line) {
  std::vector<View> names;
  while (has_text(line, "%")) {
    line.remove_prefix(line.find('%') + 1);
    names.push_back(
        line.substr(0, line.starts_with('"') ? line.find('"', 1) + 1 : line.find_first_of(" ,)]*")));
    line.remove_prefix(names.back().size());
  }
  return names;
}

/// Only a constructor's name means the same with C1 as with C2.
/// Returns what follows that C, or nothing.
View kind_of_constructor(View symbol) {
  for (size_t at = 0; (at = symbol.find('C', at)) != View::npos; ++at) {
    const std::string scope(symbol.substr(0, at));
    if (demangled((scope + "C1Ev").c_str()) == demangled((scope + "C2Ev").c_str()))
      return symbol.substr(at + 1);
  }
  return "";
}

std::string bytes_of_type(View type) {
  return fmt::format("ptrtoint ({0}* getelementptr ({0}, {0}* null, i32 1) to i64)", type);
}

/// As a base, a class may have a type of its own, without the padding at its end or its virtual bases.
std::string whole_type(View type) {
  std::string whole(type);
  if (const size_t at = whole.rfind(".base"); at != View::npos && at + 6 >= whole.size()) whole.erase(at, 5);
  return whole;
}

class LlvmZeroing {
 public:
  explicit LlvmZeroing(View code) {
    while (!code.empty()) {
      lines_.push_back({code.substr(0, code.find('\n')), ""});
      code.remove_prefix(std::min(lines_.back().text.size() + 1, code.size()));
    }
    for (const Line& line : lines_) note_fields(line.text);
    for (auto line = lines_.begin(); line != lines_.end(); ++line) {
      note_null_values(line->text);
      if (!line->text.starts_with("define ")) continue;
      const Function function(line, std::ranges::find(line, lines_.end(), "}", &Line::text));
      zero_this(function);
      zero_locals(function);
    }
  }

  std::string text() const {
    std::string result;
    for (const Line& line : lines_) result.append(line.before).append(line.text).append("\n");
    if (!has_text(result, "\ndeclare void @llvm.memset.p0i8.i64("))
      result += "declare void @llvm.memset.p0i8.i64(i8*, i8, i64, i1)\n";
    if (!has_text(result, "\ndeclare void @llvm.memcpy.p0i8.p0i8.i64("))
      result += "declare void @llvm.memcpy.p0i8.p0i8.i64(i8*, i8*, i64, i1)\n";
    return result + constants_;
  }

 private:
  struct Line {
    View text;
    std::string before;  ///< instructions to add
  };
  /// Its heading, its first label, and the rest of its body.
  using Function = std::span<Line>;

  /// Later versions of LLVM read these typed pointers too.
  void zero_before(Line& line, View name, View type, View bytes) {
    line.before += fmt::format(
        "  %halo.zero{0} = bitcast {1}* %{2} to i8*\n"
        "  call void @llvm.memset.p0i8.i64(i8* %halo.zero{0}, i8 0, i64 {3}, i1 false)\n",
        added_++, type, name, bytes);
  }

  /// A field's address has the field's name.
  void note_fields(View line) {
    if (line.starts_with('%') && has_text(line, " = type ")) definitions_[local_names(line)[0]] = line;
    if (!has_text(line, " = getelementptr inbounds ") || !has_text(line, ", i32 0, i32 ")) return;
    const std::vector<View> names = local_names(line);
    if (names.size() > 2 && !is_digit(names[0][0]) && !has_text(names[0], ".")) with_fields_.insert(names[1]);
  }

  /// False for an empty class, and for one whose fields nothing uses.
  bool has_fields(View type) const {
    if (with_fields_.contains(type)) return true;
    if (!definitions_.contains(type)) return false;
    if (type.starts_with("union.") || type.starts_with("\"union.")) return true;
    const std::vector<View> parts = local_names(definitions_.at(type));
    return std::any_of(parts.begin() + 1, parts.end(), [&](View part) { return has_fields(part); });
  }

  /// Later versions of LLVM do not give the type of `this`.
  bool constructs_fields(Function function, View parameter) const {
    const std::vector<View> types = local_names(parameter);
    if (!types.empty()) return has_fields(types[0]);
    return std::ranges::any_of(function,
                               [](const Line& line) { return has_text(line.text, " %this1, i32 0, i32 "); });
  }

  void zero_this(Function function) {
    const View heading = function[0].text, parameter = text_between(heading, "(", " %this");
    View symbol = text_between(heading, "@", "(");
    if (symbol.starts_with('"')) symbol = text_between(symbol, "\"", "\"");
    // The bytes that are the object's own, even as a base.
    const View bytes = text_between(parameter, "dereferenceable(", ")");
    if (!has_text(heading, " %this") || bytes.empty() || kind_of_constructor(symbol).empty()) return;
    // Such a small class may be an empty one, which shares its bytes with another object.
    if ((bytes == "1" || (bytes.size() == 1 && has_text(parameter, " align 1 "))) &&
        !constructs_fields(function, parameter))
      return;
    const View type = parameter.starts_with("ptr ") ? "i8" : parameter.substr(0, parameter.rfind('*'));
    // That of a whole object also has the virtual bases.
    const bool is_whole = type != "i8" && kind_of_constructor(symbol).starts_with('1');
    const std::string size = is_whole ? bytes_of_type(type) : std::string(bytes);
    zero_before(function[2], "this", type, size);
    if (has_text(heading, " %this)") || has_text(heading, " %vtt)")) restore_nulls(function, parameter, size);
  }

  /// A null pointer to a member is -1. `T()` copies those from a constant without a name, before the
  /// constructors of T and of its parts run.
  void note_null_values(View line) {
    if (!line.starts_with('@') || !is_digit(line[1]) || !has_text(line, "i64 -1")) return;
    for (const View type : local_names(line)) {
      const View rest = line.substr(type.end() - line.begin());
      if (!rest.starts_with(" {") && !rest.starts_with(" <{")) continue;
      size_t end = 2;
      for (int depth = 1; depth != 0 && end < rest.size(); ++end) {
        if (rest[end] == '"') end = rest.find('"', end + 1);
        depth += int{rest[end] == '{' || rest[end] == '<'} - int{rest[end] == '}' || rest[end] == '>'};
      }
      const View value = rest.substr(0, end);
      const std::string whole = whole_type(type);
      if (has_text(value, "i64 -1") && (whole == type || !null_values_.contains(whole)))
        null_values_[whole] = {type, value};
    }
  }

  /// Follows the zeroing of `bytes` at `this`.
  void restore_nulls(Function function, View parameter, View bytes) {
    std::vector<View> types = local_names(parameter);
    for (const Line& line : function) {
      if (has_text(line.text, " ptr %this1, i32 0, i32 ")) types.push_back(local_names(line.text)[1]);
    }
    const auto found = types.empty() ? null_values_.end() : null_values_.find(whole_type(types[0]));
    if (found == null_values_.end()) return;
    const auto [type, value] = found->second;
    constants_ += fmt::format("@halo.null{} = private constant %{}{}\n", added_ - 1, type, value);
    function[2].before += fmt::format(
        "  call void @llvm.memcpy.p0i8.p0i8.i64(i8* %halo.zero{0}, i8* bitcast (%{1}* @halo.null{0} to i8*), "
        "i64 {2}, i1 false)\n",
        added_ - 1, type,
        found->first == type ? std::string(bytes) : bytes_of_type(fmt::format("%{}", type)));
  }

  /// A variable or a temporary begins its life where it is first named.
  void zero_locals(Function function) {
    struct Local {
      View type;
      size_t first_use = 0;
    };
    std::map<View, Local> locals;
    std::map<View, size_t> labels;
    std::vector<std::pair<size_t, View>> jumps;
    size_t last_local = 0;
    for (size_t at = 1, instruction = 0; at < function.size(); ++at) {
      const View line = function[at].text;
      if (!line.starts_with(' ')) {
        labels[line.substr(0, line.find(':'))] = at;
      } else if (has_text(line, " = alloca ")) {
        const View type = text_between(line, " = alloca ", ", align ");
        if (labels.size() > 1 || has_text(type, ", i64 %")) continue;  // it is of variable length
        locals[local_names(line)[0]].type = type;
        if (last_local == 0 || last_local + 1 == at) last_local = at;
      } else {
        if (!line.starts_with("    ")) instruction = at;
        const View whole = function[instruction].text;
        for (const View name : local_names(line)) {
          if (whole.starts_with("  br ") || whole.starts_with("  switch "))
            jumps.emplace_back(instruction, name);
          const auto local = locals.find(name);
          if (local != locals.end() && local->second.first_use == 0) local->second.first_use = instruction;
        }
      }
    }
    for (const auto& [name, local] : locals) {
      const size_t use = local.first_use;
      if (use == 0) continue;
      const size_t birth = has_text(function[use].text, " = bitcast ") ? use + 1 : use;
      const bool is_marked = has_text(function[birth].text, "@llvm.lifetime.start");  // then no jump skips it
      // What zero_this leaves out must not be left to chance either.
      const bool is_temporary =
          name.starts_with("ref.tmp") || name.starts_with("agg.tmp") || name == "retval";
      const View type = local.type == "ptr" ? "i64" : local.type;
      const std::string bytes = bytes_of_type(type);
      if (is_temporary) zero_before(function[is_marked ? birth + 1 : use], name, type, bytes);
      if (is_marked) continue;
      if (!is_temporary && !has_text(function[birth].text, "!annotation")) {
        // A declaration that nothing reaches leaves no trace, so its scope is not known.
        // A coroutine's promise is in a frame that is not there yet.
        if (!has_text(name, ".") && name != "__promise")
          zero_before(function[last_local + 1], name, type, bytes);
        continue;
      }
      for (const auto& [jump, label] : jumps) {
        if (jump < use && labels[label] > use) zero_before(function[jump], name, type, bytes);
      }
    }
  }

  std::vector<Line> lines_;
  std::map<std::string, std::pair<View, View>> null_values_;  ///< a type and a value, by the whole type
  std::string constants_;                                     ///< to add
  std::set<View> with_fields_;
  std::map<View, View> definitions_;
  size_t added_ = 0;
};

}  // namespace

std::string with_zeroing(std::string_view code) { return LlvmZeroing(code).text(); }

}  // namespace halo
