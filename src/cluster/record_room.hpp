// How much of the record a run will take, so that one which is admitted never finds the record full.
//
// A saved step is listed by its pieces, of which each node has a few. So a run is promised room for its kept
// steps on some number of nodes, `RunRecord::most_nodes`, and no more nodes than that step it.
// See journal/room-in-the-record.md.
#pragma once

#include <string>

#include "cluster/record.hpp"

namespace halo {

/// Of the compressed record, at most, for a manifest of so many nodes with so many pieces each.
uint64_t manifest_bytes(size_t nodes, uint32_t pieces, uint32_t copies);

/// Into which a node may cut its part of a step. Several restore faster, but take more of the record.
uint32_t most_pieces_of(const RunDefinition& run, uint64_t step, size_t nodes);

/// The most nodes on which the record has room for all that its last run has yet to add. May be 0.
uint32_t most_nodes_for_last_run(Record record);

/// Says so if not even an empty record has room for all the steps that the run keeps. Otherwise empty.
std::string excess_of_kept_saves(const RunDefinition& run, size_t nodes);

}  // namespace halo
