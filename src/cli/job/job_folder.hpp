// The shared folder of one job, through which its process and the tasks on its machines know of each other.
//
//   cluster.toml, keys/   for clients and nodes
//   hosts, addresses      the machines; and those that have a node, each with its address
//   run                   which run the job began or went on with
//   RESCUE.txt            is there for as long as the nodes may hold a step that has no archive
//   *.log                 of each node, and of the launcher
//   drafts/               archives that are being written or deleted
//
// The job holds the folder's lock while it needs its nodes. A task that gets a signal waits until the lock is
// free, so that its node outlasts a cancellation. It then deletes the node's data if RESCUE.txt is gone.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "platform/network.hpp"

namespace halo::cli {

struct JobFolder {
  std::filesystem::path path;

  std::filesystem::path cluster_file() const { return path / "cluster.toml"; }
  std::filesystem::path rescue_note() const { return path / "RESCUE.txt"; }
  std::filesystem::path run_note() const { return path / "run"; }
  std::filesystem::path drafts() const { return path / "drafts"; }
  std::filesystem::path log_of(const std::string& name) const { return path / (name + ".log"); }

  /// By machine.
  using Addresses = std::map<std::string, Address>;
  void write_addresses(const Addresses& addresses) const;
  /// Throws BadInput.
  Addresses read_addresses() const;

  /// What the calling machine uses in place of `scratch`. Memory is needed for the agents, and a step in it
  /// is not saved, so a machine whose `scratch` is in memory uses the job's folder.
  std::filesystem::path usable_scratch(const std::filesystem::path& scratch) const;
  /// The job's folder is shared, also for a machine that has it on its own disk and serves it to the others.
  bool is_shared(const std::filesystem::path& scratch) const;
  /// Where that machine's node has its data. No other job has the same. On shared storage all nodes have one
  /// folder, which the job itself deletes. Throws BadInput.
  std::filesystem::path data_folder(const std::filesystem::path& scratch, const std::string& machine) const;
  std::filesystem::path common_data_folder(const std::filesystem::path& scratch) const;
};

/// The last lines of a log, each with its newline.
std::string end_of_log(const std::filesystem::path& log, size_t lines);

}  // namespace halo::cli
