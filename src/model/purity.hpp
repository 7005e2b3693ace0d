// Refuses a model that uses what cannot give the same bits twice: libm, outside randomness, or the clock.
#pragma once

#include <span>
#include <string_view>

#include "base/bytes.hpp"

namespace halo {

/// The functions of libm whose result depends on the processor or the compiler, by their names for double.
std::span<const std::string_view> refused_maths();

/// Reads the symbols of an ELF object or plug-in. Throws BadInput that names each offence and its
/// replacement. It cannot see a call that the compiler has folded or inlined, so an object built
/// without optimisation tells more than a finished plug-in.
void refuse_impure(ByteView object);

}  // namespace halo
