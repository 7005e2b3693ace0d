// A plug-in runs with halo's own libstdc++, which may be older than that of the compiler that builds it.
#pragma once

#include <string>

namespace halo {

/// What to put at the end of `command`, which links a plug-in, so that it asks only for what halo's libstdc++
/// has, and takes the rest from the compiler's static one. Empty if the compiler uses halo's own library, or
/// has no static one. See journal/newer-compilers.md.
std::string flags_for_own_cpp_library(const std::string& command);

}  // namespace halo
