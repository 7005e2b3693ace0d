// Makes this process one that can only compute and answer.
#pragma once

#include <initializer_list>
#include <string_view>

namespace halo {

/// Gives a descriptor, or minus an error's number. It is called in a signal's handler.
using OpenStandIn = int (*)(std::string_view path);

/// For good, has the kernel deny this process all files, sockets and other processes.
/// It can still use the descriptors that it has, and the `further_calls`. Each attempt to open a
/// file goes to `open`. Returns false if the kernel cannot do that.
bool confine(OpenStandIn open, std::initializer_list<int> further_calls = {});

}  // namespace halo
