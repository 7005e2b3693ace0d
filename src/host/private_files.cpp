#include "host/private_files.hpp"

#include <sys/stat.h>

#include <optional>

namespace halo {
namespace {

std::optional<mode_t> users_umask;

}  // namespace

void create_only_private_files() {
  const mode_t earlier = umask(S_IRWXG | S_IRWXO);
  if (!users_umask) users_umask = earlier;
}

void create_ordinary_files(mode_t withheld) {
  if (users_umask) umask(*users_umask | withheld);
}

void close_to_others(const std::filesystem::path& folder) {
  std::error_code absent;
  std::filesystem::permissions(folder, std::filesystem::perms::others_all,
                               std::filesystem::perm_options::remove, absent);
}

}  // namespace halo
