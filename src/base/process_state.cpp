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

void be_first_to_die_for_memory() {
  const int file = open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC);
  if (file < 0) return;
  constexpr std::string_view highest = "1000";
  std::ignore = write(file, highest.data(), highest.size());
  close(file);
}

}  // namespace halo
