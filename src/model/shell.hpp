// Runs commands of the shell, so that none outlives this process.
#pragma once

#include <string>

namespace halo {

/// Gives the status, as from waitpid. All that the command starts is killed when it ends, and when this
/// process does, in whatever way. It is in a process group of its own, so it cannot read from the terminal.
/// With `output`, that gets what it prints. Throws std::system_error.
int run_in_shell(const std::string& command, std::string* output = nullptr);

/// Of a pipe or a socket. An error ends it too.
std::string read_to_end(int descriptor);

}  // namespace halo
