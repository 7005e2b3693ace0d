// Checks what a model declared in `setup`, so that the engine can rely on it.
#pragma once

#include <halo/parameters.hpp>
#include <halo/world.hpp>
#include <vector>

namespace halo {

/// Throws BadInput, naming the member of World to change.
void validate_world(const World& world);

/// Throws BadInput if two have one name.
void validate_parameters(const std::vector<detail::Parameter>& parameters);

}  // namespace halo
