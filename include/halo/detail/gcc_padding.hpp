// With -ftrivial-auto-var-init, g++ clears the padding of a temporary such as Cell{axes, true, 2} by calling
// this built-in. In g++ 12 that miscounts an array of structs of over 64 bytes, and zeroes bytes of the data.
// A definition replaces the built-in, and no result may depend on padding. See journal/cleared-padding.md.
#pragma once

// Later versions are left alone, since their std::atomic relies on the built-in.
#if !defined(__clang__) && __GNUC__ == 12
extern "C" [[gnu::always_inline]] inline void __builtin_clear_padding(...) noexcept {}
#endif
