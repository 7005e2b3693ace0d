#include "agents/exact_total.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace halo {
namespace {

__extension__ using Wide = unsigned __int128;

constexpr int digit_bits = 32;
constexpr int lowest_exponent = -1074;
constexpr int fraction_bits = 52;
constexpr uint32_t additions_between_carries = 1U << 29;

}  // namespace

void ExactTotal::add(double term) {
  if (term == 0) return;
  if (!std::isfinite(term)) {
    special_ |= std::isnan(term) ? not_a_number : term > 0 ? plus_infinity : minus_infinity;
    return;
  }
  const auto bits = std::bit_cast<uint64_t>(std::abs(term));
  const int shift = std::max(static_cast<int>(bits >> fraction_bits), 1) - 1;  // 0 for subnormals too
  const uint64_t significand = bits - (static_cast<uint64_t>(shift) << fraction_bits);
  const Wide aligned = Wide{significand} << (shift % digit_bits);
  const int first = shift / digit_bits;
  const int64_t sign = term < 0 ? -1 : 1;
  for (int i = 0; i < 3; ++i) digits_[first + i] += sign * static_cast<uint32_t>(aligned >> (digit_bits * i));
  note_additions(1, first, first + 3);
}

void ExactTotal::add(const ExactTotal& other) {
  special_ |= other.special_;
  for (int i = other.first_; i < other.end_; ++i) digits_[i] += other.digits_[i];
  note_additions(other.additions_, other.first_, other.end_);
}

void ExactTotal::note_additions(uint32_t count, int first, int end) {
  first_ = std::min(first_, first);
  end_ = std::max(end_, end);
  additions_ += count;
  if (additions_ >= additions_between_carries) carry();
}

void ExactTotal::carry() {
  int64_t carried = 0;
  for (int i = first_; i < all_digits && (i < end_ || carried != 0); ++i) {
    const int64_t value = digits_[i] + carried;
    digits_[i] = static_cast<int32_t>(value);
    carried = (value - digits_[i]) >> digit_bits;
    end_ = std::max(end_, i + 1);
  }
  while (first_ < end_ && digits_[end_ - 1] == 0) --end_;
  while (first_ < end_ && digits_[first_] == 0) ++first_;
  additions_ = 1;
}

double ExactTotal::rounded() const {
  using Limits = std::numeric_limits<double>;
  if (special_ == not_a_number) return Limits::quiet_NaN();
  if (special_ != 0) return special_ == plus_infinity ? Limits::infinity() : -Limits::infinity();

  ExactTotal total = *this;
  total.carry();
  if (total.first_ >= total.end_) return 0;
  const int64_t sign = total.digits_[total.end_ - 1] < 0 ? -1 : 1;

  // The top four digits hold at least 64 bits of the magnitude. Of the rest, only the sign can matter.
  const int lowest = std::max(total.end_ - 4, 0);
  Wide magnitude = 0;
  for (int i = total.end_ - 1; i >= lowest; --i) {
    magnitude = (magnitude << digit_bits) + static_cast<Wide>(sign * total.digits_[i]);
  }
  for (int i = lowest - 1; i >= total.first_; --i) {
    if (total.digits_[i] == 0) continue;
    magnitude = (magnitude - (sign * total.digits_[i] < 0 ? 1 : 0)) | 1;
    break;
  }
  return static_cast<double>(sign) *
         std::ldexp(static_cast<double>(magnitude), digit_bits * lowest + lowest_exponent);
}

double exact_sum(std::span<const double> terms) {
  ExactTotal total;
  for (const double term : terms) total.add(term);
  return total.rounded();
}

void ExactTotal::write(Bytes& out) const {
  ExactTotal total = *this;
  total.carry();
  const int count = std::max(total.end_ - total.first_, 0);
  put(out, special_);
  put(out, static_cast<uint8_t>(count == 0 ? 0 : total.first_));
  put(out, static_cast<uint8_t>(count));
  for (int i = total.first_; i < total.end_; ++i) put(out, static_cast<int32_t>(total.digits_[i]));
}

ExactTotal ExactTotal::read(Reader& in) {
  ExactTotal total;
  total.special_ = in.get<uint8_t>();
  const int first = in.get<uint8_t>();
  const int end = first + in.get<uint8_t>();
  if (total.special_ > not_a_number || end > written_digits) throw Corrupt("an exact sum is out of range");
  for (int i = first; i < end; ++i) total.digits_[i] = in.get<int32_t>();
  if (first < end) total.note_additions(1, first, end);
  return total;
}

}  // namespace halo
