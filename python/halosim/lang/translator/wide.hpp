// Arithmetic with a u64, whose result may be an int64_t or a uint64_t. Only a translation that needs it has
// it.
namespace py::wide {

inline Wide fitted(Wide result) {
  if (result < INT64_MIN || result > UINT64_MAX) throw std::out_of_range(too_large);
  return result;
}
inline Wide add(Wide a, Wide b) { return fitted(a + b); }
inline Wide subtract(Wide a, Wide b) { return fitted(a - b); }
inline Wide multiply(Wide a, Wide b) {
  uint64_t size;
  if (__builtin_mul_overflow(static_cast<uint64_t>(a < 0 ? -a : a), static_cast<uint64_t>(b < 0 ? -b : b),
                             &size))
    throw std::out_of_range(too_large);
  return fitted((a < 0) != (b < 0) ? -Wide(size) : Wide(size));
}

}  // namespace py::wide
