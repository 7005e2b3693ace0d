// Converts stored runs in place. `src/migrate` knows the old formats; this finds the run and its model.
#pragma once

#include <string>

#include "cli/local/folder_lock.hpp"
#include "cli/local/run_folder.hpp"
#include "cli/opened_run.hpp"

namespace halo::cli {

// `model` is empty, or what the user has named as the run's model. It is then built, compared with what the
// run has stored of its sources, and stored. Each throws BadInput before it has changed anything.

void migrate_archive(const FolderLock& lock, const std::filesystem::path& folder, const std::string& model,
                     EventPrinter& printer);

void migrate_run_folder(const FolderLock& lock, const RunFolder& folder, const std::string& model,
                        EventPrinter& printer);

enum class ClusterMigration : uint8_t { nothing, rebuilt, converted };

/// A run of a running cluster. Its model is built again even if none is named, if it can be, since the nodes
/// need that to recompute what the run loses.
ClusterMigration migrate_run_on_cluster(const SourceOptions& run, const std::string& model,
                                        EventPrinter& printer);

struct Amendment {
  RunDefinition definition;  ///< a run with no salt gets any that this has
  Bytes model;
};

/// For a run of a running cluster.
void replace_model(Connection& connection, uint64_t run, Amendment amendment);

}  // namespace halo::cli
