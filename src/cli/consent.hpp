// Asks before a command stops or deletes a run that another user has submitted.
#pragma once

#include <functional>

#include "access/cluster_connection.hpp"
#include "cli/commands/commands.hpp"

namespace halo::cli {

void add_any_owner_flag(CLI::App& command, bool& any_owner);

/// Calls `ask`, which makes its requests through `connection`. If the cluster refuses one for the sake of
/// another user's run, and the user at the terminal then agrees, calls it again. Otherwise throws BadInput.
void with_consent(ClusterConnection& connection, bool any_owner, const std::function<void()>& ask);

/// The same, before the run in a folder is deleted.
void require_consent_to_delete(const RunDefinition& run, const std::filesystem::path& folder);

}  // namespace halo::cli
