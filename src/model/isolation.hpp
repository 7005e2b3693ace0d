// What keeps a model the same wherever and whenever it is loaded: it reads nothing of its machine, and shares
// no variable with a model that was loaded before it.
#pragma once

#include "base/bytes.hpp"

namespace halo {

/// Throws BadInput, which names the calls, if the plug-in can read files, the environment or anything else of
/// the machine or the process, or needs a shared library of its own, unless it defines
/// `halo_outside_calls_change_no_result`.
void refuse_outside_input(ByteView plugin);

/// The loader gives all libraries one instance of each "unique" symbol, which g++ makes of an inline variable
/// that is not hidden. In the result they are ordinary weak symbols.
Bytes without_unique_symbols(ByteView plugin);

}  // namespace halo
