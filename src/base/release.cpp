#include "base/release.hpp"

#include <fmt/format.h>

#include <cstdlib>

namespace halo {
namespace {

constexpr uint32_t numbers_per_part = 1000;
constexpr uint32_t first_number_of_its_own = 4001;

}  // namespace

const char* const halo_version = HALO_VERSION;

uint32_t release_number() {
  // No compiler folds strtoul, so a copy of the program with another version in its bytes, as the tests make,
  // has another number too.
  static const uint32_t number = [] {
    uint32_t sum = 0;
    for (const char* part = halo_version;; ++part) {
      char* end = nullptr;
      sum = sum * numbers_per_part + static_cast<uint32_t>(std::strtoul(part, &end, 10));
      if (*end != '.') return sum;
      part = end;
    }
  }();
  return number;
}

std::string release_with_number(uint32_t number) {
  if (number < first_number_of_its_own) return "halo 0.4.0 or earlier";
  return fmt::format("halo {}.{}.{}", number / numbers_per_part / numbers_per_part,
                     number / numbers_per_part % numbers_per_part, number % numbers_per_part);
}

}  // namespace halo
