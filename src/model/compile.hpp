// Builds a model's source into a plug-in, with the flags that keep its results the same everywhere.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model/cache.hpp"
#include "model/description.pb.h"
#include "model/files.hpp"

namespace halo {

struct SourceFile {
  std::filesystem::path path;
  std::string command;  ///< a compiler, with the user's options
};

struct BuiltModel {
  std::filesystem::path plugin;
  stored::Source source;
  std::string warnings;  ///< in the compiler's words
};

/// Whether $HALO_CXX is set.
bool is_compiler_chosen();

/// The command that compiles models: $HALO_CXX, or else the g++ that a package brings, or else the machine's.
/// $CXX does not count: a site's modules set it for other software, and compilers may give a model other
/// bits.
std::string usual_compiler();

/// Whichever of g++ and clang++ the usual compiler is not, if it is installed.
std::optional<std::string> other_compiler();

/// The plug-in, with its plain build (plain_build.hpp), is in the cache. It is built again only if the
/// source, anything that it includes, the compiler or halo's own part in the build has changed. Many
/// processes may do this at once. Throws BadInput, with the compiler's words, if the model does not compile,
/// and if it is impure (purity.hpp).
BuiltModel compile_model(const std::vector<SourceFile>& files);

}  // namespace halo
