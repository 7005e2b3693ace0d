// Runs many commands for halosim, each in a fork of one process, which spares each the loading of the
// program.
//
// A request on standard input is the words of a command and an empty one, each ended by a zero byte. The
// answer on standard output is a line "CODE OUTPUT_BYTES ERROR_BYTES", and then those bytes. A negative code
// is a signal's number. See journal/many-small-runs.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace halo::cli {

inline constexpr std::string_view command_server_option = "--commands-from-input";

/// Returns only in a fork, with the words of its command. The server exits when its input is closed, and a
/// command that is running is then killed. Call it before any thread is started.
std::vector<std::string> serve_commands();

}  // namespace halo::cli
