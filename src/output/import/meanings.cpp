#include "output/import/meanings.hpp"

#include <fmt/format.h>

#include "base/utf8.hpp"
#include "model/parameters.hpp"

namespace halo {

void refuse_unless_as_is(Incomplete incomplete, const std::string& reason) {
  if (incomplete == Incomplete::take_as_is) return;
  throw BadInput(reason + ". Or give --as-is, to start a run of its own from the files as they are");
}

void require_same_enums(const World& world, const Provenance& origin, const NumberedEnums& numbered,
                        Incomplete incomplete) {
  for (const auto& [place, given] : numbered) {
    const Table kind = tables_of(world, place.first).at(place.second);
    const std::string name = names_in(world, place.first).at(place.second);
    if (!origin.enums.contains(name)) continue;
    for (const auto& [field_name, numbers] : origin.enums.at(name)) {
      const Field* field = kind.find(field_name);
      uint32_t bits = 0;
      for (size_t index = 0; field != nullptr && index < field->count; ++index)
        bits |= enum_bit(field->offset + index * (field->bytes / field->count));
      if (field == nullptr || (bits & given) == 0) continue;
      for (size_t number = 0; number < field->value_names.size(); ++number) {
        const auto exported = numbers.find(field->value_names[number]);
        if (exported == numbers.end() || exported->second == number) continue;
        refuse_unless_as_is(
            incomplete,
            fmt::format("in {}'s field '{}', '{}' is {} in the export and {} in this model. Export "
                        "as CSV with --labels, whose names keep their meaning",
                        name, field_name, exported->first, exported->second, number));
      }
    }
  }
}

void require_settings_given(const Model& model, const Provenance& origin, const Settings& given,
                            Incomplete incomplete) {
  std::string lacking;
  for (const detail::Parameter& parameter : model.parameters) {
    const auto exported = origin.settings.find(parameter.name);
    if (exported == origin.settings.end() || given.contains(parameter.name)) continue;
    const std::string now = value_text(parameter);
    if (now != exported->second && !spell_same_number(now, exported->second))
      lacking += fmt::format(" --set {}={}", parameter.name,
                             exported->second.starts_with("data:") ? "@FILE" : printable(exported->second));
  }
  if (!lacking.empty())
    refuse_unless_as_is(
        incomplete,
        "the exported run had other parameters than the model's defaults. To go on as it did, give" +
            lacking);
}

}  // namespace halo
