// Gives a model's parameters the values that a user wrote.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "agents/model.hpp"

namespace halo {

/// Throws BadInput, naming the key, for a setting that is unknown, malformed or out of range.
void apply_settings(const Settings& settings, std::vector<detail::Parameter>& parameters);

/// The parameter's value, written so that apply_settings reads back the same bits.
std::string value_text(const detail::Parameter& parameter);

/// What the parameter accepts, such as "a whole number from 6 to 4092".
std::string allowed_text(const detail::Parameter& parameter);

/// The name in `known` that `word` is probably a slip for. Empty if none is near.
std::string nearest_name(std::string_view word, const std::vector<std::string>& known);

}  // namespace halo
