// The shared folder of one job, through which its process and the tasks on its machines know of each other.
//
//   cluster.toml, keys/   for clients and nodes
//   hosts, addresses      the machines; and those that have a node, each with its address
//   run                   which run the job began or went on with
//   model.so, definition  of a run that it began, in case it is requeued before any archive
//   RESCUE.txt            is there for as long as the nodes may hold a step that has no archive
//   scratch               where they have their data, for a later job: see left_steps.hpp
//   spares                where the job puts the last archives if this folder takes none
//   told                  the last saved step of which its events have told
//   running               is there until the job ends, unless it is killed
//   left/, cleared/       copies of the nodes' files after that; the machines whose data has since gone
//   task-*.lock           is held by a task that may yet copy files there
//   *.log                 of each node, and of the launcher
//   drafts/               archives that are being written or deleted
//   ending, settled       for clients: see job_clients.hpp
//   closing, held/, released
//
// The job holds the folder's lock while it needs its nodes, and a task outlasts any signal until then. Data
// is deleted in three stages, so that nothing can be saved between the proof and the deletion:
//
// 1. The job writes `closing`. Each task ends its node, and lists in held/ the steps that its disk has as
// saved.
// 2. If the archives cover all of those, the job lists what they cover in `released`.
// 3. Once the lock is free, a task deletes its node's data if `released` covers what that holds.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "cluster/metadata.pb.h"
#include "job/task.hpp"
#include "platform/network.hpp"

namespace halo::batch {

struct JobFolder {
  std::filesystem::path path;

  std::filesystem::path cluster_file() const { return path / "cluster.toml"; }
  std::filesystem::path rescue_note() const { return path / "RESCUE.txt"; }
  std::filesystem::path run_note() const { return path / "run"; }
  std::filesystem::path scratch_note() const { return path / "scratch"; }
  std::filesystem::path spares_note() const { return path / "spares"; }
  std::filesystem::path told_note() const { return path / "told"; }
  std::filesystem::path running_mark() const { return path / "running"; }
  std::filesystem::path handed_in() const { return path / "left"; }
  std::filesystem::path cleared_mark(const std::string& machine) const { return path / "cleared" / machine; }
  std::filesystem::path task_lock(const std::string& machine) const {
    return path / ("task-" + machine + ".lock");
  }
  std::filesystem::path drafts() const { return path / "drafts"; }
  /// RESCUE.txt lies here once the data is released, for a task that must keep its own after all.
  std::filesystem::path withdrawn_rescue_note() const { return path / ".rescue"; }
  std::filesystem::path addresses_file() const { return path / "addresses"; }
  std::filesystem::path ending_mark() const { return path / "ending"; }
  std::filesystem::path settled_list() const { return path / "settled"; }
  std::filesystem::path closing_mark() const { return path / "closing"; }
  std::filesystem::path holdings_of(const std::string& machine) const { return path / "held" / machine; }
  std::filesystem::path released_list() const { return path / "released"; }
  std::filesystem::path folder_of_run(uint64_t run) const { return path / ("run-" + std::to_string(run)); }
  std::filesystem::path log_of(const std::string& name) const { return path / (name + ".log"); }

  /// By machine.
  using Addresses = std::map<std::string, Address>;
  void write_addresses(const Addresses& addresses) const;
  /// Throws BadInput.
  Addresses read_addresses() const;

  /// Each is laid out like this folder, and is there only if it has been needed. Throws BadInput.
  std::vector<JobFolder> spare_folders() const;

  /// Whether the job was killed, and a task has yet to hand in its files.
  bool awaits_tasks() const;

  /// Makes hard links of the copies in left/ that are equal byte for byte. Returns whether that has made
  /// room.
  bool merge_handed_in_copies(const std::function<bool()>& may_go_on) const;

  /// What the calling machine uses in place of `scratch`. Memory is needed for the agents, and a step in it
  /// is not saved, so a machine whose `scratch` is in memory uses the job's folder.
  std::filesystem::path usable_scratch(const std::filesystem::path& scratch) const;
  /// The job's folder is shared, also for a machine that has it on its own disk and serves it to the others.
  bool is_shared(const std::filesystem::path& scratch) const;
  /// Where that machine's node has its data. No other job has the same. On shared storage all nodes have one
  /// folder, which the job itself deletes. Throws BadInput.
  std::filesystem::path data_folder(const std::filesystem::path& scratch, const std::string& machine) const;
  std::filesystem::path common_data_folder(const std::filesystem::path& scratch) const;
  /// By machine, the data folders in this folder that are not common: a job's only machine may have one.
  std::map<std::string, std::filesystem::path> lone_data_folders() const;
};

/// A run is there once for each data folder that lists it.
std::vector<RunMetadata> runs_listed_in(const std::vector<std::filesystem::path>& folders);
/// To be archived from there: once for each step that it is listed with, the furthest first.
std::vector<RunMetadata> runs_by_progress(const std::vector<std::filesystem::path>& folders);

/// What the metadata files in these data folders list as saved.
std::vector<job::Holding> holdings_in(const std::vector<std::filesystem::path>& data_folders);

/// Reading gives nothing if there is no such file.
void write_holdings(const std::filesystem::path& file, const std::vector<job::Holding>& holdings);
std::optional<std::vector<job::Holding>> read_holdings(const std::filesystem::path& file);
void write_coverage(const std::filesystem::path& file, const job::Coverage& coverage);
std::optional<job::Coverage> read_coverage(const std::filesystem::path& file);

/// Of all files below `folder`, which may be changing, or missing.
uint64_t bytes_in(const std::filesystem::path& folder);

/// The last lines of a log, each with its newline.
std::string end_of_log(const std::filesystem::path& log, size_t lines);

}  // namespace halo::batch
