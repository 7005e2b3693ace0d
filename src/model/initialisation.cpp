#include "model/initialisation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "model/declarations.hpp"

namespace halo {
namespace {

/// A lambda `[&] { DECLARATION }` is never called, but its closure holds the address of every local variable
/// that the declaration uses, and `this` if it uses that. A local constant stands for what its own
/// declaration uses. So the compiler says what each name means, and what is constant. ModelMemory supplies
/// halo_check_static, except to a model that has declared its shared writes harmless.
/// A pointer counts as a constant while it has its first value, and so does a number that the static itself
/// uses. What can be written through a pointer must be
/// frozen. A constant that is not on this stack is not read, not even ahead of time: a lambda of `setup` may
/// have outlived it. Libraries get this text too, so it keeps to what both compilers take as C++14.
constexpr std::string_view preamble = R"(
# 1 "<halo>" 3
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Warray-bounds"
extern "C" [[gnu::weak, gnu::visibility("default")]]
bool halo_check_static(const void* first, const void* now, decltype(sizeof 0) bytes, const char* place);
template <class T> constexpr bool halo_is_constant = false;
template <class T> constexpr bool halo_is_constant<const T> = true;
template <class T> constexpr bool halo_is_constant<const T&> = true;
template <class T> constexpr bool halo_is_pointer = false;
template <class T> constexpr bool halo_is_pointer<T*> = true;
template <class Reference> Reference halo_some() { __builtin_trap(); }
template <class T, bool = __is_class(T) || __is_union(T), class = void> constexpr bool halo_is_number = false;
template <class T> constexpr bool halo_is_number<T, false, decltype(void((T*)nullptr), void(halo_some<T&>() = halo_some<T&>() * 2))> =
    sizeof(T) <= sizeof(void*);
template <class T, class = void> constexpr bool halo_has_seed = false;
template <class T> constexpr bool halo_has_seed<T, decltype(void((typename T::HasSeedOfRun*)nullptr))> = true;
template <class T, class = void> constexpr bool halo_can_write = false;
template <class T> constexpr bool halo_can_write<T, decltype(void(halo_some<void*&>() = halo_some<T&>()))> = true;
template <class T, class = void> constexpr bool halo_owns_writable = false;
template <class T> constexpr bool halo_owns_writable<T, decltype(void((typename T::element_type*)nullptr), void(halo_some<void*&>() = halo_some<T&>().get()))> = true;
template <class T> constexpr bool halo_is_empty(const T&) { return __is_empty(T); }
template <class T> constexpr const void* halo_source_of_seed(const T& source) {
  return halo_has_seed<T> ? nullptr : __builtin_addressof(source);
}
template <class Closure> struct halo_constant { const void *at, *writable, *held; bool is_number; unsigned char held_bytes; Closure uses; };
template <class T, class Variable, class Closure>
constexpr halo_constant<Closure> halo_constant_of(Variable* at, Closure uses) {
  halo_constant<Closure> constant{nullptr, nullptr, nullptr, halo_is_number<T>, 0, uses};
  if (halo_is_constant<T> || halo_is_pointer<T> || halo_is_number<T>) constant.at = (const void*)at;
  if constexpr (halo_is_pointer<T> || halo_is_number<T>)
    __builtin_memcpy(&constant.held, constant.at, constant.held_bytes = sizeof(T));
  if constexpr (halo_can_write<Variable>) constant.writable = *at;
  if constexpr (halo_owns_writable<Variable>) constant.writable = at->get();
  return constant;
}
template <class Closure, class... Constants>
void halo_static_uses(Closure uses, const char* place, const Constants*... latest_first) {
  if constexpr (!__is_empty(Closure)) {
    struct { const void* at[(sizeof(Closure) + ... + sizeof(Constants)) / sizeof(void*)]; } now{};
    unsigned count = 0;
    const auto add = [&](const auto& closure) {
      if (!::halo_is_empty(closure)) __builtin_memcpy(now.at + count, &closure, sizeof closure);
      count += sizeof closure / sizeof(void*);
    };
    [[maybe_unused]] const auto replace = [&](const auto* constant) {
      const auto distance = (long)constant - (long)&count;
      if (distance > 15 << 20 || distance < -(1 << 20)) return;
      __asm__ volatile("" : "+r"(constant));
      bool is_used = false;
      for (unsigned i = 0; i < count; ++i) {
        if (!constant->at || now.at[i] != constant->at) continue;
        if (constant->is_number && i >= sizeof uses / sizeof(void*)) return;
        if (constant->held_bytes && __builtin_memcmp(constant->at, &constant->held, constant->held_bytes) != 0) return;
        now.at[i] = nullptr, is_used = true;
      }
      if (is_used) add(constant->uses), add(constant->writable);
    };
    (add(uses), ..., replace(latest_first));
    static auto first = now;
    static const bool is_watched = halo_check_static && halo_check_static(&first, &now, sizeof now, place);
    if (is_watched && __builtin_memcmp(&first, &now, sizeof now) != 0)
      halo_check_static(&first, &now, sizeof now, place);
  }
}
#pragma GCC diagnostic pop)";

/// Text to insert, by its offset.
using Insertions = std::map<size_t, std::string>;

/// `text` as a system header's, to stand beside a token whose line keeps its number.
std::string without_warnings(const OwnCode& code, size_t beside, std::string_view text) {
  return fmt::format("\n# {0} \"{1}\" 3\n{2}\n# {0} \"{1}\"{3}\n", code.token(beside).line,
                     code.token(beside).file, text, code.token(beside).is_systems ? " 3" : "");
}

class StaticChecks {
 public:
  StaticChecks(const OwnCode& code, Insertions& insertions) : code_(code), insertions_(insertions) {}

