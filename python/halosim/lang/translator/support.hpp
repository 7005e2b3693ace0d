// Python's arithmetic. This is copied into each translation, so that a stored run needs nothing else.
namespace py {

__extension__ using Wide = __int128;

[[noreturn, gnu::cold, gnu::noinline]] inline void fail(const char* message) {
  throw std::runtime_error(message);
}
[[noreturn, gnu::cold, gnu::noinline]] inline void fail_at(const char* line) {
  try {
    throw;
  } catch (const std::logic_error& error) {
    throw std::runtime_error(std::string(line) + ": " + error.what());
  } catch (const std::range_error& error) {
    throw std::runtime_error(std::string(line) + ": " + error.what());
  }
}

const auto& row_at(const auto& rows, int64_t index) {
  const auto count = static_cast<int64_t>(rows.size());
  if (index < -count || index >= count) throw std::out_of_range("IndexError: the table has no such row");
  return rows[index < 0 ? index + count : index];
}

/// halo::integrate then tries other numbers.
template <size_t count>
std::array<double, count> no_rates() {
  std::array<double, count> rates;
  rates.fill(std::numeric_limits<double>::quiet_NaN());
  return rates;
}

inline constexpr const char* too_large =
    "OverflowError: an int needs over 64 bits: keep it in range with & or %";
inline int64_t add(auto a, auto b) {
  int64_t result;
  if (__builtin_add_overflow(a, b, &result)) throw std::out_of_range(too_large);
  return result;
}
inline int64_t subtract(auto a, auto b) {
  int64_t result;
  if (__builtin_sub_overflow(a, b, &result)) throw std::out_of_range(too_large);
  return result;
}
inline int64_t multiply(auto a, auto b) {
  int64_t result;
  if (__builtin_mul_overflow(a, b, &result)) throw std::out_of_range(too_large);
  return result;
}

/// The divisor of these is not 0.
inline int64_t modulo(int64_t a, int64_t b) {
  const int64_t rest = b == -1 ? 0 : a % b;
  return rest != 0 && (rest < 0) != (b < 0) ? rest + b : rest;
}
inline int64_t floor_divide(int64_t a, int64_t b) {
  if (b == -1) return subtract(0, a);
  return a / b - (a % b != 0 && (a < 0) != (b < 0));
}
inline double modulo(double a, double b) {
  const double rest = std::fmod(a, b);
  if (rest == 0) return b < 0 ? -0.0 : 0.0;
  return (rest < 0) != (b < 0) ? rest + b : rest;
}
inline double floor_divide(double a, double b) {
  const double rest = std::fmod(a, b);
  const double whole = (a - rest) / b - (rest != 0 && (rest < 0) != (b < 0) ? 1.0 : 0.0);
  if (whole == 0) return halo::copysign(0.0, a / b);
  const double below = std::floor(whole);
  return whole - below > 0.5 ? below + 1 : below;
}
inline double round_to_even(double x) {
  const double away = std::round(x);
  return std::abs(away - x) == 0.5 ? 2 * std::round(x / 2) : away;
}

/// The functions of halo::lanes that translations use, for one agent.
namespace plain {
using std::abs, std::ceil, std::floor, std::max, std::min, std::sqrt;
template <class T>
T convert(auto value) {
  return static_cast<T>(value);
}
}  // namespace plain

#ifdef PY_ON_LANES
inline double checked_range(double range, double radius) {
  if (!(range >= 0 && range <= radius)) fail("the plain form will say what is wrong");
  return range;
}

/// A term that has failed is NaN, which halo treats as one that threw.
auto nan_if(const auto& has_failed, auto value) {
  if constexpr (requires { value.x; }) {
    value.x = nan_if(has_failed, value.x);
    return value;
  } else {
    using Real = halo::lanes::Plain<decltype(value)>;
    return halo::lanes::where(has_failed, std::numeric_limits<Real>::quiet_NaN(), value);
  }
}
#endif

}  // namespace py
