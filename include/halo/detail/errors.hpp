// The exceptions for a rule that asks for what is not there. They are out of line, to keep rules small.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <stdexcept>

namespace halo::detail {

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_out_of_range(const char* what) {
  throw std::out_of_range(what);
}

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_no_such_neighbour(size_t index, size_t size) {
  char text[128];
  std::snprintf(text, sizeof text, "it read neighbour %zu of a list of %zu; test size() or empty() first",
                index, size);
  throw std::out_of_range(text);
}

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_bad_range(double range, double radius) {
  char text[192];
  std::snprintf(
      text, sizeof text, "it asked for a range of %.12g, which must be from 0 to world.radius = %.12g%s",
      range, radius, range > radius && range < radius * (1 + 1e-8) ? "; make the radius inclusive too" : "");
  throw std::out_of_range(text);
}

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_bad_sum(uint32_t index, double quantum) {
  char text[256];
  std::snprintf(text, sizeof text,
                "it read pair sum %u, in which a term was beyond +-%g, was NaN or threw; raise largest_term, "
                "or look for a division by a distance of 0",
                index, quantum * 0x1p30);
  throw std::out_of_range(text);
}

}  // namespace halo::detail