  void check_declaration(size_t keyword) {
    const size_t scope = code_.token(keyword).parent, last = code_.find(keyword, {";"});
    const bool is_in_head = code_[scope] == "(" && code_.is_any(scope - 1, {"if", "switch", "for"});
    if (!(is_in_head || code_.is_block(scope)) || code_[last] != ";") return;
    size_t first = keyword;
    while (code_.is_word(first - 1)) --first;
    if (code_.is_any(first - 1, {">", "::"}) && !is_in_head) {  // the type comes before `static`
      while (code_.token(first).parent != scope || !begins_statement(code_, first)) --first;
    }
    if (code_.find(first, {"constexpr", "constinit", ";"}) < code_.find(keyword, {"=", ";"})) return;
    const char* const end = !is_in_head ? ";" : code_[last + 1] == ";" ? ", true" : ",";
    if (code_[scope - 1] == "for" && code_[code_.find(last + 1, {";"})] != ";") {  // it goes over a range
      const size_t close = code_.token(scope).last;
      insertions_[code_.token(close).end] += fmt::format("if ({}, false); else ", check(first, last, close));
    } else {
      insertions_[code_.token(last).end] += check(first, last, last) + end;
    }
  }

  void check_call_once(size_t name) {
    size_t first = code_[name - 2] == "std" ? name - 2 : name;
    if (code_[first - 1] == "::") --first;
    if (code_[name + 1] == "(" && code_.is_any(first - 1, {";", "{", "}", ")", ":", "else", "do", "return"}))
      insertions_[code_.token(first).begin] += check(first, code_.token(name + 1).last, first) + ",";
  }

 private:
  /// An expression that checks the statement from `first` to `last`, and is to stand beside token `beside`.
  std::string check(size_t first, size_t last, size_t beside) {
    return without_warnings(code_, beside,
                            fmt::format("::halo_static_uses({}, \"{}\"{})", lambda_of("", first, last),
                                        code_.place(first), constants_for(first, last)));
  }

