#include "model/own_code.hpp"

#include <array>
#include <charconv>

#include "model/tokens.hpp"

namespace halo {

namespace {

/// Those whose parts would pass for an angle bracket, or for the start of an initialiser.
bool is_long_operator(std::string_view text) {
  return text == "==" || text == "!=" || text == "<=" || text == ">=" || text == "->" || text == "<=>";
}

}  // namespace

bool is_users_library(std::string_view file) {
  const auto is_in = [&](std::string_view folder) { return file.find(folder) != std::string_view::npos; };
  return !file.starts_with('<') &&
         std::ranges::none_of(std::array{"/usr/include/", "/c++/", "/lib/gcc/", "/lib/clang/",
                                         "/include/halo/", "/hwy/", "/Random123/"},
                              is_in);
}

OwnCode::OwnCode(std::string_view text, bool (*also_own)(std::string_view)) : text_(text) {
  // g++ also flags a user's file as the system's, for the length of a system macro's expansion.
  std::set<std::string_view> own_files;
  std::string_view file;
  bool is_own = false, is_systems = false;
  size_t line = 0, counted = 0, open = none;
  Tokens reader(text);
  for (std::string_view token; !(token = reader.take()).empty();) {
    const size_t begin = token.data() - text.data();
    if (token.starts_with("# ")) {
      const size_t name = token.find('"') + 1, flags = std::max(name, token.rfind('"'));
      file = token.substr(name, flags - name);
      if (begin == 0) main_file_ = file;
      if (token.find('3', flags) == std::string_view::npos) own_files.insert(file);
      is_systems = !own_files.contains(file);
      is_own = !is_systems || (also_own != nullptr && also_own(file));
      std::from_chars(token.data() + 2, token.data() + token.size(), line);
      counted = begin + token.size() + 1;
    }
    if (!is_own || token.starts_with('#')) continue;
    line += std::count(text.begin() + counted, text.begin() + begin, '\n');
    counted = begin;
    const size_t at = size();
    if (at != 0 &&
        is_long_operator(text.substr(tokens_.back().begin, begin + token.size() - tokens_.back().begin))) {
      tokens_.back().end = begin + token.size();
      tokens_.back().text = between(at - 1, at - 1);
      continue;
    }
    tokens_.push_back({token, file, is_systems, line, begin, begin + token.size(), open, at});
    if (is_any(at, {"(", "[", "{"})) open = at;
    if (is_any(at, {")", "]", "}"}) && open != none) {
      tokens_[open].last = at;
      open = tokens_[open].parent;
    }
  }
  for (size_t at = 0; at < size(); ++at) {
    if (is_any(at, {"struct", "class", "union"}) && !is_any(at - 1, {"enum"})) read_class_head(at);
    if (is_any(at, {"namespace"})) declaring_braces_.insert(find(at, {"{", ";"}));
    if (is_any(at, {"enum"})) declaring_braces_.insert(find(at, {"{", ";", "("}));
    if (is_any(at, {"extern"})) declaring_braces_.insert(at + 2);
  }
}

/// The keyword may also begin a template's parameter, or the type in `struct tm now{};`.
void OwnCode::read_class_head(size_t keyword) {
  size_t at = keyword + 1, name = none;
  while (is_any(at, {"alignas", "__attribute__", "(", "["})) at = after(at);
  const size_t arguments_end = after_template_arguments(at);
  while (is_word(at) && (name == none || is_any(at - 1, {"::"}))) {
    name = at++;
    if (is_any(at, {"<"})) at = std::max(at, arguments_end);
    if (is_any(at, {"::"})) ++at;
  }
  if (is_any(at, {"final"})) ++at;
  if (is_any(at, {":"})) at = end_of_head(at + 1);
  if (is_any(at, {"{"})) declaring_braces_.insert(at);
}

bool OwnCode::is_any(size_t at, std::initializer_list<std::string_view> words) const {
  return std::ranges::count(words, (*this)[at]) != 0;
}

bool OwnCode::is_word(size_t at) const {
  return at < size() && in_word((*this)[at][0]) && !is_digit((*this)[at][0]);
}

size_t OwnCode::find(size_t at, std::initializer_list<std::string_view> words) const {
  while (at < size() && !is_any(at, words) && !is_any(at, {")", "]", "}"})) at = after(at);
  return at;
}

size_t OwnCode::end_of_head(size_t at) const {
  for (int questions = 0;; at = after(at)) {
    at = find(at, {"=", "{", ";", "?", ":", "->", "operator", "requires"});
    questions += int{is_any(at, {"?"})} - int{is_any(at, {":"})};
    const bool is_in_arguments =
        is_any(at, {"{"}) ? is_any(after(at), {">"}) : is_any(at, {"?", ":"}) && questions >= 0;
    if (!is_in_arguments) return at;
  }
}

size_t OwnCode::after_template_arguments(size_t at) const {
  size_t result = at;
  for (const size_t end = end_of_head(at); at < end; at = after(at)) {
    if (is_any(at, {">"})) result = at + 1;
  }
  return result;
}

std::string_view OwnCode::between(size_t first, size_t last) const {
  return text_.substr(tokens_[first].begin, tokens_[last].end - tokens_[first].begin);
}

std::string OwnCode::place(size_t at) const {
  return fmt::format("{}:{}", tokens_[at].file, tokens_[at].line);
}

}  // namespace halo
