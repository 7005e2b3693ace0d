// How a plain struct becomes a kind of agent or a message: it lists its fields.
//
//   struct Cell {
//     float diameter = 10;
//     halo::Id mother;
//     std::array<float, 8> genes{};
//     HALO_VISIBLE(diameter)        // what neighbours may read
//     HALO_PRIVATE(mother, genes)   // all the rest
//   };
//
// A field is a number, a bool, an enum, an Id, a Vec3, a Vec3f, a part, or a std::array of these.
// A part is a struct that lists its own fields in the same way. Neighbours see a field of a part if both the
// field and the part are listed as visible. The engine sees only the innermost fields, as "part.field".
// A struct has no base with fields, no union and no bit-field: the engine could not see those.
// Every agent also has an id and a position, which the engine keeps and neighbours can read.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <set>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "halo/detail/enum_names.hpp"
#include "halo/geometry.hpp"
#include "halo/id.hpp"

// For code that runs once, as a model is loaded. Optimising it would take a third of the time of compiling a
// model.
#define HALO_DETAIL_ONLY_IN_SETUP [[gnu::cold, gnu::noinline]]

#define HALO_VISIBLE(...)                                                                                   \
  HALO_DETAIL_EACH(HALO_DETAIL_ALIAS, __VA_ARGS__)                                                          \
  struct Visible {                                                                                          \
    HALO_DETAIL_EACH(HALO_DETAIL_MEMBER, __VA_ARGS__)                                                       \
    HALO_PRIVATE(__VA_ARGS__)                                                                               \
  };                                                                                                        \
  void halo_show([[maybe_unused]] Visible& shown) const { HALO_DETAIL_EACH(HALO_DETAIL_SHOW, __VA_ARGS__) } \
  constexpr void halo_visible([[maybe_unused]] auto visit) const {                                          \
      HALO_DETAIL_EACH(HALO_DETAIL_VISIT, __VA_ARGS__)} HALO_DETAIL_MIRROR(halo_visible_mirror, __VA_ARGS__)

#define HALO_PRIVATE(...)                                          \
  constexpr void halo_private([[maybe_unused]] auto visit) const { \
      HALO_DETAIL_EACH(HALO_DETAIL_VISIT, __VA_ARGS__)} HALO_DETAIL_MIRROR(halo_private_mirror, __VA_ARGS__)

/// Lists the fields of a message.
#define HALO_FIELDS(...) HALO_PRIVATE(__VA_ARGS__)

#define HALO_DETAIL_ALIAS(field) \
  using halo_type_of_##field = typename ::halo::detail::Shown<decltype(field)>::type;
#define HALO_DETAIL_MEMBER(field) halo_type_of_##field field;
#define HALO_DETAIL_SHOW(field) ::halo::detail::show(this->field, shown.field);
#define HALO_DETAIL_VISIT(field) visit(#field, this->field);

// A struct with the same names, in which each T is a HaloEach<T>: see halo/lanes/mirror.hpp. It is inside a
// function, since a list may come before the fields that it names.
#define HALO_DETAIL_MIRROR(name, ...)                                                                   \
  template <template <class> class HaloEach, class HaloRecord>                                          \
  auto name() {                                                                                         \
    HALO_DETAIL_EACH(HALO_DETAIL_MIRRORED, __VA_ARGS__)                                                 \
    struct FieldsOnLanes {                                                                              \
      HALO_DETAIL_EACH(HALO_DETAIL_MEMBER, __VA_ARGS__)                                                 \
    };                                                                                                  \
    HALO_DETAIL_EACH(HALO_DETAIL_HOLDER, __VA_ARGS__)                                                   \
    return ::halo::detail::mirrored_by<FieldsOnLanes HALO_DETAIL_EACH(HALO_DETAIL_PLACE, __VA_ARGS__)>( \
        []([[maybe_unused]] auto& mirror, [[maybe_unused]] const auto& record,                          \
           [[maybe_unused]] auto visit) { HALO_DETAIL_EACH(HALO_DETAIL_BOTH, __VA_ARGS__) });           \
  }
