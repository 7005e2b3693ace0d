#include "agents/chosen_names.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"

namespace halo {

bool is_chosen(const std::vector<std::string>& chosen, const std::string& name) {
  return chosen.empty() || std::ranges::count(chosen, name) != 0;
}

bool is_chosen(const std::vector<std::string>& chosen, const detail::Field& field,
               std::set<std::string>& known) {
  bool is_any_chosen = false;
  for (size_t end = 0; end != std::string::npos;) {
    end = field.name.find('.', end + 1);
    is_any_chosen |= is_chosen(chosen, *known.insert(field.name.substr(0, end)).first);
  }
  return is_any_chosen;
}

void check_chosen(const std::vector<std::string>& chosen, const std::set<std::string>& known,
                  const char* what) {
  for (const std::string& name : chosen) {
    if (!known.contains(name))
      throw BadInput(fmt::format("there is no {} '{}'; choose from {}", what, name, fmt::join(known, ", ")));
  }
}

}  // namespace halo
