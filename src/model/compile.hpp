// Builds a model's source into a plug-in, with the flags that keep its results the same everywhere.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "model/files.hpp"

namespace halo {

struct BuiltModel {
  std::filesystem::path plugin;
  /// The user's files that it was made from: a source and its own headers, or a plug-in that was given.
  Checksums sources;
  /// Those found through $CPLUS_INCLUDE_PATH. They are apart, since earlier Slurm jobs listed only `sources`.
  Checksums searched_sources;
  std::string warnings;  ///< in the compiler's words
};

/// The command that compiles models. It is the first that exists of $HALO_CXX, the g++ that a package brings,
/// $CXX and c++. A cluster's modules set $CXX for other software, often to a compiler too old for models.
std::string usual_compiler();

/// Whichever of g++ and clang++ the usual compiler is not, if it is installed.
std::optional<std::string> other_compiler();

/// The plug-in, with its plain build (plain_build.hpp), is in the cache: $HALO_CACHE, or else halo/ in the
/// user's cache folder. It is built again only if the source, anything that it includes, or the compiler has
/// changed. Many processes may do this at once. Throws BadInput, with the compiler's words, if the model does
/// not compile, and if it is impure (purity.hpp).
BuiltModel compile_model(const std::filesystem::path& source, const std::string& command);

}  // namespace halo
