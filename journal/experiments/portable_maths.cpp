// Prints a hash of ten million results of exp and of sin, from the C library and from halo.
//   g++ -std=c++20 -O2 -ffp-contract=off -Iinclude journal/experiments/portable_maths.cpp -lsleef -o maths
//   ./maths; GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2 ./maths
#include <bit>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <halo/math.hpp>

void trial(const char* name, double (*function)(double)) {
  constexpr int calls = 10'000'000;
  uint64_t hash = 0;
  const std::clock_t began = std::clock();
  for (int call = 0; call < calls; ++call) {
    hash = hash * 31 + std::bit_cast<uint64_t>(function(call * 2e-6 - 10));
  }
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  std::printf("%-10s %016lx %5.1f ns\n", name, hash, 1e9 * seconds / calls);
}

int main() {
  trial("std::exp", [](double x) { return std::exp(x); });
  trial("halo::exp", [](double x) { return halo::exp(x); });
  trial("std::sin", [](double x) { return std::sin(x); });
  trial("halo::sin", [](double x) { return halo::sin(x); });
}
