// One number of a field, to and from text. Reading what was written gives the same bits.
#pragma once

#include <halo/fields.hpp>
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

/// A bool is 0 or 1, an id has 32 hexadecimal digits, and every NaN is "nan".
void append_scalar(std::string& out, detail::Scalar scalar, const std::byte* value);

/// Also takes "true" and "false" for a bool, and a shorter decimal number for an id.
/// False unless all of `text` is such a value.
bool parse_scalar(std::string_view text, detail::Scalar scalar, std::byte* value);

/// What parse_scalar takes, such as "a whole number from 0 to 255".
std::string describe_scalar(detail::Scalar scalar);

/// An id counts as 0.
double number_in(detail::Scalar scalar, const std::byte* value);

}  // namespace halo
