#include "output/tables/scalars.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <limits>

namespace halo {
namespace {

template <class Number, class... Base>
bool parse(std::string_view text, Number& number, Base... base) {
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number, base...);
  return error == std::errc() && stop == end;
}

bool parse(std::string_view text, bool& flag) {
  flag = text == "1" || text == "true" || text == "True" || text == "TRUE";
  return flag || text == "0" || text == "false" || text == "False" || text == "FALSE";
}

bool parse(std::string_view text, Id& id) {
  if (text.size() != 32) return parse(text, id.low);
  return parse(text.substr(0, 16), id.high, 16) && parse(text.substr(16), id.low, 16);
}

}  // namespace

void append_scalar(std::string& out, detail::Scalar scalar, const std::byte* value) {
  with_type(scalar, [&]<class T>(T) {
    const auto number = load<T>(value);
    std::array<char, 40> text;
    if constexpr (std::is_same_v<T, Id>) {
      out.append(text.data(),
                 fmt::format_to(text.data(), FMT_COMPILE("{:016x}{:016x}"), number.high, number.low));
    } else if (std::isnan(number)) {
      out += "nan";
    } else {
      out.append(text.data(), std::to_chars(text.begin(), text.end(), +number).ptr);
    }
  });
}

bool parse_scalar(std::string_view text, detail::Scalar scalar, std::byte* value) {
  return with_type(scalar, [&](auto number) {
    if (!parse(text, number)) return false;
    store(value, number);
    return true;
  });
}

std::string describe_scalar(detail::Scalar scalar) {
  return with_type(scalar, []<class T>(T) -> std::string {
    if constexpr (std::is_same_v<T, Id>) {
      return "an id: a whole number, or 32 hexadecimal digits";
    } else if constexpr (std::is_floating_point_v<T>) {
      return fmt::format("a number that fits in {} bits", 8 * sizeof(T));
    } else {
      return fmt::format("a whole number from {} to {}", +std::numeric_limits<T>::min(),
                         +std::numeric_limits<T>::max());
    }
  });
}

double number_in(detail::Scalar scalar, const std::byte* value) {
  return with_type(scalar, [&]<class T>(T) {
    if constexpr (std::is_same_v<T, Id>) {
      return 0.0;
    } else {
      return static_cast<double>(load<T>(value));
    }
  });
}

}  // namespace halo