#define HALO_DETAIL_HOLDER(field) \
  struct halo_holder_of_##field { \
    halo_type_of_##field field;   \
  };
#define HALO_DETAIL_PLACE(field) \
  , ::halo::detail::FieldPlace<halo_holder_of_##field, offsetof(HaloRecord, field)>
#define HALO_DETAIL_BOTH(field) visit(mirror.field, record.field);
#define HALO_DETAIL_MIRRORED(field) using halo_type_of_##field = HaloEach<decltype(this->field)>;

// Applies a macro to each of up to 64 arguments.
#define HALO_DETAIL_EACH(macro, ...) __VA_OPT__(HALO_DETAIL_SCAN64(HALO_DETAIL_NEXT(macro, __VA_ARGS__)))
#define HALO_DETAIL_NEXT(macro, first, ...) \
  macro(first) __VA_OPT__(HALO_DETAIL_LATER HALO_DETAIL_CALL(macro, __VA_ARGS__))
#define HALO_DETAIL_LATER() HALO_DETAIL_NEXT
#define HALO_DETAIL_CALL ()
#define HALO_DETAIL_SCAN1(...) __VA_ARGS__
#define HALO_DETAIL_SCAN4(...) \
  HALO_DETAIL_SCAN1(HALO_DETAIL_SCAN1(HALO_DETAIL_SCAN1(HALO_DETAIL_SCAN1(__VA_ARGS__))))
#define HALO_DETAIL_SCAN16(...) \
  HALO_DETAIL_SCAN4(HALO_DETAIL_SCAN4(HALO_DETAIL_SCAN4(HALO_DETAIL_SCAN4(__VA_ARGS__))))
#define HALO_DETAIL_SCAN64(...) \
  HALO_DETAIL_SCAN16(HALO_DETAIL_SCAN16(HALO_DETAIL_SCAN16(HALO_DETAIL_SCAN16(__VA_ARGS__))))

