// How much of the metadata a run will take, so that one which is admitted never finds the metadata full.
//
// A saved step is listed by its shards, of which each node has a few. So a run is promised room for its kept
// steps on some number of nodes, `RunMetadata::most_nodes`, and no more nodes than that step it.
// See journal/room-in-the-record.md.
#pragma once

#include <string>

#include "cluster/metadata.hpp"

namespace halo {

/// Of the compressed metadata, at most, for a manifest of so many nodes with so many shards each.
uint64_t manifest_bytes(size_t nodes, uint32_t shards, uint32_t copies);

/// Into which a node may cut its part of a step. Several restore faster, but take more of the metadata.
uint32_t most_shards_of(const RunDefinition& run, uint64_t step, size_t nodes);

/// The most nodes on which the metadata has room for all that its last run has yet to add. May be 0.
uint32_t most_nodes_for_last_run(Metadata metadata);

/// Says so if not even empty metadata has room for all the steps that the run keeps. Otherwise empty.
std::string excess_of_kept_saves(const RunDefinition& run, size_t nodes);

}  // namespace halo
