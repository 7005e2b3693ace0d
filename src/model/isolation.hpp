// What keeps a model the same wherever and whenever it is loaded: it reads nothing of its machine, and shares
// no variable with a model that was loaded before it.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"

namespace halo {

/// The symbol itself, if it is no C++ name.
std::string demangled(const char* symbol);

/// Throws BadInput, which names the calls, if the plug-in can read files, the environment or anything else of
/// the machine or the process, or needs a shared library of its own, unless it defines
/// `halo_outside_calls_change_no_result`.
void refuse_outside_input(ByteView plugin);

/// Whether it defines that.
bool declares_outside_calls(ByteView plugin);
/// Whether preprocessed text names it.
bool mentions_outside_calls(std::string_view text);

/// The C++ library's headers wait for other threads through `syscall`, by which a plug-in could also read
/// anything. If a preprocessed model uses it for nothing else, returns a definition to append, by which it is
/// accepted.
std::string_view mark_for_waiting(std::string_view text);

/// Whether it defines `halo_shared_writes_change_no_result`, so that its memory is to stay writable.
bool declares_shared_writes(ByteView plugin);
/// The same for one file's preprocessed text.
bool mentions_shared_writes(std::string_view text);

/// Throws BadInput, which names them, if it has thread_local variables and does not declare that.
void refuse_thread_locals(ByteView plugin);

/// The names of the source files that its table of symbols has, and of the shared libraries of its own.
std::set<std::string> linked_files_of(ByteView plugin);

struct PluginVariable {
  std::string symbol;
  uint64_t address = 0, bytes = 0;
};
/// The globals and statics that are not constant, as far as its table of symbols names them.
std::vector<PluginVariable> variables_of(ByteView plugin);

/// The plug-in as this process is to load it. It uses its own functions, though another library may have the
/// same templates, and its own "unique" symbols, which g++ makes of an inline variable that is not hidden.
/// Each import for which `replacement_for` gives an address is bound to that.
Bytes isolated(ByteView plugin, const void* (*replacement_for)(std::string_view symbol));

}  // namespace halo
