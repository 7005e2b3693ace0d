// HALO_INDEPENDENT promises the compiler that no turn of the next loop touches memory that another turn
// writes. A local array in the loop's body counts as such memory, so the loop must not call a model's code.
#pragma once

#if defined(__clang__)
#pragma clang diagnostic ignored "-Wpass-failed"
#define HALO_INDEPENDENT _Pragma("clang loop vectorize(assume_safety)")
#else
#define HALO_INDEPENDENT _Pragma("GCC ivdep")
#endif
