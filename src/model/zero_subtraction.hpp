// Refuses a model in which g++ would turn `0.0 - n` into `-double(n)`, which is -0 where it should be 0.
//
// The front end of g++ 12 does so at every level of optimisation. The one flag that stops it,
// -frounding-math, corrupts tables of floats, and so can serve only to find the places. See
// journal/signed-zeros.md.
#pragma once

#include <filesystem>
#include <string>

namespace halo {

/// `gcc` is the command and flags of a g++, and `text` a preprocessed model. Throws BadInput.
void refuse_folded_zero_subtraction(const std::string& gcc, const std::filesystem::path& text);

}  // namespace halo
