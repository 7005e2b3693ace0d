// Two ways of initialising a variable make a result depend on which agents a process has stepped before, and
// no compiler flag ends either. So halo adds to the preprocessed text of the user's own files.
// See journal/initialisation.md.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "model/own_code.hpp"

namespace halo {

/// Text to insert, by its offset.
using Insertions = std::map<size_t, std::string>;

/// Makes each constructor value-initialise the members and bases that it would leave unset:
/// `Sum() : count(0) {}` becomes `Sum() : count(0), total() {}`.
void zero_unset_members(const OwnCode& code, Insertions& insertions);

/// Makes a function's `static`, or a std::call_once, fail the run if it is first reached after `setup` and
/// uses anything of its caller's but the seed and what is read-only by then (model_memory.hpp).
void check_static_initialisers(const OwnCode& code, Insertions& insertions);

/// Preprocessed C++ with both. Lines keep their numbers. Text that needs neither is unchanged.
std::string with_sound_initialisation(std::string_view text);

}  // namespace halo
