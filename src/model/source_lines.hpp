// From a stack of calls to lines of a model's source, by the debug information in its plug-in.
#pragma once

#include <map>
#include <string>

#include "base/call_stack.hpp"

namespace halo {

/// Such as "/a/push.hpp:7, called from /a/colony.cpp:31". It leaves out halo's headers and the system's.
/// Empty if the stack has no call in a plug-in that has debug information.
std::string source_lines_of(const CallStack& stack);

/// Names each address of an instruction in this process: by the innermost line of the model, or else by the
/// header of halo's or the library that it is in. One in the engine, or in a plug-in without lines, gets no
/// name.
void name_places(std::map<uintptr_t, std::string>& places);

}  // namespace halo
