// A static that is initialised from its caller makes a result depend on which agent a process steps first,
// and no compiler flag finds one. So halo adds a check to the preprocessed text of the user's own files. See
// journal/initialisation.md.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// Makes a function's `static`, or a std::call_once, fail the run if it is first reached after `setup` and
/// uses anything of its caller's but the seed and what is read-only by then (model_memory.hpp).
/// Lines keep their numbers. Text that needs no addition is unchanged.
std::string with_sound_initialisation(std::string_view text);

}  // namespace halo
