// Repairs a lost or stale record from entries.
//
// A forgotten run stays forgotten. Any other run of an entry joins the record, or replaces its ancestor
// there. If the run has gone on from the stale record meanwhile, there are two histories of it, which have
// the same bits at every step. The one with the later saved step is taken, with the later command of either.
// At most one run is left active.
#pragma once

#include <functional>
#include <random>
#include <span>

#include "cluster/entry.hpp"

namespace halo {

/// Whether every piece of a save has a copy on some node.
using IsReadable = std::function<bool(Manifest save)>;

/// Afterwards the record covers every entry whose run is not forgotten, and is on a new
/// branch. Throws Corrupt if an entry is damaged.
void merge_entries(Record& record, std::span<const Entry> entries, const IsReadable& is_readable,
                   std::mt19937_64& random);

}  // namespace halo
