// Some ways of initialising a variable make a result depend on which agents a process has stepped before, and
// no compiler flag ends them. So halo adds to the preprocessed text of the user's own files.
// See journal/initialisation.md.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "model/own_code.hpp"

namespace halo {

/// Text to insert, by its offset.
using Insertions = std::map<size_t, std::string>;

/// `text` as a system header's, to stand beside a token whose line keeps its number.
std::string without_warnings(const OwnCode& code, size_t beside, std::string_view text);

/// Makes each constructor value-initialise the members and bases that it would leave unset:
/// `Sum() : count(0) {}` becomes `Sum() : count(0), total() {}`.
void zero_unset_members(const OwnCode& code, Insertions& insertions);

/// Makes a function's `static`, or a std::call_once, fail the run if it is first reached after `setup` and
/// uses anything of its caller's but the seed and what is read-only by then (model_memory.hpp).
void check_static_initialisers(const OwnCode& code, Insertions& insertions);

/// A compiler zeroes a local variable where it is declared. If a `case` skips that, and the variable may then
/// be read, this moves the declaration before the `switch`. Throws BadInput if it cannot, as for a `goto`.
void zero_skipped_locals(const OwnCode& code, Insertions& insertions);

/// Preprocessed C++ after all three. Lines keep their numbers. Text that needs no addition is unchanged.
std::string with_sound_initialisation(std::string_view text);

}  // namespace halo
