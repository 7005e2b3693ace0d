// The manifest of each saved step carries a *sketch* of its run: the metadata as of that step, without what
// can be recomputed or done without. So the step's own files are enough to list the run again, when the
// voters and every metadata file have lost it. See journal/bugs/run-is-lost-with-its-metadata-files.md.
#pragma once

#include "cluster/metadata.hpp"

namespace halo {

/// `run` lists the step of `save`, or is about to list `save` in its place.
std::string sketch_of(RunMetadata run, const SaveId& save);

/// The run is done or stopped. It counts as a history of its own, which has the random name `timeline`, so a
/// metadata file that returns is merged with it. Throws Corrupt.
MetadataFile metadata_file_from(const std::string& sketch, const SaveId& save, uint64_t timeline);

}  // namespace halo
