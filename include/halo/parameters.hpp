// The settings of a model that `--set KEY=VALUE` and `--config FILE.toml` may change.
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <limits>
#include <memory>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "halo/fields.hpp"
#include "halo/image.hpp"

namespace halo {

/// Both ends are allowed.
struct Range {
  double lowest = -std::numeric_limits<double>::max();
  double highest = std::numeric_limits<double>::max();
};

namespace detail {

/// A single value travels as a double: a flag as 0 or 1, and a choice as its place in `choices`.
struct Parameter {
  enum class Type : uint8_t { real, integer, flag, choice, table, image };
  std::string name;
  std::string help;
  Type type = Type::real;
  Range range;
  std::vector<std::string> choices;
  double value = 0;
  std::function<void(double)> assign;
  double (*as_read)(double) = nullptr;  ///< for a float: one value for all that give the same member

  /// Of a table. Each row is made by assigning all of them, and then calling `add_row`.
  std::vector<Parameter> columns;
  std::function<void()> clear_rows, add_row;
  Image* image = nullptr;
  std::string dataset;  ///< the name of a table's or an image's contents; empty for the default
};

}  // namespace detail

/// Binds names to members of the model. What a member holds when it is added is its default.
class Parameters {
 public:
  template <class Number>
  requires std::is_arithmetic_v<Number> HALO_DETAIL_ONLY_IN_SETUP void add(std::string name, Number& member,
                                                                           Range range, std::string help) {
    using Limits = std::numeric_limits<Number>;
    const auto most = std::is_integral_v<Number> && sizeof(Number) == 8 ? 0x1p53 : double(Limits::max());
    const double least = Limits::is_signed ? -most : 0;
    range = {range.lowest < least ? least : range.lowest, range.highest > most ? most : range.highest};
    bind(std::move(name), member, std::is_integral_v<Number> ? Type::integer : Type::real, range,
         std::move(help));
    if constexpr (std::is_same_v<Number, float>)
      list.back().as_read = [](double value) { return as_written(static_cast<float>(value)); };
  }

  HALO_DETAIL_ONLY_IN_SETUP void add(std::string name, bool& member, std::string help) {
    bind(std::move(name), member, Type::flag, {0, 1}, std::move(help));
  }

  /// `choices` names the enum's values 0, 1, 2 and so on.
  template <class Enum>
  requires std::is_enum_v<Enum> HALO_DETAIL_ONLY_IN_SETUP void add(std::string name, Enum& member,
                                                                   std::initializer_list<const char*> choices,
                                                                   std::string help) {
    bind(std::move(name), member, Type::choice, {0, static_cast<double>(choices.size() - 1)},
         std::move(help));
    list.back().choices.assign(choices.begin(), choices.end());
  }

  /// One column of a table: its name, the member of `Row` that it fills, and a number's range or an enum's
  /// choices.
  template <class Row>
  struct Column {
    template <class T>
    Column(const char* name, T Row::*member, Range range = {})
        : add_to([=](Parameters& columns, Row& row) {
            if constexpr (std::is_same_v<T, bool>) {
              columns.add(name, row.*member, "");
            } else {
              columns.add(name, row.*member, range, "");
            }
          }) {}
    template <class Enum>
    requires std::is_enum_v<Enum> Column(const char* name, Enum Row::*member,
                                         std::initializer_list<const char*> choices)
        : add_to([=](Parameters& columns, Row& row) { columns.add(name, row.*member, choices, ""); }) {}

    /// Only within the statement that made the column, since `choices` ends with that.
    std::function<void(Parameters&, Row&)> add_to;
  };

  /// A table, which `--set NAME=@FILE.csv` gives.
  template <class Row>
  void add(std::string name, std::vector<Row>& rows,
           std::initializer_list<Column<std::type_identity_t<Row>>> columns, std::string help) {
    const auto row = std::make_shared<Row>();
    Parameters bound;
    for (const Column<Row>& column : columns) column.add_to(bound, *row);
    detail::Parameter& table = declare(std::move(name), Type::table, std::move(help));
    table.columns = std::move(bound.list);
    table.clear_rows = [&rows] { rows.clear(); };
    table.add_row = [&rows, row] { rows.push_back(*row); };
  }

  /// An image, which `--set NAME=@FILE.npy` gives.
  void add(std::string name, Image& image, std::string help) {
    declare(std::move(name), Type::image, std::move(help)).image = &image;
  }

  std::vector<detail::Parameter> list;

 private:
  using Type = detail::Parameter::Type;

  static double as_written(auto number) { return static_cast<double>(number); }
  /// 0.4F becomes 0.4, and not 0.4000000059604645.
  static double as_written(float number) {
    std::array<char, 32> text{};
    double value = number;
    std::from_chars(text.data(), std::to_chars(text.data(), text.data() + text.size(), number).ptr, value);
    return value;
  }

  detail::Parameter& declare(std::string name, Type type, std::string help) {
    detail::Parameter& added = list.emplace_back();
    added.name = std::move(name);
    added.help = std::move(help);
    added.type = type;
    return added;
  }

  template <class T>
  void bind(std::string name, T& member, Type type, Range range, std::string help) {
    using Number = std::conditional_t<std::is_enum_v<T>, int64_t, T>;
    detail::Parameter& added = declare(std::move(name), type, std::move(help));
    added.range = range;
    added.value = as_written(static_cast<Number>(member));
    added.assign = [&member](double value) { member = static_cast<T>(static_cast<Number>(value)); };
  }
};

}  // namespace halo
