// Lets a handler run even when the signal came because a thread's stack is full.
#pragma once

namespace halo {

/// Gives the calling thread a second stack for handlers that ask for one. Cheap after the first call.
void ensure_signal_stack();

}  // namespace halo
