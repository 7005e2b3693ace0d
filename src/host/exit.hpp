// The program's end. Threads may outlive main, as TBB's do, so no shared library is taken apart.
#pragma once

namespace halo {

/// Writes out what C's streams hold, and runs no destructor.
[[noreturn]] void exit_at_once(int code);

/// `exit` will run only those functions and destructors that are registered after this call.
void skip_earlier_destructors();

}  // namespace halo
