// One number of a field, to and from text. Reading what was written gives the same bits.
#pragma once

#include <halo/fields.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

namespace halo {

/// Calls visit(T{}) with the type that `scalar` stands for.
template <class Visit>
auto with_type(detail::Scalar scalar, Visit visit) {
  using enum detail::Scalar;
  // clang-format off
  switch (scalar) {
    case boolean: return visit(bool{});
    case i8: return visit(int8_t{});
    case i16: return visit(int16_t{});
    case i32: return visit(int32_t{});
    case i64: return visit(int64_t{});
    case u8: return visit(uint8_t{});
    case u16: return visit(uint16_t{});
    case u32: return visit(uint32_t{});
    case u64: return visit(uint64_t{});
    case f32: return visit(float{});
    case f64: return visit(double{});
    case id: break;
  }
  // clang-format on
  return visit(Id{});
}

/// Stands before an id's 32 hexadecimal digits, so that no reader takes them for a number. R reads "0x".
inline constexpr std::string_view id_prefix = "id_";
std::string text_of_id(Id id);

enum class IdSpelling : uint8_t {
  full,    ///< as text_of_id writes it
  bare,    ///< only the digits, as releases before 0.2.0 wrote it
  number,  ///< decimal, as users write it
};
IdSpelling spelling_of_id(std::string_view text);

/// A spreadsheet writes whole numbers from here on with an exponent, and only their first digits.
inline constexpr double least_rounded_whole_number = 1e11;

/// A bool is 0 or 1, an id is written in full, and every NaN is "nan".
void append_scalar(std::string& out, detail::Scalar scalar, const std::byte* value);

/// Also takes a leading plus, "true" and "false" for a bool, an id in any spelling, and "7.0" or "1e+05" for
/// a whole number unless digits may have been lost. False unless all of `text` is such a value.
bool parse_scalar(std::string_view text, detail::Scalar scalar, std::byte* value);

/// The same for a double.
std::optional<double> parse_real(std::string_view text);
/// As "1", "1.0" and "1e0" do.
bool spell_same_number(std::string_view one, std::string_view other);

/// What parse_scalar takes, such as "a whole number from 0 to 255".
std::string describe_scalar(detail::Scalar scalar);

/// An id counts as 0.
double number_in(detail::Scalar scalar, const std::byte* value);

}  // namespace halo
