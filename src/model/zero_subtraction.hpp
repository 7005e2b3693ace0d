// Keeps g++ from turning `0.0 - n` into `-double(n)`, which is -0 where it should be 0.
//
// The front end of g++ 12 does so at every level of optimisation, if it sees that the zero is a constant. The
// one flag that stops it, -frounding-math, corrupts tables of floats, and so can serve only to find the
// places. There the zero is passed through a function. See journal/signed-zeros.md.
#pragma once

#include <filesystem>
#include <string>

#include "model/precompiled_headers.hpp"

namespace halo {

/// `gcc` is the command and flags of a g++, and `text` a preprocessed model. Rewrites that file if it needs
/// it, and says whether it did. Lines keep their numbers. Throws BadInput if a subtraction cannot be kept.
bool keep_zero_subtractions(const std::string& gcc, const std::filesystem::path& text,
                            const PrecompiledHeaders& headers);

}  // namespace halo
