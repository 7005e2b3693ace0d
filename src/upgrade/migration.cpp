#include "upgrade/migration.hpp"

#include <fmt/format.h>

#include "migrate/folders.hpp"
#include "model/load.hpp"
#include "model/schema.hpp"
#include "report/reported_build.hpp"
#include "upgrade/renewal.hpp"
#include "upgrade/stored_model.hpp"

namespace halo {
namespace {

migrate::Clues clues_from(const Renewal& renewal, EventPrinter& printer) {
  if (renewal.model.empty()) return {.is_trusted = true};
  return {.schema_from_source =
              [&](const Settings& settings) {
                return schema_of(*load_model(build_and_report(renewal.model, printer).plugin, settings));
              },
          .is_trusted = true};
}

/// The run at `place` with the model that it is to have. Nothing has been written yet.
OpenedRun open_with_new_model(SourceOptions place, const Renewal& renewal, EventPrinter& printer) {
  place.clues = clues_from(renewal, printer);
  OpenedRun opened(place);
  SavedRun& run = *opened.saved();
  const bool was_checked = run.is_amended();
  if (was_checked) migrate::require_recorded_digest(run);
  if (!renewal.model.empty()) {
    if (std::optional<Bytes> renewed =
            renewed_model(run.stored_model(), run.definition(), renewal.model, printer))
      adopt_model(opened.saved(), std::move(*renewed), renewal);
  }
  if (!was_checked && run.is_amended()) migrate::require_recorded_digest(run);
  return opened;
}

}  // namespace

void migrate_archive(const FolderLock& lock, const std::filesystem::path& folder, const Renewal& renewal,
                     EventPrinter& printer) {
  const OpenedRun opened = open_with_new_model({.place = {.cluster = folder}}, renewal, printer);
  lock.expect_in_place();
  migrate::migrate_archive(folder, *opened.saved());
}

void migrate_run_folder(const FolderLock& lock, const RunFolder& folder, const Renewal& renewal,
                        EventPrinter& printer) {
  std::shared_ptr<SavedRun> run;
  Bytes stored;
  if (folder.metadata()) {
    run = open_with_new_model({.place = {.cluster = folder.path()}}, renewal, printer).saved();
    stored = Bytes(run->stored_model());
  } else {
    const Submission unbegun = folder.read_definition();
    migrate::Clues clues = clues_from(renewal, printer);
    clues.folder = folder.path();
    stored = migrate::described(unbegun.plugin, unbegun.definition, clues);
    if (auto renewed = renewal.model.empty()
                           ? std::nullopt
                           : renewed_model(stored, unbegun.definition, renewal.model, printer))
      stored = std::move(*renewed);
  }
  folder.change(lock, [&](const RunFolder& locked) {
    migrate::migrate_run_folder(locked.path(), locked.data_folders(), run.get(), stored);
  });
}

ClusterMigration migrate_run_on_cluster(const SourceOptions& run, const Renewal& renewal,
                                        EventPrinter& printer) {
  const std::shared_ptr<SavedRun> saved = open_with_new_model(run, renewal, printer).saved();
  const ClusterMigration done = saved->is_amended() ? ClusterMigration::converted : ClusterMigration::rebuilt;
  if (renewal.model.empty()) {
    try {
      if (auto renewed = renewed_model(saved->stored_model(), saved->definition(), "", printer))
        adopt_model(saved, std::move(*renewed), renewal);
    } catch (const BadInput& error) {
      printer.warning(fmt::format("the cluster cannot recompute what run {} may lose, since {}",
                                  saved->metadata().id(), error.what()));
    }
  }
  if (!saved->is_amended()) return ClusterMigration::nothing;
  ClusterConnection connection(run.place, printer);
  replace_model(connection, saved->metadata().id(), {saved->definition(), saved->stored_model()});
  return done;
}

void replace_model(ClusterConnection& connection, uint64_t run, Amendment amendment) {
  auto catalogue =
      connection.ask<RunCatalogue>([&](Client& client, auto done) { client.catalogue(run, done); });
  *catalogue.run.mutable_definition() = amendment.definition;
  connection.ask<RunStatus>(
      [&](Client& client, auto done) { client.replace_model(catalogue, std::move(amendment.model), done); });
}

}  // namespace halo
