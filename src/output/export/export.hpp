// Writes saved steps as files that other tools open. docs/files.md describes each format.
//
// Each function returns the files that it wrote. It streams the state, converts it on all `workers`, and
// leaves no partial file behind. They throw BadInput for an order that cannot be met.
#pragma once

#include <filesystem>

#include "output/export/files_beside.hpp"
#include "output/recorded/series.hpp"

namespace halo {

/// The fields that make agents a tree. The engine gives them no meaning of its own.
struct LinkFields {
  std::string parent = "parent";  ///< an Id; each kind that has it is drawn as lines
  /// At most one of these two. A kind that lacks it has its field `diameter`, or else its only field that is
  /// called `diameter` or `radius` in any part.
  std::string diameter, radius;
  std::optional<float> other_diameter;  ///< for the kinds that this leaves without one
  std::string type = "type";            ///< SWC's code; 0 if a kind lacks it
};

struct ExportOrder {
  std::filesystem::path out;
  std::vector<const Manifest*> states;  ///< exactly one, but for VTKHDF
  Selection selection;
  LinkFields links;
  /// For HDF5 and VTKHDF: the agents and messages go to part files beside `out`. See part_files.hpp.
  bool is_split = false;
  bool with_past = false;    ///< for observables: those from before a branch's first step too
  bool with_labels = false;  ///< for CSV: enums by name. For observables: a first line with the labels
};

using Written = std::vector<std::filesystem::path>;

/// Agents in `out`, with messages, grids and the provenance beside it, or beside the file that it leads to.
Written export_csv(SavedRun& run, const ExportOrder& order, Workers& workers);
Written export_hdf5(SavedRun& run, const ExportOrder& order, Workers& workers);
/// A time series of agents in `out`, with one of lines and one for each grid beside it.
Written export_vtkhdf(SavedRun& run, const ExportOrder& order, Workers& workers);
/// One file for each whole tree whose root is selected, in the folder `out`.
Written export_swc(SavedRun& run, const ExportOrder& order, Workers& workers);
/// The agents as batches of columns, for a reader at the other end of a pipe.
Written export_stream(SavedRun& run, const ExportOrder& order, Workers& workers);
/// The ledger and the observables of every step up to the state's, as CSV.
Written export_observables(SavedRun& run, const ExportOrder& order, Workers& workers);

// The same three formats for what was recorded. Each writes only `order.out`.
Written export_series_csv(const RecordedSeries& series, const ExportOrder& order, Workers& workers);
Written export_series_vtkhdf(const RecordedSeries& series, const ExportOrder& order, Workers& workers);
Written export_series_stream(const RecordedSeries& series, const ExportOrder& order, Workers& workers);

}  // namespace halo
