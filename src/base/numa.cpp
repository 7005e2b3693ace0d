#include "base/numa.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <filesystem>
#include <map>

namespace halo {

std::string numa_node_of(int core) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/sys/devices/system/cpu/cpu{}", core), error),
       end;
       entry != end; entry.increment(error)) {
    if (std::string name = entry->path().filename(); name.starts_with("node")) return name;
  }
  return {};
}

std::vector<std::vector<int>> cores_by_numa_node() {
  cpu_set_t allowed{};
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return {};
  std::map<std::string, size_t> places;
  std::vector<std::vector<int>> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (!CPU_ISSET(core, &allowed)) continue;
    const size_t place = places.try_emplace(numa_node_of(core), places.size()).first->second;
    cores.resize(places.size());
    cores[place].push_back(core);
  }
  return cores;
}

void confine_thread(std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

}  // namespace halo
