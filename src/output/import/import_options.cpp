#include "output/import/import_options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>

#include "base/checksum.hpp"
#include "base/utf8.hpp"
#include "model/parameters.hpp"
#include "output/tables/scalars.hpp"

namespace halo {

std::vector<ImportOptions::FileColumn> ImportOptions::apply_to(const CsvReader& file) const {
  const std::vector<std::string>& names = file.names();
  const auto place_of = [&](const std::string& name) {
    const std::optional<size_t> place = place_among(names, name);
    if (!place) {
      file.fail(fmt::format("an option needs one column '{}', but the file has: {}", name,
                            printable(fmt::to_string(fmt::join(names, ", ")), 1000)));
    }
    return *place;
  };
  std::vector<FileColumn> columns(names.size());
  for (size_t place = 0; place < names.size(); ++place)
    columns[place] = {.name = names[place], .may_be_unknown = ignores_unknown};
  for (const std::string& pattern : ignored) {
    bool has_matched = false;
    for (size_t place = 0; place < names.size(); ++place) {
      if (names[place] != pattern && fnmatch(pattern.c_str(), names[place].c_str(), 0) != 0) continue;
      columns[place].name.reset();
      has_matched = true;
    }
    if (!has_matched) columns[place_of(pattern)].name.reset();
  }
  for (const auto& [name, new_name] : new_names) columns[place_of(name)] = {new_name};
  std::map<size_t, std::string> spellings;
  for (const auto& [start, values] : new_values) {
    for (const auto& [rest, new_value] : values) {
      const std::string both = fmt::format("{}:{}", start, rest);
      size_t colon = both.rfind(':');
      while (colon > start.size() && !place_among(names, both.substr(0, colon)))
        colon = both.rfind(':', colon - 1);
      const std::string name = both.substr(0, colon);
      const size_t place = place_of(name);
      if (spellings.emplace(place, name).first->second != name)
        file.fail(fmt::format("--recode spells the column '{}' in two ways", name));
      std::string old_value = both.substr(colon + 1);
      if (dialect.decimal_comma) old_value = with_decimal_point(old_value).value_or(old_value);
      columns[place].new_values.emplace(old_value, new_value);
    }
  }
  return columns;
}

const std::string& ImportOptions::FileColumn::recoded(const std::string& cell) const {
  if (const auto exact = new_values.find(cell); exact != new_values.end()) return exact->second;
  const std::string* found = &cell;
  for (const auto& [old_value, new_value] : new_values) {
    if (!spell_same_number(old_value, cell)) continue;
    if (found != &cell && *found != new_value)
      throw BadInput(fmt::format("--recode makes {} both '{}' and '{}'", cell, *found, new_value));
    found = &new_value;
  }
  return *found;
}

bool ImportOptions::concern_csv() const {
  return *this != ImportOptions{.dialect = dialect, .origin = origin};
}

std::string ImportOptions::hash() const {
  if (*this == ImportOptions()) return "";
  const std::string all = fmt::format("{} {} {} {} {} {} {} {} {} {} {}", dialect.separator,
                                      dialect.decimal_comma, dialect.skipped_lines, dialect.names, new_names,
                                      new_values, ignored, ignores_unknown, origin.x, origin.y, origin.z);
  return fmt::format("{:016x}", checksum(view_of(all)));
}

}  // namespace halo
