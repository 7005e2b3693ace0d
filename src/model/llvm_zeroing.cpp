#include "model/llvm_zeroing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "model/isolation.hpp"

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
bool is_constructor(View symbol) {
  for (size_t at = 0; (at = symbol.find('C', at)) != View::npos; ++at) {
    const std::string scope(symbol.substr(0, at));
    if (demangled((scope + "C1Ev").c_str()) == demangled((scope + "C2Ev").c_str())) return true;
  }
  return false;
}

class LlvmZeroing {
 public:
  explicit LlvmZeroing(View code) {
    while (!code.empty()) {
      lines_.push_back({code.substr(0, code.find('\n')), ""});
      code.remove_prefix(std::min(lines_.back().text.size() + 1, code.size()));
    }
    for (auto line = lines_.begin(); line != lines_.end(); ++line) {
      if (line->text.starts_with('@') && has_text(line->text, "i64 -1")) {
        for (const View type : local_names(line->text)) {
          if (!has_text(line->text, fmt::format("%{} zeroinitializer", type)))
            with_null_members_.insert(type);
        }
      }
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
    return result;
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

  void zero_this(Function function) {
    const View heading = function[0].text, parameter = text_between(heading, "(", " %this");
    View symbol = text_between(heading, "@", "(");
    if (symbol.starts_with('"')) symbol = text_between(symbol, "\"", "\"");
    // The bytes that are the object's own, even as a base.
    const View bytes = text_between(parameter, "dereferenceable(", ")");
    if (!has_text(heading, " %this") || bytes.empty() || !is_constructor(symbol)) return;
    // Such a small class may be an empty one, which shares its bytes with another object.
    if (bytes == "1" || (bytes.size() == 1 && has_text(parameter, " align 1 "))) return;
    const auto has_null_member = [&](const Line& line) {
      return std::ranges::any_of(local_names(line.text),
                                 [&](View type) { return with_null_members_.contains(type); });
    };
    if (std::ranges::any_of(function, has_null_member)) return;
    zero_before(function[2], "this",
                parameter.starts_with("ptr ") ? "i8" : parameter.substr(0, parameter.rfind('*')), bytes);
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
    for (size_t at = 1, instruction = 0; at < function.size(); ++at) {
      const View line = function[at].text;
      if (!line.starts_with(' ')) {
        labels[line.substr(0, line.find(':'))] = at;
      } else if (has_text(line, " = alloca ")) {
        const View type = text_between(line, " = alloca ", ", align ");
        if (!has_text(type, ", i64 %")) locals[local_names(line)[0]].type = type;  // not of variable length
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
      const std::string bytes =
          fmt::format("ptrtoint ({0}* getelementptr ({0}, {0}* null, i32 1) to i64)", type);
      if (is_temporary) zero_before(function[is_marked ? birth + 1 : use], name, type, bytes);
      if (is_marked || !(is_temporary || has_text(function[birth].text, "!annotation"))) continue;
      for (const auto& [jump, label] : jumps) {
        if (jump < use && labels[label] > use) zero_before(function[jump], name, type, bytes);
      }
    }
  }

  std::vector<Line> lines_;
  /// Types that may hold a pointer to a member. Its null is -1, and is set before an implicit constructor.
  std::set<View> with_null_members_;
  size_t added_ = 0;
};

}  // namespace

std::string with_zeroing(std::string_view code) { return LlvmZeroing(code).text(); }

}  // namespace halo
