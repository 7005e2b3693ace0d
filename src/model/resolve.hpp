// Turns the MODEL of a command line into a plug-in.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/compile.hpp"

namespace halo {

/// In alphabetical order.
std::vector<std::string> shipped_models();

/// `model` is a shipped model's name, a source in C++ or Python, or a built plug-in.
/// Throws BadInput if it is none of these, does not compile, or is impure.
BuiltModel resolve_model(const std::string& model, const std::string& compiler = usual_compiler());

/// The same for the .cpp files of one model.
BuiltModel resolve_sources(const std::vector<SourceFile>& files);

/// Whether resolve_model would compile it.
bool is_source(const std::filesystem::path& model);

}  // namespace halo
