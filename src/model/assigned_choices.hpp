// C++ evaluates the right side of an assignment first. g++ makes two assignments of `(grow(x) ? a : b) = x`,
// one in each arm, and so reads `x` after the condition, which may have changed it. It keeps the order if the
// left side is a call. See journal/bugs/assignment-to-a-choice.md.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// Preprocessed text in whose user's part each such left side is passed through `halo_chosen`, of
/// halo/detail/read_code.hpp. A choice between bit-fields then no longer compiles, so it is left as it is
/// unless its condition shows effects.
std::string with_ordered_choices(std::string_view text);

}  // namespace halo
