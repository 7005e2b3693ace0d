// g++ and clang++ evaluate operands and arguments in different orders, which shows if two of them draw.
// See journal/bugs/two-draws-differ-by-compiler.md.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// A warning, in a compiler's form, for each line of a preprocessed model that has two such draws. It does
/// not see a draw inside another function.
std::string warnings_of_unordered_draws(std::string_view text);

}  // namespace halo