namespace halo {
namespace detail {

enum class Scalar : uint8_t { boolean, i8, i16, i32, i64, u8, u16, u32, u64, f32, f64, id };

/// `count` scalars side by side. An enum is its underlying integer.
struct Field {
  std::string name;
  Scalar scalar = Scalar::u8;
  uint32_t offset = 0;
  uint32_t bytes = 0;
  uint32_t count = 1;
  bool vector = false;  ///< the scalars are x, y, z, x, y, z, ...
  bool visible = false;
  bool is_closed = false;       ///< an enum of one byte that holds only its named values; it is not stored
  uint32_t visible_offset = 0;  ///< in the struct that neighbours read
  uint64_t link_kinds = 0;      ///< for a Link, a bit for each kind that it may lead to; it is not stored
  std::vector<std::string> value_names;  ///< of an enum, by value; empty for a value that has none
};

/// A kind of agent or a type of message, as the engine sees it. Visible fields are listed first.
struct Schema {
  std::string name;
  uint32_t bytes = 0;          ///< of the whole struct, with its padding
  uint32_t visible_bytes = 0;  ///< of the struct that neighbours read
  std::vector<Field> fields;
  void (*make_default)(void* record) = nullptr;  ///< it is not stored
};

/// A struct's place in the world's list of kinds, and in that of messages. It may be in both. They are set
/// when the model is loaded.
inline constexpr uint32_t unlisted = ~uint32_t{0};
template <class Kind>
[[gnu::visibility("hidden")]] inline uint32_t index_of = unlisted;
template <class Message>
[[gnu::visibility("hidden")]] inline uint32_t message_index_of = unlisted;

template <class Record>
uint32_t listed_index() {
  if (index_of<Record> == unlisted) [[unlikely]] {
    throw std::logic_error("name each kind in HALO_MODEL, and each message in world.message<...>()");
  }
  return index_of<Record>;
}

template <class T>
void describe_type(Field& field, const T&) {
  if constexpr (std::is_enum_v<T>) {
    field.value_names = names_of_enum<T>();
    describe_type(field, std::underlying_type_t<T>{});
  } else if constexpr (std::is_same_v<T, Id>) {
    field.scalar = Scalar::id;
  } else if constexpr (std::is_same_v<T, bool>) {
    field.scalar = Scalar::boolean;
  } else if constexpr (std::is_same_v<T, float> || std::is_same_v<T, double>) {
    field.scalar = sizeof(T) == 4 ? Scalar::f32 : Scalar::f64;
  } else {
    static_assert(std::is_integral_v<T> && sizeof(T) <= 8,
                  "a field must be a number, bool, enum, halo::Id, halo::Vec3, halo::Vec3f, std::array, "
                  "or a struct that lists its own fields in HALO_VISIBLE and HALO_PRIVATE");
    const auto narrowest = static_cast<int>(std::is_signed_v<T> ? Scalar::i8 : Scalar::u8);
    field.scalar = static_cast<Scalar>(narrowest + __builtin_ctz(sizeof(T)));
  }
}

template <class... Kinds>
void describe_type(Field& field, const Link<Kinds...>&) {
  field.link_kinds = ((uint64_t{1} << listed_index<Kinds>()) | ...);
  field.scalar = Scalar::id;
}

template <class Real>
void describe_type(Field& field, const Vector<Real>&) {
  field.count *= 3;
  field.vector = true;
  describe_type(field, Real{});
}

template <class T, size_t count>
void describe_type(Field& field, const std::array<T, count>& items) {
  static_assert(count != 0, "a field that is a std::array needs at least one item");
  field.count *= count;
  describe_type(field, items[0]);
}

/// A struct that has just one field of a mirror, and where that field is in the plain struct.
template <class One, size_t at>
struct FieldPlace {
  using Holder = One;
  static constexpr size_t offset = at;
};
template <class...>
struct FieldPlaces {};

/// ForEach()(mirror, record, visit) calls visit(mirror.field, record.field) for each field.
template <class Mirror, class Function, class... Each>
struct Mirrored {
  using type = Mirror;
  using ForEach = Function;
  using Places = FieldPlaces<Each...>;
};
template <class Mirror, class... Each, class Function>
Mirrored<Mirror, Function, Each...> mirrored_by(Function) {
  return {};
}

struct Nothing {};

template <class Kind>
concept HasVisible = requires {
  &Kind::halo_show;
};

template <class Kind>
struct VisiblePart {
  using type = Nothing;
};
template <HasVisible Kind>
struct VisiblePart<Kind> {
  using type = typename Kind::Visible;
};

template <class Kind>
constexpr size_t visible_bytes = std::is_empty_v<typename VisiblePart<Kind>::type>
                                     ? 0
                                     : sizeof(typename VisiblePart<Kind>::type);

struct IgnoreField {
  constexpr void operator()(const char*, const auto&) const {}
};

/// True of a part, and of an array of parts.
template <class T>
inline constexpr bool holds_parts = HasVisible<T> || requires(const T& part) {
  part.halo_private(IgnoreField{});
};
template <class T, size_t count>
inline constexpr bool holds_parts<std::array<T, count>> = holds_parts<T>;

/// The type that a visible field has for neighbours.
template <class T>
struct Shown {
  static_assert(!holds_parts<T>, "a struct that is listed in HALO_VISIBLE needs a HALO_VISIBLE of its own");
  using type = T;
};
template <HasVisible T>
struct Shown<T> {
  using type = typename T::Visible;
};
template <class T, size_t count>
struct Shown<std::array<T, count>> {
  using type = std::array<typename Shown<T>::type, count>;
};

template <class T>
void show(const T& field, typename Shown<T>::type& shown) {
  if constexpr (HasVisible<T>) {
    field.halo_show(shown);
  } else if constexpr (holds_parts<T>) {
    for (size_t i = 0; i < field.size(); ++i) show(field[i], shown[i]);
  } else {
    shown = field;
  }
}

/// Calls visit(name, field, visible) for each listed field.
template <class Record>
constexpr void for_each_field(const Record& record, auto visit) {
  const auto shown = [&](const char* name, const auto& field) { visit(name, field, true); };
  const auto hidden = [&](const char* name, const auto& field) { visit(name, field, false); };
  if constexpr (HasVisible<Record>) record.halo_visible(shown);
  if constexpr (requires { record.halo_private(hidden); }) record.halo_private(hidden);
}

/// Some `T`, for a look at its fields. Their defaults may be worked out, which only a running model can do.
template <class T>
constexpr T specimen() {
  if constexpr (!std::is_trivially_copyable_v<T> ||
                requires { typename std::bool_constant<(void(T{}), true)>; }) {
    return T{};
  } else {
    return __builtin_bit_cast(T, (std::array<unsigned char, sizeof(T)>{}));
  }
}

struct AnyField {
  template <class T>
  operator T() const;  // NOLINT(google-explicit-constructor): stands for a field of any type
};

template <class Record, class... Fields>
constexpr size_t declared_fields() {
  if constexpr (requires { Record{Fields{}..., AnyField{}}; }) {
    return declared_fields<Record, Fields..., AnyField>();
  } else if constexpr (requires { Record{Fields{}..., {}}; }) {
    return sizeof...(Fields) + 1;  // its constructor takes anything, which is ambiguous
  } else {
    return sizeof...(Fields);
  }
}

template <class Record>
constexpr size_t listed_fields() {
  size_t count = 0;
  for_each_field(specimen<Record>(), [&](auto&&...) { ++count; });
  return count;
}

template <class T>
constexpr size_t bytes_unless_empty = std::is_empty_v<T> ? 0 : sizeof(T);

template <class Record>
constexpr size_t declared_bytes();

/// Looks into unnamed structs too, and into any other that has no list of its own to be checked.
template <class T>
constexpr bool holds_union() {
  if constexpr (requires {
                  std::tuple_size<T>::value;
                  typename T::value_type;
                }) {
    return holds_union<typename T::value_type>();
  } else if constexpr (std::is_class_v<T> && std::is_aggregate_v<T> && !holds_parts<T>) {
    return declared_bytes<T>() > sizeof(T);
  } else {
    return std::is_union_v<T>;
  }
}

/// Stands for any field or base of `Record`, and counts its bytes. No list can account for a union.
template <class Record>
struct MeasuredField {
  size_t& total;

