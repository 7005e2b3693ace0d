// Each operation of halo/lanes.hpp, for each two of a list of edge values. One step stores all the results.
#include <halo/lanes.hpp>
#include <limits>

namespace lanes = halo::lanes;

enum class Colour : uint8_t { red, green, blue = 200 };

struct Numbers {
  float f = 0;
  double d = 0;
  int32_t i = 0;
  uint32_t u = 0;
  int64_t l = 0;
  uint64_t ul = 0;
  int16_t s = 0;
  uint8_t c = 0;
  bool b = false;
  Colour e = Colour::red;
  HALO_FIELDS(f, d, i, u, l, ul, s, c, b, e)
};

struct Probe {
  Numbers x, y;
  Numbers assigned, masked;
  std::array<double, 150> reals{};
  std::array<int64_t, 230> integers{};
  HALO_PRIVATE(x, y, assigned, masked, reals, integers)
};

constexpr size_t edge_count = 24;

Numbers edge(size_t index) {
  constexpr double infinite = std::numeric_limits<double>::infinity();
  constexpr std::array<double, edge_count> reals{
      0.0,     -0.0,    1,        -1,        0.5,      -2.5,
      1.0 / 3, 255.9,   256,      -129,      65536,    0x1p31,
      -0x1p31, 0x1p32,  0x1p63,   1e-40,     5e-324,   1e-200,
      3.4e38,  1.7e308, infinite, -infinite, 16777217, std::numeric_limits<double>::quiet_NaN()};
  constexpr std::array<int64_t, edge_count> integers{0,
                                                     1,
                                                     -1,
                                                     2,
                                                     -2,
                                                     7,
                                                     -7,
                                                     127,
                                                     128,
                                                     200,
                                                     255,
                                                     256,
                                                     32767,
                                                     32768,
                                                     65535,
                                                     INT32_MAX,
                                                     INT32_MIN,
                                                     UINT32_MAX,
                                                     INT64_MAX,
                                                     INT64_MIN,
                                                     16777217,
                                                     1L << 32,
                                                     (1L << 53) + 1,
                                                     -(1L << 40)};
  const int64_t n = integers[index];
  return {static_cast<float>(reals[index]),
          reals[index],
          static_cast<int32_t>(n),
          static_cast<uint32_t>(n),
          n,
          static_cast<uint64_t>(n),
          static_cast<int16_t>(n),
          static_cast<uint8_t>(n),
          n % 2 != 0,
          static_cast<Colour>(n & 255)};
}

template <class Fields>
struct Results {
  Fields& probe;
  size_t reals = 0, integers = 0;

  template <class T>
  void keep_one(const T& value) {
    if constexpr (requires { value.x; }) {
      keep(value.x, value.y, value.z);
    } else if constexpr (std::is_floating_point_v<lanes::Plain<T>>) {
      probe.reals.at(reals++) = value;
    } else {
      probe.integers.at(integers++) = lanes::convert<int64_t>(value);
    }
  }
  void keep(const auto&... values) { (keep_one(values), ...); }

  void of_numbers(const auto& a, const auto& b) {
    keep(a + b, a - b, a * b, -a, lanes::min(a, b), lanes::max(a, b), lanes::where(a < b, b, a));
    keep(a<b, a <= b, a> b, a >= b, a == b, a != b);
  }
  void of_reals(const auto& a, const auto& b) {
    of_numbers(a, b);
    keep(a / b, lanes::sqrt(a), lanes::abs(a));
  }
  void of_integers(const auto& a, const auto& b) {
    of_numbers(a, b);
    const auto divisor = lanes::where((b == 0) | (b + 1 == 0), 3, b);
    keep(a & b, a | b, a ^ b, ~a, a << 3, a >> 3, a / divisor, a % divisor);
  }
  template <class... To>
  void converted(const auto& a) {
    keep(lanes::convert<To>(a)...);
  }
};

struct LaneOperations {
  bool marks_lanes = false, is_plain = false;

  void parameters(halo::Parameters& parameters) {
    parameters.add("marks_lanes", marks_lanes, "ends the rule with something that differs on lanes");
    parameters.add("is_plain", is_plain, "computes with plain numbers");
  }

  void setup(halo::World& world) { world.size = {1, 1, 1}; }

  void populate(halo::Plot& plot) const {
    for (size_t both = 0; both < edge_count * edge_count; ++both)
      plot.add(Probe{.x = edge(both / edge_count), .y = edge(both % edge_count)}, plot.random_position());
  }

  static void assign(auto& to, const auto& x, const auto& y) {
    to = x;
    to.f += y.d, to.d *= y.f, to.i -= y.s, to.u ^= y.u, to.l += y.i, to.ul <<= 7, to.s *= y.c, ++to.c;
    to.b |= y.b;
    to.e = Colour::blue;
  }

  void step(lanes::Agents<Probe> auto& self) const {
    is_plain ? self.rarely(true, [&](halo::Self<Probe> one) { compute(one); }) : compute(self);
  }

  void compute(lanes::Agents<Probe> auto& self) const {
    const auto &x = self->x, &y = self->y;
    Results<std::remove_reference_t<decltype(*self)>> results{*self};
    results.of_reals(x.f, y.f), results.of_reals(x.d, y.d), results.of_reals(x.f, y.d);
    results.of_reals(x.f, y.i), results.of_reals(x.f, 0.1), results.of_reals(-0.0F, y.f);
    results.of_integers(x.i, y.i), results.of_integers(x.u, y.u), results.of_integers(x.s, y.c);
    results.of_integers(x.l, y.l), results.of_integers(x.ul, y.ul);
    results.template converted<int32_t, uint32_t, int64_t, uint8_t, int8_t, bool, double>(x.f);
    results.template converted<int32_t, uint64_t, int16_t, float>(x.d);
    results.template converted<float, double, uint32_t, int8_t, uint16_t, bool, Colour>(x.i);
    results.template converted<float, double, int32_t>(x.u);
    results.template converted<float, double, uint32_t, int16_t, bool>(x.l);
    results.template converted<float, int32_t>(x.b);
    results.keep(x.b & y.b, x.b | y.b, x.b ^ y.b, !x.b, x.b + y.b, x.b == y.b, x.e == y.e,
                 x.e < Colour::blue);
    results.keep(lanes::abs(x.s), lanes::sqrt(x.c), lanes::clamp(x.f, y.f, 2));
    results.keep(lanes::floor(x.f), lanes::round(x.d), lanes::exp(x.f), lanes::log(x.d),
                 lanes::pow(x.d, y.f));

    using Place = lanes::Each<decltype(self), halo::Vec3>;
    const Place p{x.d, y.d, 1}, q{y.f, 2, x.f};
    results.keep(p + q, p - halo::Vec3{1, 2, 3}, x.f * p, p / y.d, x.d * narrow(q), widen(narrow(p)),
                 cross(p, q));
    results.keep(dot(p, halo::Vec3{0, 0, 1}), length(p), unit(Place{x.d, y.d, 0}), unit(narrow(q)),
                 at_most(p, y.d));
    results.keep(p == q, self.id() == halo::Id());

    assign(self->assigned, x, y);
    self.when(x.b != y.b, [&] { assign(self->masked, y, x); });
    if (marks_lanes) self->reals.back() = sizeof x.f;
  }
};

HALO_MODEL(LaneOperations, Probe)
