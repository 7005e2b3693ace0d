// Cuts a preprocessed model into tokens, as far as halo's rewritings of it need.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <string_view>

namespace halo {

inline bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }

inline bool in_word(char letter) {
  const auto code = static_cast<unsigned char>(letter);
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') || is_digit(letter) ||
         letter == '_' || letter == '$' || code >= 0x80;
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

  /// The same, but as it stands in the text, and with line markers.
  std::string_view take() {
    const auto is_space = [](char letter) {
      return letter == ' ' || letter == '\t' || letter == '\r' || letter == '\n';
    };
    rest_.remove_prefix(std::ranges::find_if_not(rest_, is_space) - rest_.begin());
    const std::string_view token = rest_.substr(0, rest_.empty() ? 0 : length());
    rest_.remove_prefix(token.size());
    return token;
  }

 private:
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

}  // namespace halo
