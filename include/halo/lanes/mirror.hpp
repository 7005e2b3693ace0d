// The type that a field has on lanes: the same names and shape, with Lanes for each number.
#pragma once

#include <array>

#include "halo/fields.hpp"
#include "halo/lanes/in_place.hpp"
#include "halo/lanes/vectors.hpp"

namespace halo::lanes {

template <class Target>
struct Ids {
  Lanes<uint64_t, Target> high, low;
  [[no_unique_address]] std::conditional_t<detail::lanes::is_one_lane<Target>, detail::Nothing,
                                           Lanes<uint32_t, Target>>
      link_words;

  Ids(Id all = {}) : high(all.high), low(all.low) {}  // NOLINT(google-explicit-constructor)
  Ids(const Ids&) = default;
  Ids& operator=(const Ids& other) {  // NOLINT(bugprone-unhandled-self-assignment): that is safe
    high = other.high;
    low = other.low;
    if constexpr (!detail::lanes::is_one_lane<Target>) link_words = detail::unknown_link;
    return *this;
  }

  friend auto operator==(const Ids& a, const Ids& b) { return (a.high == b.high) & (a.low == b.low); }
  friend auto operator!=(const Ids& a, const Ids& b) { return !(a == b); }
  explicit operator bool() const {
    static_assert(detail::lanes::never<Target>, "on lanes, an id is not a condition: write id != halo::Id()");
    return false;
  }
};

template <class Target, class... Kinds>
struct Links : Ids<Target> {
  explicit Links(const Ids<Target>& ids) : Ids<Target>(ids) {}
  Links(const Links&) = default;

  // NOLINTNEXTLINE(bugprone-unhandled-self-assignment): it never compiles
  Links& operator=(const Links& other) { return *this = static_cast<const Ids<Target>&>(other); }
  Links& operator=(const Ids<Target>&) {
    static_assert(detail::lanes::never<Target>, "on lanes, a Link cannot be changed: do that in self.rarely");
    return *this;
  }
};

/// For following a field that is a plain Id, as in a part that cannot name the model's kinds.
template <class... Kinds>
Link<Kinds...> link_to(Id id) {
  return id;
}
template <class... Kinds, class Target>
auto link_to(const Ids<Target>& ids) {
  return Links<Target, Kinds...>(ids);
}

}  // namespace halo::lanes

namespace halo::detail::lanes {

template <class T, class Target>
struct MirrorOf {
  using type = Lanes<T, Target>;
};
template <class T, class Target>
using Mirror = typename MirrorOf<std::remove_const_t<T>, Target>::type;

template <class Real, class Target>
struct MirrorOf<Vector<Real>, Target> {
  using type = Vector<Lanes<Real, Target>>;
};
template <class T, size_t count, class Target>
struct MirrorOf<std::array<T, count>, Target> {
  using type = std::array<Mirror<T, Target>, count>;
};
template <class Target>
struct MirrorOf<Id, Target> {
  using type = halo::lanes::Ids<Target>;
};
template <class... Kinds, class Target>
struct MirrorOf<Link<Kinds...>, Target> {
  using type = halo::lanes::Links<Target, Kinds...>;
};

/// The fields of one of a struct's two lists.
template <class Record, class Target, bool visible>
struct Listed {
  template <class T>
  using Each = Mirror<T, Target>;

  static auto identity(Record& record) {
    if constexpr (visible && HasVisible<Record>) {
      return record.template halo_visible_mirror<Each, Record>();
    } else if constexpr (!visible && requires { record.halo_private(IgnoreField{}); }) {
      return record.template halo_private_mirror<Each, Record>();
    } else {
      return mirrored_by<Listed>([](auto&&...) {});
    }
  }
};
template <class Record, class Target, bool visible>
using ListedFields = decltype(Listed<Record, Target, visible>::identity(std::declval<Record&>()));

/// Gives each lane the plain value.
struct Spread {
  void operator()(auto& mirror, const auto& value) const { mirror = value; }
  template <class T, size_t count>
  void operator()(auto& mirror, const std::array<T, count>& values) const {
    for (size_t i = 0; i < count; ++i) (*this)(mirror[i], values[i]);
  }
};

template <class Record, class Target>
struct alignas(Cell) LaidOut : ListedFields<Record, Target, true>::type,
                               ListedFields<Record, Target, false>::type {};
/// One lane works on the agent's own record, so that the body of a `rarely` sees the same fields by either
/// name.
template <class Record>
struct LaidOut<Record, OneLane>
    : InPlace<sizeof(Record), typename ListedFields<Record, OneLane, true>::Places,
              typename ListedFields<Record, OneLane, false>::Places>::type {};

template <class Record, class Target>
struct Fields : LaidOut<Record, Target> {
  Fields(const Record& all = {}) {  // NOLINT(google-explicit-constructor): as for a number
    typename ListedFields<Record, Target, true>::ForEach()(*this, all, Spread());
    typename ListedFields<Record, Target, false>::ForEach()(*this, all, Spread());
  }
};

template <class Record, class Target>
requires(std::is_class_v<Record> && !requires { std::tuple_size<Record>::value; } &&
         (holds_parts<Record> || std::is_empty_v<Record>)) struct MirrorOf<Record, Target> {
  using type = Fields<Record, Target>;
};

template <class T>
inline constexpr auto cells_of = static_cast<uint32_t>(sizeof(Mirror<T, Tracing>) / sizeof(Cell));

/// The same bytes, as the mirror.
template <class T>
auto& on_one_lane(T& record) {
  using Same = Mirror<T, OneLane>;
  static_assert(sizeof(Same) == sizeof(T), "on lanes, a struct cannot be packed");
  return reinterpret_cast<std::conditional_t<std::is_const_v<T>, const Same, Same>&>(record);
}

auto plain(const auto& value) { return value; }
template <class T>
T plain(const Lanes<T, OneLane>& number) {
  return number.held;
}
template <class T>
Vector<T> plain(const Vector<Lanes<T, OneLane>>& vector) {
  return {vector.x.held, vector.y.held, vector.z.held};
}

/// What the engine has put in the cells from there on.
template <class T, class Target>
Mirror<T, Target>& in_cells(Cell* cells) {
  return *reinterpret_cast<Mirror<T, Target>*>(cells);
}
template <class T, class Target>
const Mirror<T, Target>& in_cells(const Cell* cells) {
  return *reinterpret_cast<const Mirror<T, Target>*>(cells);
}

template <class T, class Target>
const Cell* cells_in(const Lanes<T, Target>& numbers) {
  return reinterpret_cast<const Cell*>(&numbers.held);
}

}  // namespace halo::detail::lanes
