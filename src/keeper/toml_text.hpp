// Reads TOML that may be hostile.
#pragma once

#include <toml++/toml.h>

#include <string_view>

namespace halo {

/// As toml::parse, but it also throws toml::parse_error for a key of very many parts, on which that one would
/// overflow the stack.
toml::table parse_toml(std::string_view text);

}  // namespace halo
