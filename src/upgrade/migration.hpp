// Converts stored runs in place. `src/migrate` knows the old formats; this finds the run and its model.
#pragma once

#include <string>

#include "access/opened_run.hpp"
#include "access/run_folder.hpp"
#include "host/folder_lock.hpp"
#include "upgrade/renewal.hpp"

namespace halo {

// A model that the user has named is built, compared with what the
// run has stored of its sources, and stored. Each throws BadInput before it has changed anything.

void migrate_archive(const FolderLock& lock, const std::filesystem::path& folder, const Renewal& renewal,
                     EventPrinter& printer);

void migrate_run_folder(const FolderLock& lock, const RunFolder& folder, const Renewal& renewal,
                        EventPrinter& printer);

enum class ClusterMigration : uint8_t { nothing, rebuilt, converted };

/// A run of a running cluster. Its model is built again even if none is named, if it can be, since the nodes
/// need that to recompute what the run loses.
ClusterMigration migrate_run_on_cluster(const SourceOptions& run, const Renewal& renewal,
                                        EventPrinter& printer);

struct Amendment {
  RunDefinition definition;  ///< a run with no salt gets any that this has
  Bytes model;
};

/// For a run of a running cluster.
void replace_model(ClusterConnection& connection, uint64_t run, Amendment amendment);

}  // namespace halo
