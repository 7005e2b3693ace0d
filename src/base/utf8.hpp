// A message or metadata cannot be read back if one of its texts is not UTF-8.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// Surrogates, overlong forms and code points above U+10FFFF are not UTF-8.
bool is_utf8(std::string_view text);

/// Puts U+FFFD in place of each byte that is not part of a character.
std::string to_utf8(std::string_view text);

/// The start of a file's text for a message, without what a terminal would not show.
std::string printable(std::string_view text, size_t most_bytes = 60);

}  // namespace halo
