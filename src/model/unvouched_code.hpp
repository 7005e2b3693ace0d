// C++ whose meaning halo's build of a model cannot vouch for, and that its tokens show.
// See journal/bugs/build-takes-what-it-cannot-vouch-for.md.
#pragma once

#include <string_view>

namespace halo {

/// Throws BadInput if the user's part of preprocessed text
/// - has an `asm` that reads a file, which is in no key of the cache and among no stored sources,
/// - has an `asm` that hides its instructions from inspect_build.hpp, as bytes or in a macro, or
/// - uses `errno`, which is its thread's, unless the text declares outside calls or shared writes.
void refuse_unvouched_code(std::string_view text);

}  // namespace halo
