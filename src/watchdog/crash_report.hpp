// Names the place of a crash in a model that runs in the command's own process, as in `halo reference`.
// A node has the RuleWatchdog for that.
#pragma once

#include <string>

#include "agents/model_call.hpp"

namespace halo {

/// What a call did that raised `signal` at `address`, to follow the description of its site.
std::string describe_crash(const ThreadCalls& call, int signal, const void* address);

/// After the report the process exits with 1, as it does if a model calls `exit`. A crash outside the model
/// takes its usual course.
void report_crashes_in_models();

}  // namespace halo
