// Runs a compiler through the shell.
#pragma once

#include <filesystem>
#include <string>

namespace halo {

/// The path as one word of a command.
std::string for_shell(const std::filesystem::path& path);

/// Returns what the compiler printed. As in make, `compiler` may be several words. Throws BadInput if it
/// fails. With a `source`, halo's hints about it come before the compiler's errors.
std::string run_compiler(const std::string& compiler, const std::string& arguments,
                         const std::filesystem::path& source = {});

/// The same, but in `folder`, since the linker looks for some libraries in the working folder first. Paths in
/// `arguments` must be absolute.
std::string run_linker(const std::string& compiler, const std::string& arguments,
                       const std::filesystem::path& folder);

bool is_clang(const std::string& compiler);

}  // namespace halo
