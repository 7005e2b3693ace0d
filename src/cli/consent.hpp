// Asks before a command stops or deletes a run that another user has submitted.
#pragma once

#include <functional>

#include "cli/connection.hpp"

namespace halo::cli {

/// Makes this process's user the run's owner.
void set_owner(RunDefinition& run);

void add_any_owner_flag(CLI::App& command, bool& any_owner);

/// Calls `ask`, which makes its requests through `connection`. If the cluster refuses one for the sake of
/// another user's run, and the user at the terminal then agrees, calls it again. Otherwise throws BadInput.
void with_consent(Connection& connection, bool any_owner, const std::function<void()>& ask);

/// The same, before the run in a folder is deleted.
void require_consent_to_delete(const RunDefinition& run, const std::filesystem::path& folder);

}  // namespace halo::cli
