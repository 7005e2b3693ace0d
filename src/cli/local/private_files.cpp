#include "cli/local/private_files.hpp"

#include <sys/stat.h>

namespace halo::cli {

void create_only_private_files() { umask(S_IRWXG | S_IRWXO); }

void close_to_others(const std::filesystem::path& folder) {
  std::error_code absent;
  std::filesystem::permissions(folder, std::filesystem::perms::others_all,
                               std::filesystem::perm_options::remove, absent);
}

}  // namespace halo::cli
