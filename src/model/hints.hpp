// Says in halo's words what a compiler's errors mean, for the mistakes that new authors make most.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace halo {

/// `errors` is what g++ or clang++ printed in the C locale. The result has a line for each mistake that is
/// recognised, with its place in the source, and then those errors, cut short if they are long.
std::string with_hints(std::string_view errors, const std::filesystem::path& source);

}  // namespace halo
