// A model's text is compiled once, wherever its files lie. The compiler writes a stand-in for the source's
// folder in its line tables, the cache keeps that assembly, and each copy of the model puts its own folder
// in. See journal/cheaper-model-builds.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace halo {

/// What the compiler has made of one file, which has passed all checks.
struct Assembly {
  std::string fast, plain, warnings;
};

class SharedAssembly {
 public:
  /// `identity` is all that decides the assembly, among it the preprocessed texts of `source`.
  SharedAssembly(const std::filesystem::path& source, std::string_view identity);

  /// For the compiler's command, with a space before it. Empty if this model cannot be shared.
  std::string flag() const;

  /// For this source's folder.
  std::optional<Assembly> find() const;

  /// Stores what was compiled with that flag, by way of the file `scratch`. Returns it as find() would.
  Assembly keep(Assembly compiled, const std::filesystem::path& scratch) const;

 private:
  Assembly in_own_folder(Assembly shared) const;

  std::string folder_;
  std::filesystem::path entry_;  ///< empty if this model cannot be shared
};

}  // namespace halo
