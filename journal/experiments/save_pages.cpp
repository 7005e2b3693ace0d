// What a second copy of 512 MiB costs, by where its pages come from. With any argument, it rests before each.
// g++ -O2 -std=c++20 save_pages.cpp
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <ctime>
#include <string_view>
#include <vector>

int main(int argc, char**) {
  constexpr size_t total = size_t{512} << 20, part = size_t{2} << 20;
  const std::vector<char> state(total, 1);
  std::vector<char> pool(total, 2);
  for (int round = 0; round < 4; ++round) {
    for (const std::string_view way : {"fresh", "populated", "huge", "reused"}) {
      sleep(argc - 1 ? 5 : 0);
      std::vector<void*> mapped;
      const std::clock_t began = std::clock();
      for (size_t at = 0; at < total; at += part) {
        char* to = &pool[at];
        if (way != "reused") {
          mapped.push_back(
              mmap(nullptr, 2 * part, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
          to = reinterpret_cast<char*>((reinterpret_cast<size_t>(mapped.back()) + part - 1) / part * part);
        }
        if (way == "populated") madvise(to, part, MADV_POPULATE_WRITE);
        if (way == "huge") madvise(to, part, MADV_HUGEPAGE);
        std::memcpy(to, &state[at], part);
      }
      const std::clock_t copied = std::clock();
      for (void* memory : mapped) munmap(memory, 2 * part);
      const double ns = 1e9 / CLOCKS_PER_SEC / total;
      std::printf("%s %.2f + %.2f  ", way.data(), ns * (copied - began), ns * (std::clock() - copied));
    }
    std::puts("ns a byte, to copy and to free");
  }
}