  /// Describes each earlier constant or number of the function that the statement may need, where that is
  /// declared. Returns the descriptions' names, as further arguments.
  std::string constants_for(size_t first, size_t last) {
    std::set<std::string_view> words;
    for (size_t at = first; at <= last; ++at) words.insert(code_[at]);
    std::string arguments;
    size_t block = code_.token(first).parent;
    if (code_[block] == "(") block = code_.token(block).parent;
    const bool takes_numbers = holds_only_numbers(first);
    size_t head = OwnCode::none;
    for (size_t start = first - 1; code_.is_block(block); --start) {
      if (start == block) head = head_of(block), block = block_round(block);
      const bool begins_head = head != OwnCode::none && start == head + 1;
      if (!begins_head && (code_.token(start).parent != block || !begins_statement(code_, start))) continue;
      const std::vector<Declarator> variables = declarators_at(code_, start);
      if (variables.empty() ||
          (code_.find(start, {"const", "constexpr"}) > variables[0].name && !is_fixed_lambda(variables[0]) &&
           !(takes_numbers && may_be_numbers(variables))) ||
          code_.find(start, {"static", "extern"}) < variables[0].name || code_[variables.back().end] != ";")
        continue;
      if (variables.back().end > first) continue;  // the statement is in its initialiser
      // Its type cannot be written again if it is defined here, or goes on after the name.
      if (variables[0].first != start || code_[variables[0].name + 1] == ")") continue;
      for (size_t left = variables.size(); left != 0; --left) {
        const Declarator& variable = variables[left - 1];
        if (!words.contains(code_[variable.name])) continue;
        for (size_t at = variable.name; at < variable.end; ++at) words.insert(code_[at]);
        arguments += fmt::format(", &halo_constant_{}", variable.name);
        if (described_.insert(variable.name).second) describe(variable, variables);
      }
    }
    return arguments;
  }

  void describe(const Declarator& variable, const std::vector<Declarator>& all) {
    size_t type_end = all[0].name - 1;
    while (code_.is_any(type_end, {"*", "&"}) || (code_[type_end] == "const" && code_[type_end - 1] == "*"))
      --type_end;
    const std::string_view type = variable.first == all[0].first ? "" : code_.between(all[0].first, type_end);
    insertions_[code_.token(all.back().end).end] += without_warnings(
        code_, all.back().end,
        fmt::format("{4} const auto halo_constant_{0} = "
                    "::halo_constant_of<{2} decltype({1})>(__builtin_addressof({1}), {3});",
                    variable.name, code_[variable.name], is_fixed_lambda(variable) ? "const" : "",
                    lambda_of(type, variable.first, variable.end - 1), next_head(all[0].first - 1)));
  }

  /// The head of an `if` or a `switch` has room for one declaration. This ends it, and opens one inside it.
  std::string_view next_head(size_t bracket) const {
    if (code_[bracket] != "(") return "";
    if (code_[bracket - 1] == "switch") return "0) default: switch (";
    return code_[bracket - 1] == "constexpr" ? "false) {} else if constexpr (" : "false) {} else if (";
  }

  /// The bracket after the `if` or the `switch` of which the block is a branch, or else `none`.
  size_t head_of(size_t block) const {
    if (code_[block - 1] == "else" && code_[block - 2] == "}") return head_of(code_.token(block - 2).parent);
    const size_t close = code_[block - 1] == "]" ? code_.token(block - 1).parent - 1 : block - 1;
    if (code_[close] != ")") return OwnCode::none;
    const size_t bracket = code_.token(close).parent;
    return code_.is_any(bracket - 1, {"if", "constexpr", "switch"}) ? bracket : OwnCode::none;
  }

  bool names_number(size_t at) const {
    return code_.is_any(at, {"double", "float", "int", "long", "unsigned", "size_t", "int32_t", "int64_t",
                             "uint32_t", "uint64_t"});
  }

  /// Whether it declares one static that cannot keep a local's address, as a lambda or a reference could.
  bool holds_only_numbers(size_t first) const {
    size_t at = first;
    while (names_number(at) || code_.is_any(at, {"static", "const", "std", "::", "vector", "<", ">"})) ++at;
    return code_[at - 1] != "::" && at != first && code_.is_any(at + 1, {"=", "(", "{"}) &&
           code_[code_.find(at, {",", ";"})] == ";";
  }

  /// As in `double a = 1, b = 2;`. The compiler says which of them are numbers.
  bool may_be_numbers(const std::vector<Declarator>& variables) const {
    const size_t type = variables[0].name - 1;
    return (names_number(type) || code_[type] == "auto") &&
           std::ranges::all_of(variables, [&](const Declarator& one) { return code_[one.name + 1] == "="; });
  }

  /// Nothing can change `auto name = [...] {...}`, unless it is `mutable`.
  bool is_fixed_lambda(const Declarator& variable) const {
    return code_[variable.name - 1] == "auto" && code_[variable.name + 2] == "[" &&
           code_[variable.end - 1] == "}" && code_.find(variable.name, {"mutable", ";"}) >= variable.end;
  }

