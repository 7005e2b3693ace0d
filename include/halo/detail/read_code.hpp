// halo adds this to each C++ file whose statics it has checked, and then points that object's calls for a
// static or a call_once at the two functions here. So a run can tell those from the statics of code that halo
// has not read. In any other program they do what they replace. See src/model/read_code.hpp.
// A library may be in C++98.
#pragma once

#pragma GCC system_header

extern "C" {
__attribute__((weak, visibility("default"))) int halo_begin_read_static(void* guard);
__attribute__((weak, visibility("default"))) int halo_call_read_once(void* flag, void (*work)());
int halo_begin_any_static(void* guard) __asm__("__cxa_guard_acquire");
int halo_call_any_once(void* flag, void (*work)()) __asm__("pthread_once");
}

__attribute__((used, section(".text.halo_detours"))) static int halo_detour_of_static(void* guard) {
  return halo_begin_read_static ? halo_begin_read_static(guard) : halo_begin_any_static(guard);
}

__attribute__((used, section(".text.halo_detours"))) static int halo_detour_of_once(void* flag,
                                                                                    void (*work)()) {
  return halo_call_read_once ? halo_call_read_once(flag, work) : halo_call_any_once(flag, work);
}

// For g++, halo puts this round a `?:` that is assigned to. See src/model/assigned_choices.hpp.
#if __cplusplus >= 201103L
template <class Chosen>
constexpr Chosen&& halo_chosen(Chosen&& chosen) noexcept {
  return static_cast<Chosen&&>(chosen);
}
#else
template <class Chosen>
Chosen& halo_chosen(Chosen& chosen) {
  return chosen;
}
template <class Chosen>
Chosen halo_chosen(const Chosen& chosen) {
  return chosen;
}
#endif
