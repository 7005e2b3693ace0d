// Whose a run is. This guards colleagues from each other's slips: whoever has the keys can claim any name.
#pragma once

#include <optional>
#include <string>

#include "cluster/metadata.hpp"
#include "cluster/wire.pb.h"

namespace halo {

/// What stands for the name of a user whom the system does not list, as in many containers.
std::string name_for_uid(uint32_t uid);

/// False for a run without an owner. Names decide, since machines may number their users differently. Numbers
/// decide only if either user has no login name. A `user` with nothing in it owns no run.
bool is_of_another(const RunDefinition& run, const wire::User& user);

/// Such as `named "long", submitted by "ada"`, with escapes for what a terminal would obey. Empty if the run
/// has neither.
std::string name_and_owner(const RunDefinition& run);

/// What the user must be asked first, if the request would stop or delete runs of others, or move their ends.
std::optional<wire::Question> question_for(const wire::Request& request, const Metadata& metadata);

/// The refusal, where nobody can answer that question.
std::string refusal_for(const wire::Question& question);

}  // namespace halo
