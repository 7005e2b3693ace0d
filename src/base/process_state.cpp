#include "base/process_state.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <tuple>

namespace halo {

bool is_asleep(const std::filesystem::path& folder) {
  std::string line;
  std::getline(std::ifstream(folder / "stat"), line);
  const size_t end_of_name = line.rfind(')');
  return end_of_name != std::string::npos && line.substr(end_of_name).starts_with(") S");
}

bool are_all_asleep(const std::filesystem::path& process, std::string_view name) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(process / "task", error), end; thread != end;
       thread.increment(error)) {
    std::string own_name;
    if (!name.empty()) std::getline(std::ifstream(thread->path() / "comm"), own_name);
    if (own_name == name && !is_asleep(thread->path())) return false;
  }
  return !error;
}

void be_first_to_die_for_memory() {
  const int file = open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC);
  if (file < 0) return;
  constexpr std::string_view highest = "1000";
  std::ignore = write(file, highest.data(), highest.size());
  close(file);
}

}  // namespace halo
