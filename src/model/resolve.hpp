// Turns the MODEL of a command line into a plug-in.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace halo {

/// In alphabetical order.
std::vector<std::string> shipped_models();

/// `model` is a shipped model's name, a C++ source, or a built plug-in.
/// Throws BadInput if it is none of these, does not compile, or is impure.
std::filesystem::path resolve_model(const std::string& model);

}  // namespace halo
