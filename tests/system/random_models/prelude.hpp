// The start of every random model.
#include <bit>
#include <halo/halo.hpp>
#include <stdexcept>

// In a version of halo that lacks one of these, the name finds the standard one. So old versions can be
// tried.
namespace standard {
using std::copysign, std::fmax, std::fmin, std::signbit;
}
namespace halo {
using namespace standard;
}

enum class Phase : int16_t { first, second, third };

/// Keeps a value that is small enough to convert to any type, and replaces any other, also NaN.
template <class Real>
Real tame(Real value) {
  return std::abs(value) < Real{100} ? value : Real{-0.75};
}

inline halo::Vec3 tame(halo::Vec3 value) { return {tame(value.x), tame(value.y), tame(value.z)}; }

template <class Real>
Real same(Real value) {
  return value;
}

template <class Real>
Real fraction(Real value) {
  return value - std::floor(value);
}

/// Shows a wrong last bit, or a wrong sign of zero, in a term whose result is rounded.
inline int bits_of(double value) { return static_cast<int>(std::bit_cast<uint64_t>(tame(value)) % 251); }

inline unsigned index_below(int value, unsigned count) { return static_cast<unsigned>(value) % count; }

struct Hash {
  uint64_t bits = 0;

  void add(std::integral auto value) { bits = std::rotl(bits * 0x9e3779b97f4a7c15, 29) + value; }
  void add(double value) { add(std::isnan(value) ? 1 : std::bit_cast<uint64_t>(value)); }
  void add(halo::Id id) { add(id.high ^ id.low); }
  void add(halo::Vec3 value) {
    for (const double component : {value.x, value.y, value.z}) add(component);
  }
};

[[gnu::noinline]] inline double any_real(halo::Random& random) {
  constexpr std::array edges{0.0, -0.0, 0.5, -0.5, 1.0, -1.0, 1.5, -2.5, 0.49999999999999994, 1e-310, -1e-40};
  return random.chance(0.3) ? edges[random.pick(edges.size())] : random.uniform(-2, 2);
}
