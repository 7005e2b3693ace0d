// A rule that looks at a number's size or bytes can tell one lane from 16, and no type can forbid that.
#pragma once

#include <string_view>

namespace halo {

/// If a preprocessed model may do so, returns a definition to append, by which it is stepped singly.
std::string_view mark_for_single_steps(std::string_view text);

/// The symbol that this defines.
inline constexpr const char* single_steps_mark = "halo_steps_singly";

}  // namespace halo
