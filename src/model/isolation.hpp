// What keeps a model the same wherever and whenever it is loaded: it reads nothing of its machine, and shares
// no variable with a model that was loaded before it.
#pragma once

#include <string_view>

#include "base/bytes.hpp"

namespace halo {

/// Throws BadInput, which names the calls, if the plug-in can read files, the environment or anything else of
/// the machine or the process, or needs a shared library of its own, unless it defines
/// `halo_outside_calls_change_no_result`.
void refuse_outside_input(ByteView plugin);

/// Whether it defines that.
bool declares_outside_calls(ByteView plugin);

/// The C++ library's headers wait for other threads through `syscall`, by which a plug-in could also read
/// anything. If a preprocessed model uses it for nothing else, returns a definition to append, by which it is
/// accepted.
std::string_view mark_for_waiting(std::string_view text);

/// The loader gives all libraries one instance of each "unique" symbol, which g++ makes of an inline variable
/// that is not hidden. In the result they are ordinary weak symbols.
Bytes without_unique_symbols(ByteView plugin);

}  // namespace halo
