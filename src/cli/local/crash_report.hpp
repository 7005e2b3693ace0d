// Names the place of a crash in a model that runs in the command's own process, as in `halo reference`.
// A node has the RuleWatchdog for that.
#pragma once

namespace halo::cli {

/// After the report the signal takes its usual course, so that a debugger or a core file still gets it.
void report_crashes_in_models();

}  // namespace halo::cli
