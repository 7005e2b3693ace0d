#include "model/initialisation.hpp"

#include <fmt/format.h>

#include <set>

namespace halo {
namespace {

/// A lambda `[&] { DECLARATION }` is never called, but its closure holds the address of every local variable
/// that the declaration uses, and `this` if it uses that. ModelMemory supplies halo_check_static, except to
/// a model that has declared its shared writes harmless.
constexpr std::string_view preamble = R"(
# 1 "<halo>" 3
#pragma GCC diagnostic ignored "-Wreorder"
extern "C" [[gnu::weak, gnu::visibility("default")]]
bool halo_check_static(const void* first, const void* now, decltype(sizeof 0) bytes, const char* place);
template <class Closure> void halo_static_uses(Closure now, const char* place) {
  if constexpr (!__is_empty(Closure)) {
    static Closure first = now;
    static const bool is_watched = halo_check_static && halo_check_static(&first, &now, sizeof now, place);
    if (is_watched && __builtin_memcmp(&first, &now, sizeof now) != 0)
      halo_check_static(&first, &now, sizeof now, place);
  }
})";

class StaticChecks {
 public:
  StaticChecks(const OwnCode& code, Insertions& insertions) : code_(code), insertions_(insertions) {
    for (size_t at = 0; at < code.size(); ++at)
      has_own_seed_ |=
          code[at] == "seed" && code[at + 1] == "(" && code[at + 2] == ")" && code[at - 1] != ".";
  }

  void check_declaration(size_t keyword) {
    const size_t scope = code_.token(keyword).parent, last = code_.find(keyword, {";"});
    const bool is_in_if = code_[scope] == "(" && code_.is_any(scope - 1, {"if", "switch"});
    if (!(is_in_if || code_.is_block(scope)) || code_[last] != ";") return;
    size_t first = keyword;
    while (code_.is_word(first - 1)) --first;
    if (code_.find(first, {"constexpr", "constinit", ";"}) != last) return;
    insertions_[code_.token(last).end] += check(first, last, last) + (is_in_if ? "," : ";");
  }

  void check_call_once(size_t name) {
    size_t first = code_[name - 2] == "std" ? name - 2 : name;
    if (code_[first - 1] == "::") --first;
    if (code_[name + 1] == "(" && code_.is_any(first - 1, {";", "{", "}", ")", ":", "else"}))
      insertions_[code_.token(first).begin] += check(first, code_.token(name + 1).last, first) + ",";
  }

 private:
  /// An expression that checks the statement from `first` to `last`, and is to stand beside token `beside`.
  std::string check(size_t first, size_t last, size_t beside) const {
    return fmt::format(
        "\n# {0} \"{1}\" 3\n::halo_static_uses([&] {{ {2} {{ {3}; }} }}, \"{4}\")\n# {0} \"{1}\"\n",
        code_.token(beside).line, code_.token(beside).file, constants_for(first, last),
        without_seed(first, last), code_.place(first));
  }

  /// The earlier `const` declarations of the function that the statement needs. Inside the lambda they hide
  /// the real ones, so that `const double width = 2 * sigma` counts as a use of `sigma`.
  std::string constants_for(size_t first, size_t last) const {
    std::set<std::string_view> used, hidden;
    for (size_t at = first; at <= last; ++at) used.insert(code_[at]);
    std::string constants;
    for (size_t start = first - 1, block = code_.token(first).parent; code_[block] == "{"; --start) {
      if (start == block) {
        start = head_of_statement(block);
        if (start == OwnCode::none) break;
        block = code_.token(start).parent;
        while (start > block + 1 && (code_.token(start).parent != block || code_[start] == "else" ||
                                     !code_.is_any(start - 1, {";", "}"})))
          --start;
        // Any name that may be declared from here on could hide an outer constant, or what that uses.
        for (size_t at = start; at < first; ++at) {
          if (code_.is_word(at) &&
              (code_.is_word(at - 1) || code_.is_any(at - 1, {">", "&", "*", ",", "[", ")", "}"})))
            hidden.insert(code_[at]);
        }
      }
      if (code_.token(start).parent != block) continue;
      for (const auto& [name, end, text] : constants_declared_at(start)) {
        bool is_copied = used.contains(code_[name]);
        for (size_t at = name; at < end; ++at) is_copied &= !hidden.contains(code_[at]);
        if (!is_copied) continue;
        for (size_t at = name; at < end; ++at) used.insert(code_[at]);
        constants.insert(0, text);
      }
    }
    return constants;
  }

