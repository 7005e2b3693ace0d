// Loads a plug-in that nobody has vouched for, in a process that can then only compute and answer.
#pragma once

#include "base/bytes.hpp"

namespace halo::migrate {

/// Returns what dlopen gives. Before any of the plug-in's code runs, and for good, the kernel denies this
/// process all files, sockets and other processes. It can still write to its standard output and errors, and
/// start threads. The shared libraries that the plug-in needs are loaded from copies, and confined with it.
/// Throws BadInput, also if the kernel cannot do that.
void* load_confined(ByteView plugin);

/// Whether the plug-in has since been denied a file or a variable, so that it may have computed something
/// else than usual.
bool has_missed_input();

}  // namespace halo::migrate
