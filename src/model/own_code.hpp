// The tokens of a preprocessed model that come from the user's files, and not from halo's or the system's.
#pragma once

#include <initializer_list>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace halo {

/// For a header that counts as the system's, as under -isystem: whether the user has brought it.
bool is_users_library(std::string_view file);

class OwnCode {
 public:
  static constexpr size_t none = ~size_t{0};

  struct Token {
    std::string_view text;
    std::string_view file;  ///< as a line marker spells it
    bool is_systems = false;
    size_t line = 0;
    size_t begin = 0, end = 0;  ///< offsets in the whole text
    size_t parent = none;       ///< the innermost bracket that is open here
    size_t last = 0;            ///< the bracket that closes this one; for any other token, itself
  };

  /// `text` must outlive this. `also_own` may choose among the files that the compiler takes for the
  /// system's.
  explicit OwnCode(std::string_view text, bool (*also_own)(std::string_view file) = nullptr);

  size_t size() const { return tokens_.size(); }
  const Token& token(size_t at) const { return tokens_[at]; }
  /// Empty outside the text, so a caller may look past either end.
  std::string_view operator[](size_t at) const { return at < size() ? tokens_[at].text : ""; }
  bool is_any(size_t at, std::initializer_list<std::string_view> words) const;
  /// An identifier or a keyword.
  bool is_word(size_t at) const;
  /// The next token that is not inside a bracket which this one opens.
  size_t after(size_t at) const { return at < size() ? tokens_[at].last + 1 : size(); }
  /// The first of `words` from `at` on, outside inner brackets; or else the end of the enclosing bracket.
  size_t find(size_t at, std::initializer_list<std::string_view> words) const;
  /// Where the types and names that begin at `at` end: at an initialiser, a body, a colon or the like.
  size_t end_of_head(size_t at) const;
  /// What follows the last `>` before that, or else `at`. Brackets are not counted, since only a compiler
  /// knows whether a `<` opens one.
  size_t after_template_arguments(size_t at) const;
  /// The text from one token to another, with both.
  std::string_view between(size_t first, size_t last) const;
  bool is_included(size_t at) const { return tokens_[at].file != main_file_; }
  /// "FILE:LINE"
  std::string place(size_t at) const;
  /// Whether the token is a brace that opens neither a class nor a namespace.
  bool is_block(size_t at) const { return (*this)[at] == "{" && !declaring_braces_.contains(at); }

 private:
  void read_class_head(size_t keyword);

  std::set<size_t> declaring_braces_;
  std::string_view text_, main_file_;
  std::vector<Token> tokens_;
};

}  // namespace halo
