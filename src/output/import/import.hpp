// A first state from a file, or from a saved step of another run. docs/files.md describes the formats.
#pragma once

#include <filesystem>

#include "output/saved_run.hpp"

namespace halo {

struct Import {
  std::string hash;  ///< tells different imports apart
  /// Gives at least one parcel, and no bytes at the end. Throws BadInput, naming the line or the column.
  std::function<Bytes()> next_parcel;
};

/// Reads HDF5 if the file is that, and otherwise CSV. It holds about 200 MB, all messages, and a bit for
/// each voxel. To find duplicate ids it writes 32 bytes for each agent to a temporary file. Throws BadInput.
Import import_file(const ModelPtr& model, const std::filesystem::path& path);

/// `model` may have other parameters or rules than the run's. Throws BadInput unless it has the same
/// kinds, messages, grids and space.
Import import_state(const ModelPtr& model, std::shared_ptr<SavedRun> run, const Manifest& state);

}  // namespace halo
