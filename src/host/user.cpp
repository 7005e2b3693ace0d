#include "host/user.hpp"

#include <pwd.h>
#include <unistd.h>

#include "base/utf8.hpp"

namespace halo {

/// Not from USER or LOGNAME, which services and batch jobs often lack, and `su` leaves as they were.
wire::User this_user() {
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> texts(size_t{1} << 16);
  getpwuid_r(geteuid(), &entry, texts.data(), texts.size(), &found);
  wire::User user;
  user.set_uid(geteuid());
  user.set_name(found != nullptr && *found->pw_name != '\0' ? to_utf8(found->pw_name)
                                                            : name_for_uid(geteuid()));
  return user;
}

void set_owner(RunDefinition& run) {
  const wire::User user = this_user();
  run.set_owner(user.name());
  run.set_owner_uid(user.uid());
}

}  // namespace halo
