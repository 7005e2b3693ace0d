// A profile as tables for people, or as JSON.
#pragma once

#include <string>

#include "cluster/profile.pb.h"

namespace halo {

std::string profile_text(const Profile& profile);
std::string profile_json(const Profile& profile);

}  // namespace halo
