// The pragmas and attributes by which a source overrides the compiler's flags: they may loosen arithmetic, or
// make promises about loops.
#pragma once

#include <string>
#include <string_view>

namespace halo {

/// Preprocessed text without them. Lines keep their numbers. `keeps_threads` leaves OpenMP's parallel
/// regions.
std::string without_optimiser_settings(std::string_view text, bool keeps_threads = false);

/// Keeps the compiling and matching of a std::regex from being inlined into a rule, as all else that it calls
/// is. That would take g++ minutes.
std::string with_regex_out_of_line(std::string text);

/// Throws BadInput if one of them, in preprocessed text, is known to change the results of arithmetic.
void refuse_loose_arithmetic(std::string_view text);

/// The same for the LLVM text that clang++ emits, in which all its flags and pragmas have had their effect.
void refuse_loose_instructions(std::string_view code);

}  // namespace halo
