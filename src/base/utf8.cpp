#include "base/utf8.hpp"

#include <algorithm>

#include <array>
#include <bit>
#include <cstdint>

namespace halo {
namespace {

/// How many bytes the first character has, or 0 if they are not one.
size_t first_character_bytes(std::string_view text) {
  constexpr std::array<uint32_t, 5> least_of_length = {0, 0, 0x80, 0x800, 0x10000};
  const auto first = static_cast<uint8_t>(text[0]);
  const auto length = static_cast<size_t>(std::countl_one(first));
  if (length == 0) return 1;
  if (length == 1 || length > 4 || length > text.size()) return 0;
  uint32_t point = first & (0x7fU >> length);
  for (const char byte : text.substr(1, length - 1)) {
    const auto bits = static_cast<uint8_t>(byte);
    if (std::countl_one(bits) != 1) return 0;
    point = point << 6 | (bits & 0x3fU);
  }
  const bool is_surrogate = point >= 0xd800 && point <= 0xdfff;
  return point < least_of_length[length] || point > 0x10ffff || is_surrogate ? 0 : length;
}

}  // namespace

bool is_utf8(std::string_view text) { return to_utf8(text) == text; }

std::string to_utf8(std::string_view text) {
  std::string valid;
  while (!text.empty()) {
    const size_t length = first_character_bytes(text);
    valid += length == 0 ? "\xef\xbf\xbd" : text.substr(0, length);
    text.remove_prefix(length == 0 ? 1 : length);
  }
  return valid;
}

std::string printable(std::string_view text, size_t most_bytes) {
  std::string shown = to_utf8(text.substr(0, most_bytes));
  std::ranges::replace_if(
      shown, [](unsigned char letter) { return letter < ' ' && letter != '\t'; }, '?');
  return shown;
}

}  // namespace halo
