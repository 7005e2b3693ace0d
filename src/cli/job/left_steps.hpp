// Archives the steps that an earlier job of the chain has saved and left on its nodes' disks.
//
// No node is started, so any of that job's machines will do, as long as they have a copy of each file between
// them. Each copies its files to the earlier job's folder, and deletes nothing.
#pragma once

#include "cli/event_printer.hpp"
#include "cli/job/allocation.hpp"
#include "cli/job/job_folder.hpp"
#include "cli/local/folder_lock.hpp"

namespace halo::cli {

/// `next` is the run that this job would submit. Returns whether `latest` has moved on. It passes neither the
/// last step of `next`, nor a kept step that has no archive. A failure is only warned of.
bool fetch_left_steps(const std::filesystem::path& results, const FolderLock& owner,
                      const RunDefinition& next, Allocation& allocation, EventPrinter& printer);

/// What each machine does for that. It leaves out the states before `first_step`.
void hand_in_files(const JobFolder& job, const std::filesystem::path& data, const std::string& machine,
                   uint64_t first_step);

}  // namespace halo::cli
