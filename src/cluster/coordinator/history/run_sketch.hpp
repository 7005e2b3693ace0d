// A *sketch* is a run's metadata, stored among the run's own files. So those are enough to list the run
// again, when the voters and every metadata file have lost it. See
// journal/bugs/run-is-lost-with-its-metadata-files.md.
//
// The manifest of each saved step carries one as of that step, without what can be recomputed or done
// without. Another is a blob beside the model, for all that no step knows of: see upkeep/sketch_writer.hpp.
#pragma once

#include "cluster/metadata.hpp"

namespace halo {

/// For a manifest. `run` lists the step of `save`, or is about to list `save` in its place.
std::string sketch_of(RunMetadata run, const SaveId& save);
/// For a blob.
std::string sketch_of(const RunMetadata& run);

/// A run that descends from another has had more.
uint64_t changes_in(const VersionVector& versions);

/// The sketches that are left of a run. One may be empty.
struct Sketches {
  SaveId save;  ///< whose manifest has the first; otherwise only the run
  std::string of_manifest, of_blob;
};

/// From the one that knows more. The run is not active. It counts as a history of its own, which has the
/// random name `timeline`, so a metadata file that returns is merged with it. Throws Corrupt.
MetadataFile metadata_file_from(const Sketches& sketches, uint64_t timeline);

}  // namespace halo
