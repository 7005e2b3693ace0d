// What a cache line costs on this machine, in small pages and in huge ones. See ../memory.md.
//
//   g++ -O2 -std=c++20 memory_costs.cpp && ./a.out
#include <emmintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

namespace {

constexpr size_t bytes = size_t{512} << 20;
constexpr size_t page = 4096, line = 64;

double nanoseconds_each(size_t count, const auto& work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - began;
  return took.count() / static_cast<double>(count);
}

void measure(bool huge) {
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (huge) madvise(start, bytes, MADV_HUGEPAGE);
  std::memset(start, 1, bytes);
  const auto read = [start](size_t at) { return static_cast<const volatile char*>(start)[at]; };
  std::vector<size_t> pages;
  for (size_t at = 0; at < bytes; at += page) pages.push_back(at);
  std::ranges::shuffle(pages, std::mt19937(1));

  const double streamed = nanoseconds_each(bytes / line, [&] {
    for (size_t at = 0; at < bytes; at += line) read(at);
  });
  const double by_page = nanoseconds_each(bytes / line, [&] {
    for (const size_t first : pages) {
      for (size_t at = 0; at < page; at += line) read(first + at);
      _mm_lfence();
    }
  });
  const double alone = nanoseconds_each(pages.size(), [&] {
    for (size_t turn = 0; turn < pages.size(); ++turn) {
      read(pages[turn] + turn * line % page);
      _mm_lfence();
    }
  });
  std::printf("%s pages: %.1f ns streamed, %.1f by page, %.0f alone\n", huge ? "huge" : "small", streamed,
              by_page, alone);
  munmap(start, bytes);
}

}  // namespace

int main() {
  for (const bool huge : {false, true, false, true}) measure(huge);
}