  /// A token of the statement whose block this is. `none` for the body of a function or a lambda.
  size_t head_of_statement(size_t block) const {
    if (code_.is_any(block - 1, {"else", "do", ";"})) return block;
    const size_t keyword = code_.token(block - 1).parent - 1;
    return code_[block - 1] == ")" && code_.is_any(keyword, {"if", "for", "while", "switch"}) ? keyword
                                                                                              : OwnCode::none;
  }

  struct Constant {
    size_t name, end;
    std::string declaration;
  };

  /// The last comes first. `const int a = 1, b = 2;` gives a declaration for each.
  std::vector<Constant> constants_declared_at(size_t start) const {
    if (!code_.is_any(start - 1, {";", "{", "}"})) return {};
    std::vector<Constant> found;
    const size_t type_end = code_.find(start, {"=", "{", "(", "[", ";"}) - 2;
    if (!code_.is_word(type_end + 1) || type_end <= start ||
        !(code_.is_any(start, {"const", "constexpr"}) ||
          (code_.is_word(start) && code_[start + 1] == "const")))
      return found;
    const auto begins_another = [&](size_t comma) {
      return !code_.is_any(type_end, {"*", "&"}) && code_.is_word(comma + 1) && code_[comma + 2] == "=";
    };
    for (size_t name = type_end + 1, end = name; code_[end] != ";"; name = end + 1) {
      do end = code_.find(end + 1, {",", ";"});
      while (code_[end] == "," && !begins_another(end));
      if (!code_.is_any(end, {",", ";"})) return {};
      found.insert(
          found.begin(),
          {name, end, fmt::format("{} {};", code_.between(start, type_end), without_seed(name, end - 1))});
    }
    return found;
  }

  /// All callers have the same `self.seed()`, so that does not count as a use of `self`.
  std::string without_seed(size_t first, size_t last) const {
    std::string text(code_.between(first, last));
    for (size_t at = last; at >= first + 2 && !has_own_seed_; --at) {
      if (code_[at] != "seed" || code_[at - 1] != "." || code_[at + 1] != "(" || code_[at + 2] != ")" ||
          !code_.is_word(at - 2) || code_.is_any(at - 3, {".", ">", "::"}))
        continue;
      text.replace(code_.token(at - 2).begin - code_.token(first).begin, code_.between(at - 2, at + 2).size(),
                   fmt::format("decltype({}.seed())()", code_[at - 2]));
    }
    return text;
  }

  const OwnCode& code_;
  Insertions& insertions_;
  bool has_own_seed_ = false;  ///< the model declares a function of that name
};

}  // namespace

void check_static_initialisers(const OwnCode& code, Insertions& insertions) {
  StaticChecks checks(code, insertions);
  for (size_t at = 0; at < code.size(); ++at) {
    if (code[at] == "static") checks.check_declaration(at);
    if (code[at] == "call_once") checks.check_call_once(at);
  }
}

std::string with_sound_initialisation(std::string_view text) {
  const OwnCode code(text);
  Insertions insertions;
  zero_unset_members(code, insertions);
  check_static_initialisers(code, insertions);
  // The line marker that names the source must stay first.
  if (!insertions.empty()) insertions[text.find('\n')] = preamble;
  std::string result;
  size_t copied = 0;
  for (const auto& [offset, inserted] : insertions) {
    result.append(text.substr(copied, offset - copied)).append(inserted);
    copied = offset;
  }
  return result.append(text.substr(copied));
}

}  // namespace halo
