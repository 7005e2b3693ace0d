// Gives a run of a release before 0.2, whose stored model is a bare plug-in, what a run has today.
//
// That is a description of its model, and a salt. Before ae355da no run had a salt, so one that imported
// another run's agents could make an id that it already had. See journal/migration.md.
#pragma once

#include <filesystem>
#include <functional>

#include "model/description.pb.h"
#include "output/saved_run.hpp"

namespace halo::migrate {

/// What may be known of a run besides its metadata and its checkpoint store.
struct Clues {
  /// The run's folder, if it has one. There the release has listed the checksums of the sources.
  std::filesystem::path folder;
  /// From the model's source, for a plug-in that cannot be loaded on this machine.
  std::function<stored::Schema(const Settings&)> schema_from_source;
  /// Whether the user's command lets the run's code run, as `migrate` and `resume` do. If not, it is
  /// confined.
  bool is_trusted = false;
};

/// `model` itself if it has a description. Throws BadInput.
Bytes described(ByteView model, const RunDefinition& definition, const Clues& clues);

/// Amends `run` in memory, unless it lacks nothing or its model cannot be read. Returns the description's
/// caution, if there is one. Throws BadInput.
std::string describe(SavedRun& run, const Clues& clues);

/// Throws BadInput unless the latest state that can be read has, by the run's schema, its recorded digest.
void require_recorded_digest(SavedRun& run);

/// From a release's run.json to today's. Any other text is returned as it is.
std::string convert_definition(const std::string& json);

}  // namespace halo::migrate
