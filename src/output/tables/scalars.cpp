#include "output/tables/scalars.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <limits>

namespace halo {
namespace {

constexpr size_t id_digits = 32;

template <class Number, class... Base>
bool parse_all(std::string_view text, Number& number, Base... base) {
  const char* const end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, number, base...);
  return error == std::errc() && stop == end;
}

/// pandas and R hold a column of whole numbers as doubles if it has gaps, and write it so.
template <class Whole>
bool parse_from_double(std::string_view text, Whole& whole) {
  const double limit =
      text.find_first_of("eE") == std::string_view::npos ? 0x1p53 : least_rounded_whole_number;
  double number = 0;
  if (!parse_all(text, number) || !(std::abs(number) < limit) || number != std::trunc(number)) return false;
  if (number < static_cast<double>(std::numeric_limits<Whole>::min())) return false;
  if (number > static_cast<double>(std::numeric_limits<Whole>::max())) return false;
  whole = static_cast<Whole>(number);
  return true;
}

/// from_chars refuses a number that rounds to zero as it does one that is too large.
template <class Real>
bool parse_as_zero(std::string_view text, Real& real) {
  if (text.empty() || std::from_chars(text.begin(), text.end(), real).ptr != text.end()) return false;
  const double number = std::strtod(std::string(text).c_str(), nullptr);
  if (!(std::abs(number) < 1)) return false;
  real = static_cast<Real>(number);
  return true;
}

template <class Number>
bool parse(std::string_view text, Number& number) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  if (parse_all(text, number)) return true;
  if constexpr (std::is_integral_v<Number>) {
    return parse_from_double(text, number);
  } else {
    return parse_as_zero(text, number);
  }
}

bool parse(std::string_view text, bool& flag) {
  flag = text == "1" || text == "true" || text == "True" || text == "TRUE";
  return flag || text == "0" || text == "false" || text == "False" || text == "FALSE" ||
         parse_from_double(text, flag);
}

bool parse(std::string_view text, Id& id) {
  if (spelling_of_id(text) == IdSpelling::number) return parse(text, id.low);
  text = text.substr(text.size() - id_digits);
  return parse_all(text.substr(0, 16), id.high, 16) && parse_all(text.substr(16), id.low, 16);
}

}  // namespace

std::string text_of_id(Id id) {
  std::string text;
  append_scalar(text, detail::Scalar::id, reinterpret_cast<const std::byte*>(&id));
  return text;
}

IdSpelling spelling_of_id(std::string_view text) {
  if (text.size() == id_prefix.size() + id_digits && text.starts_with(id_prefix)) return IdSpelling::full;
  return text.size() == id_digits ? IdSpelling::bare : IdSpelling::number;
}

void append_scalar(std::string& out, detail::Scalar scalar, const std::byte* value) {
  with_type(scalar, [&]<class T>(T) {
    const auto number = load<T>(value);
    std::array<char, 40> text;
    if constexpr (std::is_same_v<T, Id>) {
      out += id_prefix;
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

std::optional<double> parse_real(std::string_view text) {
  double number = 0;
  return parse(text, number) ? std::optional(number) : std::nullopt;
}

bool spell_same_number(std::string_view one, std::string_view other) {
  const std::optional<double> number = parse_real(one);
  // Whole numbers that differ may be one double from there on.
  return number && std::abs(*number) < 0x1p53 && number == parse_real(other);
}

std::string describe_scalar(detail::Scalar scalar) {
  return with_type(scalar, []<class T>(T) -> std::string {
    if constexpr (std::is_same_v<T, Id>) {
      return "an id: a whole number, or id_ and 32 hexadecimal digits";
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