  /// The next block outwards whose variables this one sees as they are, or else `none`.
  size_t block_round(size_t block) const {
    size_t outer = code_.token(block).parent;
    if (is_inner_block(block)) return outer;
    size_t captures = block - 1;
    while (captures != outer &&
           !(code_.token(captures).parent == outer && code_.is_any(captures, {"[", ";", "{"})))
      --captures;
    if (code_[captures] != "[" || code_[captures + 1] != "&" || !code_.is_any(captures + 2, {"]", ","}))
      return OwnCode::none;
    while (code_[outer] == "(") outer = code_.token(outer).parent;
    return outer;
  }

  /// False for the body of a function or a lambda.
  bool is_inner_block(size_t block) const {
    if (code_.is_any(block - 3, {"likely", "unlikely"}) && code_[block - 1] == "]") return true;
    return code_.is_any(block - 1, {"else", "do", "try", ";", "{", "}", ":"}) ||
           (code_[block - 1] == ")" && code_.is_any(code_.token(block - 1).parent - 1,
                                                    {"if", "constexpr", "for", "while", "switch", "catch"}));
  }

  /// The structured bindings of the function that are in scope at a token.
  std::set<std::string_view> bindings_before(size_t first) const {
    std::set<std::string_view> names;
    size_t block = code_.token(first).parent;
    if (code_[block] == "(") block = code_.token(block).parent;
    bool is_in_statement = true;  // so that the head of a `for` or an `if` counts too
    for (size_t at = first - 1; code_.is_block(block); --at) {
      const size_t parent = code_.token(at).parent;
      if (parent == block && code_.is_any(at, {";", "{"})) is_in_statement = false;
      if (at == block) block = is_inner_block(block) ? parent : OwnCode::none, is_in_statement = true;
      const bool is_in_head = is_in_statement && code_[parent] == "(" && code_.token(parent).parent == block;
      if ((parent != block && !is_in_head) || !opens_bindings(code_, at)) continue;
      for (size_t name = at + 1; name < code_.token(at).last; name += 2) names.insert(code_[name]);
    }
    return names;
  }

  /// A lambda of the tokens from `first` to `last`, after `type`. All callers have the same `self.seed()`, so
  /// a name that is used for nothing else is captured only if it is not one of halo's.
  std::string lambda_of(std::string_view type, size_t first, size_t last) const {
    const auto gives_seed = [&](size_t at) {
      return code_.is_word(at) && code_[at + 1] == "." && code_[at + 2] == "seed" && code_[at + 3] == "(" &&
             code_[at + 4] == ")" && !code_.is_any(at - 1, {".", "->", "::"});
    };
    std::set<std::string_view> used_otherwise, captured;
    for (size_t at = first; at <= last; ++at) {
      if (!gives_seed(at) && code_[at - 2] != "decltype") used_otherwise.insert(code_[at]);
    }
    std::string text(code_.between(first, last)), captures;
    for (size_t at = last; at > first; --at) {
      if (!gives_seed(at) || used_otherwise.contains(code_[at])) continue;
      text.replace(code_.token(at).begin - code_.token(first).begin, code_.between(at, at + 4).size(),
                   fmt::format("::halo_some<decltype(({}))>().seed()", code_[at]));
      if (captured.insert(code_[at]).second)
        captures += fmt::format(", halo_source_{} = ::halo_source_of_seed({})", at, code_[at]);
    }
    text = fmt::format("[&{}] {{ {{ {} {}; }} }}", captures, type, text);
    // clang++ 14 cannot capture a structured binding, so a reference takes its name.
    for (const std::string_view name : bindings_before(first)) {
      if (used_otherwise.contains(name))
        text = fmt::format(
            "({{ auto& halo_bound = {0}; ({{ [[maybe_unused]] auto& {0} = halo_bound; {1}; }}); }})", name,
            text);
    }
    return text;
  }

  const OwnCode& code_;
  Insertions& insertions_;
  std::set<size_t> described_;
};

}  // namespace

std::string with_sound_initialisation(std::string_view text) {
  const OwnCode code(text, is_users_library);
  Insertions insertions;
  StaticChecks checks(code, insertions);
  for (size_t at = 0; at < code.size(); ++at) {
    if (code[at] == "static") checks.check_declaration(at);
    if (code[at] == "call_once") checks.check_call_once(at);
  }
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
