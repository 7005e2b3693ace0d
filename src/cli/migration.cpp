#include "cli/migration.hpp"

#include "cli/options/model_options.hpp"
#include "cli/stored_model.hpp"
#include "migrate/folders.hpp"
#include "model/load.hpp"
#include "model/schema.hpp"

namespace halo::cli {
namespace {

migrate::Clues clues_from(const std::string& model, EventPrinter& printer) {
  if (model.empty()) return {};
  return {.schema_from_source = [&](const Settings& settings) {
    return schema_of(*load_model(ModelOptions{model}.build(printer).plugin, settings));
  }};
}

/// The run at `place` with the model that it is to have. Nothing has been written yet.
OpenedRun open_with_new_model(SourceOptions place, const std::string& model, EventPrinter& printer) {
  place.clues = clues_from(model, printer);
  OpenedRun opened(place);
  SavedRun& run = *opened.saved();
  if (!model.empty()) {
    if (std::optional<Bytes> renewed = renewed_model(run.stored_model(), run.definition(), model, printer))
      run.amend(std::move(*renewed), std::nullopt);
  }
  if (run.is_amended()) migrate::require_recorded_digest(run);
  return opened;
}

}  // namespace

void migrate_archive(const FolderLock& lock, const std::filesystem::path& folder, const std::string& model,
                     EventPrinter& printer) {
  const OpenedRun opened = open_with_new_model({.place = {.cluster = folder}}, model, printer);
  lock.expect_in_place();
  migrate::migrate_archive(folder, *opened.saved());
}

void migrate_run_folder(const FolderLock& lock, const RunFolder& folder, const std::string& model,
                        EventPrinter& printer) {
  std::shared_ptr<SavedRun> run;
  Bytes stored;
  if (folder.metadata()) {
    run = open_with_new_model({.place = {.cluster = folder.path()}}, model, printer).saved();
    stored = Bytes(run->stored_model());
  } else {
    const Submission unbegun = folder.read_definition();
    migrate::Clues clues = clues_from(model, printer);
    clues.folder = folder.path();
    stored = migrate::described(unbegun.plugin, unbegun.definition, clues);
    if (auto renewed =
            model.empty() ? std::nullopt : renewed_model(stored, unbegun.definition, model, printer))
      stored = std::move(*renewed);
  }
  folder.change(lock, [&](const RunFolder& locked) {
    migrate::migrate_run_folder(locked.path(), locked.data_folders(), run.get(), stored);
  });
}

bool migrate_run_on_cluster(const SourceOptions& run, const std::string& model, EventPrinter& printer) {
  const std::shared_ptr<SavedRun> saved = open_with_new_model(run, model, printer).saved();
  if (!saved->is_amended()) return false;
  Connection connection(run.place, printer);
  const RunDefinition& definition = saved->definition();
  replace_model(connection, saved->metadata().id(), Bytes(saved->stored_model()),
                definition.has_salt() ? std::optional(definition.salt()) : std::nullopt);
  return true;
}

void replace_model(Connection& connection, uint64_t run, Bytes model, std::optional<uint64_t> salt) {
  auto catalogue =
      connection.ask<RunCatalogue>([&](Client& client, auto done) { client.catalogue(run, done); });
  if (salt) catalogue.run.mutable_definition()->set_salt(*salt);
  connection.ask<RunStatus>(
      [&](Client& client, auto done) { client.replace_model(catalogue, std::move(model), done); });
}

}  // namespace halo::cli
