// Archives the steps that an earlier job of the chain has saved and left on its nodes' disks.
//
// No node is started, so any of that job's machines will do, as long as they have a copy of each file between
// them. Each copies its files to the earlier job's folder. So does a task that outlives its killed job,
// since the next may have other machines.
#pragma once

#include "batch/allocation.hpp"
#include "batch/job_folder.hpp"
#include "host/folder_lock.hpp"
#include "report/event_printer.hpp"

namespace halo::batch {

/// `next` is the run that this job would submit. Returns whether `latest` has moved on. It passes neither the
/// last step of `next`, nor a kept step that has no archive. A failure is only warned of.
bool fetch_left_steps(const std::filesystem::path& results, const FolderLock& owner,
                      const RunDefinition& next, Allocation& allocation, EventPrinter& printer);

/// What each machine does for that. It leaves out the states before `first_step`.
void hand_in_files(const JobFolder& job, const std::filesystem::path& data, const std::string& machine,
                   uint64_t first_step);
/// The same for a task that has only seconds left: the last saved step, and kept steps after `latest`.
void hand_in_last_steps(const JobFolder& job, const std::filesystem::path& data, const std::string& machine);

/// Deletes what earlier jobs of the chain have left on shared storage and on this job's machines, as far as
/// archives that it has just read hold all of it. A failure is only warned of.
void clear_left_data(const std::filesystem::path& results, Allocation& allocation, EventPrinter& printer);

/// What each machine does for that. `latest` is the chain's step.
void clear_own_data(const JobFolder& job, const std::filesystem::path& data, const std::string& machine,
                    uint64_t latest);

}  // namespace halo::batch
