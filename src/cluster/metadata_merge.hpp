// Repairs lost or stale metadata from metadata files.
//
// A forgotten run stays forgotten. Any other run of a metadata file joins the metadata, or replaces its
// ancestor there. If the run has gone on from the stale metadata meanwhile, there are two histories of it,
// which have the same bits at every step. The one with the later saved step is taken, with the later command
// of either. At most one run is left active.
#pragma once

#include <functional>
#include <random>
#include <span>

#include "cluster/metadata_file.hpp"

namespace halo {

/// What the nodes have of a save or an import.
struct StateOnNodes {
  bool is_whole = false;
  std::string digest;  ///< empty if no node has its manifest
};
using FindState = std::function<StateOnNodes(const SaveId&)>;

/// Afterwards the metadata covers every metadata file whose run is not forgotten, and is on a new
/// timeline. Throws Corrupt if a metadata file is damaged.
void merge_metadata_files(Metadata& metadata, std::span<const MetadataFile> metadata_files,
                          const FindState& find, std::mt19937_64& random);

}  // namespace halo
