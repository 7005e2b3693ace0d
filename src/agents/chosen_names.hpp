// Choosing kinds and fields by name, as exports and frames do. To name none is to choose all.
#pragma once

#include <set>

#include "agents/model.hpp"

namespace halo {

bool is_chosen(const std::vector<std::string>& chosen, const std::string& name);
/// The field "a.b.c" is also chosen with the parts "a.b" and "a". Adds all three names to `known`.
bool is_chosen(const std::vector<std::string>& chosen, const detail::Field& field,
               std::set<std::string>& known);
/// Throws BadInput for one that is not known. `what` is "kind" or the like.
void check_chosen(const std::vector<std::string>& chosen, const std::set<std::string>& known,
                  const char* what);

}  // namespace halo
