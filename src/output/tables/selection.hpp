// Which part of a saved step is wanted, and reading that part as rows.
#pragma once

#include <set>

#include "agents/recorded/sample.hpp"
#include "base/workers.hpp"
#include "output/saved_run.hpp"
#include "output/tables/table.hpp"

namespace halo {

struct Selection {
  Box box = everywhere;
  std::vector<std::string> kinds;   ///< all if none is named
  std::vector<std::string> fields;  ///< of agents, beside id and position; all if none is named
  double sample = 1;                ///< the share of agents to take: the same ones in every step
  /// Several processes can each take one of `parts` slabs of the box.
  uint32_t part = 0, parts = 1;
  std::set<Table::Group> groups{all_groups.begin(), all_groups.end()};
};

/// A slab of the selection's box, across its longest side within the world. It must not depend on the shards:
/// a step that is computed again has other ones.
Box box_of_part(const World& world, const Selection& selection);

/// The chosen agents' tables with the chosen fields, then the messages unless kinds or a sample are
/// chosen, then the grids. Throws BadInput for a kind or field that the model does not have.
std::vector<Table> chosen_tables(const World& world, const Selection& selection);

/// What one chunk has of the selection.
struct Rows {
  std::vector<Bytes> of_table;  ///< side by side, for each of chosen_tables
  ChunkView chunk;
};

/// Clips `chunk` to the selection's part. The result points into it, and is nothing if nothing is left.
std::optional<Rows> rows_in(const World& world, const std::vector<Table>& tables, const Selection& selection,
                            Bytes& chunk);

/// Streams a state, of which a cluster sends only what is selected. `convert` runs on many threads at once,
/// and what it returns is then run on this thread, while the rows are still there.
void scan(SavedRun& run, const Manifest& state, const Selection& selection, Workers& workers,
          const std::function<std::function<void()>(const Rows&)>& convert);

}  // namespace halo
