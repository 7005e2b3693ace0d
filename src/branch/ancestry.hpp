// Records the runs that a branch goes back to, and tells them to whoever would repeat it.
//
// The definition has the small facts, so that a cluster's status shows them without reading a file. The
// origins' sources and tables go with the model. See journal/a-branch-says-so.md.
#pragma once

#include <string>

#include "cluster/client/client.hpp"
#include "cluster/identity.hpp"
#include "output/saved_run.hpp"
#include "report/event_printer.hpp"

namespace halo {

/// For a run that begins with an imported file, and has that in its definition.
void note_import(RunDefinition& run);

/// For a run that begins with `state` of `origin`. `likeness` compares their courses.
void note_origin(Submission& run, SavedRun& origin, const Manifest& state, const Likeness& likeness);

/// Stores the sources, tables and images of all its origins with `run`, or warns that they do not fit.
void keep_earlier_models(Submission& run, SavedRun& origin, EventPrinter& printer);

/// With the values of every origin. For a run of an earlier release, it has what is known, to which the run's
/// `description` may add.
Ancestry whole_ancestry(const RunDefinition& run, const stored::Description& description = {});

/// Lines that each begin with `indent`. None for a run that its own model, seed and parameters repeat.
std::string ancestry_text(const Ancestry& whole, std::string_view indent);

/// Likewise, a line for each time that a later release has taken over the run itself.
std::string upgrades_text(const RunDefinition& run, std::string_view indent);

}  // namespace halo
