// Makes a struct whose members lie at given offsets. A list of fields need not be in the order of their
// declarations, so each field is a base of its own, and the bases are sorted.
#pragma once

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "halo/fields.hpp"

namespace halo::detail::lanes {

template <class Owner, size_t number, size_t bytes>
struct Gap {
  std::array<std::byte, bytes> halo_unused{};
};
template <class Owner, size_t number>
struct Gap<Owner, number, 0> {};

template <class... Bases>
struct Joined : Bases... {};

template <size_t bytes, class First, class Second>
struct InPlace;

template <size_t bytes, class... First, class... Second>
struct InPlace<bytes, FieldPlaces<First...>, FieldPlaces<Second...>> {
  struct Extent {
    size_t begin = 0, size = 0, field = 0;
  };
  static constexpr size_t fields = sizeof...(First) + sizeof...(Second);
  /// By offset, between two empty ones at the struct's ends.
  static constexpr auto extents = [] {
    std::array<Extent, fields + 2> all{{{0, 0, 0},
                                        {First::offset, sizeof(typename First::Holder), 0}...,
                                        {Second::offset, sizeof(typename Second::Holder), 0}...,
                                        {bytes, 0, 0}}};
    for (size_t field = 0; field != fields; ++field) all[field + 1].field = field;
    std::sort(all.begin() + 1, all.end() - 1, [](Extent a, Extent b) { return a.begin < b.begin; });
    return all;
  }();

  /// Gaps and fields take turns.
  template <size_t number>
  static auto piece() {
    constexpr Extent before = extents[number / 2], next = extents[number / 2 + 1];
    if constexpr (number % 2 == 0) {
      static_assert(next.begin >= before.begin + before.size, "on lanes, each field is listed only once");
      return std::type_identity<Gap<InPlace, number, next.begin - before.begin - before.size>>();
    } else {
      using Place = std::tuple_element_t<next.field, std::tuple<First..., Second...>>;
      return std::type_identity<typename Place::Holder>();
    }
  }

  template <size_t... numbers>
  static Joined<typename decltype(piece<numbers>())::type...> joined(std::index_sequence<numbers...>);
  using type = decltype(joined(std::make_index_sequence<2 * fields + 1>()));
};

}  // namespace halo::detail::lanes
