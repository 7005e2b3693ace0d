// For generated models, whose author's names need not be C++ identifiers.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "halo/world.hpp"

namespace halo {

struct NewName {
  std::string_view identifier, name;
};

namespace detail {

/// Replaces each whole word of `text`, as in "part.field" or "message model::Bite".
HALO_DETAIL_ONLY_IN_SETUP inline void rename_words(std::string& text, std::initializer_list<NewName> names) {
  for (size_t start = 0; start < text.size();) {
    size_t length = std::min(text.find_first_of(".: ", start), text.size()) - start;
    for (const NewName& each : names) {
      if (text.compare(start, length, each.identifier) != 0) continue;
      text.replace(start, length, each.name);
      length = each.name.size();
      break;
    }
    start += length + 1;
  }
}

}  // namespace detail

/// Gives kinds, messages, fields and the values of enums the names that results show. Call it at the end of
/// `setup`. As in Python, an enum then holds only its members, and an import may give it no other number.
HALO_DETAIL_ONLY_IN_SETUP inline void rename(World& world, std::initializer_list<NewName> names) {
  for (std::vector<detail::Schema>* schemas : {&world.kinds, &world.messages, &world.event_tables}) {
    for (detail::Schema& schema : *schemas) {
      if (schemas != &world.event_tables) detail::rename_words(schema.name, names);
      for (detail::Field& field : schema.fields) {
        detail::rename_words(field.name, names);
        field.is_closed = !field.value_names.empty() && field.scalar == detail::Scalar::u8;
        for (std::string& value : field.value_names) detail::rename_words(value, names);
      }
    }
  }
}

}  // namespace halo