  template <class T>
  constexpr operator T() const {  // NOLINT(google-explicit-constructor)
    if constexpr (std::is_base_of_v<T, Record>) {
      total += declared_bytes<T>();
    } else {
      total += holds_union<T>() ? sizeof(Record) + 1 : bytes_unless_empty<T>;
    }
    return specimen<T>();
  }
};

/// A base or an unnamed union is declared as one field, but may have more in it than the one that is listed.
template <class Record>
constexpr size_t declared_bytes() {
  return []<size_t... fields>(std::index_sequence<fields...>) {
    size_t total = 0;
    static_cast<void>(Record{(void(fields), MeasuredField<Record>{total})...});
    return total;
  }
  (std::make_index_sequence<declared_fields<Record>()>());
}

template <class Record>
constexpr size_t listed_bytes() {
  size_t total = 0;
  for_each_field(specimen<Record>(),
                 [&]<class T>(const char*, const T&, bool) { total += bytes_unless_empty<T>; });
  return total;
}

/// Where `field` begins in `record`. For what lies before it, that is more than any size.
size_t offset_in(const auto& record, const auto& field) {
  return reinterpret_cast<uintptr_t>(std::addressof(field)) -
         reinterpret_cast<uintptr_t>(std::addressof(record));
}

/// How a field or a part is reached from its record.
struct FieldPath {
  const FieldPath* whole = nullptr;  ///< null for the record itself
  const char* name = nullptr;        ///< null for an item of an array
  size_t index = 0;
  size_t offset = 0;
  bool visible = true;

  HALO_DETAIL_ONLY_IN_SETUP std::string text() const {
    std::string text = whole->whole != nullptr ? whole->text() + '.' : "";
    return name != nullptr ? text += name : text += std::to_string(index);
  }
};

HALO_DETAIL_ONLY_IN_SETUP inline Field& new_field(const FieldPath& path, uint32_t bytes,
                                                  std::vector<Field>& fields) {
  Field& field = fields.emplace_back();
  field.name = path.text();
  field.offset = static_cast<uint32_t>(path.offset);
  field.bytes = bytes;
  field.visible = path.visible;
  return field;
}

[[noreturn]] HALO_DETAIL_ONLY_IN_SETUP inline void throw_outside_record(const FieldPath& path) {
  throw std::invalid_argument("the field '" + path.text() +
                              "' is a bit-field, a reference or static: make it an ordinary member");
}

template <class Record>
HALO_DETAIL_ONLY_IN_SETUP void add_fields(const Record& record, const FieldPath& whole,
                                          std::vector<Field>& fields);

/// Adds the innermost fields of `value`.
template <class T>
void add_field(const T& value, const FieldPath& path, std::vector<Field>& fields) {
  if constexpr (!holds_parts<T>) {
    describe_type(new_field(path, sizeof value, fields), value);
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    for (size_t i = 0; i < value.size(); ++i)
      add_field(value[i], {&path, nullptr, i, path.offset + i * sizeof value[0], path.visible}, fields);
  } else {
    add_fields(value, path, fields);
  }
}

template <class Record>
void add_fields(const Record& record, const FieldPath& whole, std::vector<Field>& fields) {
  static_assert(
      std::is_aggregate_v<Record> && !std::is_union_v<Record> && std::is_trivially_copyable_v<Record> &&
          alignof(Record) <= 8,
      "an agent or a message must be a plain struct: no constructors, unions, pointers or containers");
  static_assert(listed_fields<Record>() == declared_fields<Record>(),
                "list every field once in HALO_VISIBLE or HALO_PRIVATE (for a message, HALO_FIELDS), "
                "and use std::array instead of a C array");
  if constexpr (listed_fields<Record>() == declared_fields<Record>()) {
    static_assert(
        listed_bytes<Record>() == declared_bytes<Record>(),
        "a field is inherited, is in a union, or is left out of the lists: list each once, and in place "
        "of a base use a part, as in struct Tumour { Cell cell; ... }");
  }
  for_each_field(record, [&](const char* name, const auto& value, bool visible) {
    const size_t offset = offset_in(record, value);  // a bit-field arrives as a copy, which is elsewhere
    const FieldPath path{&whole, name, 0, whole.offset + offset, whole.visible && visible};
    if (offset >= sizeof record) throw_outside_record(path);
    add_field(value, path, fields);
  });
}

/// `all` are the fields of the record, and `shown` those of the struct that neighbours read.
HALO_DETAIL_ONLY_IN_SETUP inline void list_fields(const std::vector<Field>& all,
                                                  const std::vector<Field>& shown, Schema& schema) {
  std::vector<char> is_taken(schema.bytes);
  schema.fields = std::vector<Field>(all.size());
  size_t next_visible = 0, next_private = shown.size();
  for (const Field& field : all) {
    for (uint32_t at = field.offset; at < field.offset + field.bytes; ++at) {
      if (is_taken[at]++ != 0) {
        throw std::invalid_argument("the field '" + field.name +
                                    "' is listed twice, or shares its bytes with another");
      }
    }
    const size_t place = field.visible ? next_visible++ : next_private++;
    schema.fields[place] = field;
    if (field.visible) schema.fields[place].visible_offset = shown[place].offset;
  }
}

template <class Record>
HALO_DETAIL_ONLY_IN_SETUP Schema schema_of(const std::string& name) {
  std::vector<Field> all, shown;
  add_fields(specimen<Record>(), {}, all);
  if constexpr (HasVisible<Record>) add_fields(typename Record::Visible{}, {}, shown);
  Schema schema{name, sizeof(Record), visible_bytes<Record>, {}};
  list_fields(all, shown, schema);
  schema.make_default = [](void* record) {
    const Record made{};
    __builtin_memcpy(record, __builtin_addressof(made), sizeof made);
  };
  return schema;
}

}  // namespace detail

/// The fields of a kind that its neighbours may read.
template <class Kind>
using Visible = typename detail::VisiblePart<Kind>::type;

}  // namespace halo
